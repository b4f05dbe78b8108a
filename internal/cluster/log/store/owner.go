package store

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// owner is kept under ownerKey. A store that has one has also had a marker.
type owner struct {
	Node   string
	Opened uint64 // the seal's generation when it last was
}

var ownerKey = []byte{'o'}

// Claim comes before Load, which then refuses another node's store, and doubts one that is older than the machine
// remembers. The key must tell this node from any other on its machine, whatever its folder.
func (s *Store) Claim(node, key string) {
	s.node, s.seal.marker = node, openBootMarker(s.memoryDirs, key, s.dir)
	if s.seal.marker.file == nil {
		s.logger.Warn("the node can write to none of these folders, so it must take every restart for a reboot", "folders", s.memoryDirs)
	}
}

// readOwner returns zero for a store that is new, or was written before stores were claimed.
func (s *Store) readOwner() (o owner, err error) {
	defer recoverAs(&err)
	text, closer, err := s.db.Get(ownerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return o, nil
	} else if err != nil {
		return o, err
	}
	err = json.Unmarshal(text, &o)
	return o, errors.Join(err, closer.Close())
}

// superseded reports whether the node has opened another store since this one.
func (s *Store) superseded(o owner) bool {
	return s.node != "" && s.seal.marker.generation(openedAt) > o.Opened
}

func (s *Store) writeOwner() error {
	if s.node == "" {
		return nil
	}
	text, _ := json.Marshal(owner{s.node, s.seal.generation}) // it has only a string and a number
	if err := s.db.Set(ownerKey, text, pebble.Sync); err != nil {
		return err
	}
	return s.seal.marker.note(openedAt, s.seal.generation)
}

// checkOwner judges a store that names no owner by its replicas, which the rosters place on some node.
func (s *Store) checkOwner(owner string) error {
	for _, state := range s.states {
		if owner == "" && state.ID != 0 {
			owner = state.Roster.NodeOf(state.ID)
		}
	}
	if s.node == "" || owner == "" || owner == s.node {
		return nil
	}
	return fmt.Errorf("%w, those of %s: give it its own disk, or stop it and move %s away, and it copies the others' logs. The history may stay", ErrForeign, owner, s.dir)
}

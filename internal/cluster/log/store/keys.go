package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"coastpic/internal/cluster/log/consensus"
)

// A log has one key for its state, in JSON, and one for each entry: its term, its type and its data.
const (
	statePrefix = 's'
	entryPrefix = 'e'
	dataAt      = 8 + 1
)

func entryKey(log string, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{entryPrefix}, log...), 0), index)
}

func putState(batch *pebble.Batch, log string, state consensus.State) error {
	text, err := json.Marshal(state)
	return errors.Join(err, batch.Set(append([]byte{statePrefix}, log...), text, nil))
}

func putEntries(batch *pebble.Batch, log string, before consensus.Shape, write consensus.Write) (err error) {
	after := write.State.Shape
	if after.Base.Index > before.Base.Index {
		err = batch.DeleteRange(entryKey(log, before.Base.Index+1), entryKey(log, after.Base.Index+1), nil)
	}
	if after.Last.Index < before.Last.Index {
		err = errors.Join(err, batch.DeleteRange(entryKey(log, after.Last.Index+1), entryKey(log, math.MaxUint64), nil))
	}
	for _, e := range write.Entries {
		key := entryKey(log, e.GetIndex())
		set := batch.SetDeferred(len(key), dataAt+len(e.Data))
		copy(set.Key, key)
		binary.BigEndian.PutUint64(set.Value, e.GetTerm())
		set.Value[dataAt-1] = byte(e.GetType())
		copy(set.Value[dataAt:], e.Data)
		err = errors.Join(err, set.Finish())
	}
	return err
}

func (s *Store) readStates() (map[string]consensus.State, error) {
	keys, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{statePrefix}, UpperBound: []byte{statePrefix + 1}})
	if err != nil {
		return nil, err
	}
	states := map[string]consensus.State{}
	for found := keys.First(); found && err == nil; found = keys.Next() {
		var state consensus.State
		text, readErr := keys.ValueAndErr()
		err = errors.Join(readErr, json.Unmarshal(text, &state))
		states[string(keys.Key()[1:])] = state
	}
	return states, errors.Join(err, keys.Close())
}

// scan calls each for the entries from one index up to, but without, another, until it returns false. An entry's data is
// valid only during the call. One that is missing is an error.
func (s *Store) scan(log string, from, to uint64, each func(*pb.Entry) bool) (err error) {
	defer recoverAs(&err)
	keys, err := s.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(log, from), UpperBound: entryKey(log, to)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	for index, found := from, keys.First(); index < to; index, found = index+1, keys.Next() {
		if !found || !bytes.Equal(keys.Key(), entryKey(log, index)) {
			return fmt.Errorf("entry %d of %s is missing", index, log)
		}
		value, err := keys.ValueAndErr()
		if err != nil || len(value) < dataAt {
			return errors.Join(fmt.Errorf("entry %d of %s cannot be read", index, log), err)
		}
		if !each(&pb.Entry{Index: new(index), Term: new(binary.BigEndian.Uint64(value)), Type: new(pb.EntryType(value[dataAt-1])), Data: value[dataAt:]}) {
			break
		}
	}
	return nil
}

// Entries returns synced entries, as consensus.Disk does. ErrDamaged may also mean that they have been dropped meanwhile.
func (s *Store) Entries(log string, from, to, maxBytes uint64) (entries []*pb.Entry, err error) {
	s.using.RLock()
	defer s.using.RUnlock()
	if s.db == nil {
		return nil, os.ErrClosed
	}
	var size uint64
	err = s.scan(log, from, to, func(e *pb.Entry) bool {
		e.Data = bytes.Clone(e.Data)
		entries, size = append(entries, e), size+dataAt+uint64(len(e.Data))
		return size < maxBytes
	})
	if err != nil {
		return nil, damage(err)
	}
	return entries, nil
}

// Flush moves the newest entries from memory, where reading them proves nothing, to files that reads check.
func (s *Store) Flush() {
	s.writing.Lock()
	defer s.writing.Unlock()
	_, _ = s.db.AsyncFlush() // it fails only on a database that is read-only
}

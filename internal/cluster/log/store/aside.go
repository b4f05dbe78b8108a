package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/log/consensus"
)

// What a node gives up may be the last copy of some records. So it is kept, and only an administrator deletes it.

// unreadableFile exists from a failed read until the store has been read through again.
const unreadableFile = "unreadable"

func timeAsName() string { return time.Now().UTC().Format("20060102T150405.000000") }

// SetAside gives the files up. Only a new process can go on.
func (s *Store) SetAside(why error) error {
	parent := filepath.Join(s.dir, AsideFolder)
	aside := filepath.Join(parent, timeAsName())
	s.logger.Warn("the node sets its logs aside and copies the other replicas'", "why", why, "to", aside)
	return s.files.patiently(func() error {
		if err := disk.MkdirAll(parent, 0o700); err != nil {
			return err
		}
		if err := disk.Rename(filepath.Join(s.dir, Folder), aside); err != nil {
			return err
		}
		return errors.Join(disk.SyncDir(parent), disk.SyncDir(s.dir))
	})
}

// UnreadableFor notes a failed read, and returns for how long one process after another has met one.
func (s *Store) UnreadableFor() time.Duration {
	path := filepath.Join(s.dir, unreadableFile)
	if info, err := disk.Stat(path); err == nil {
		return time.Since(info.ModTime())
	}
	_ = disk.WriteFile(path, nil, 0o600) // a disk that refuses this could not set anything aside either
	return 0
}

// preserve copies the store before it drops a log's records for a new epoch, unless the last copy has them.
func (s *Store) preserve(log string, dropped consensus.State) error {
	if kept := s.preserved[log]; kept.ID == dropped.ID && kept.Last == dropped.Last {
		return nil
	}
	aside := filepath.Join(s.dir, "given-up-"+timeAsName())
	if err := s.db.Checkpoint(aside); err != nil {
		return fmt.Errorf("keeping a copy of %s in %s: %w", log, aside, err)
	}
	s.logger.Warn("the node sets its logs aside: an administrator has let another history go on", "log", log, "to", aside)
	var err error
	s.preserved, err = s.readStates()
	return err
}

package log

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/internal/cluster/log/gate"
	"coastpic/internal/cluster/log/scrub"
)

const (
	sealInterval = 200 * time.Millisecond
	// roomBytes must be free before JetStream starts, or it would only stop again.
	roomBytes = 32 << 20
)

// disk is the node's directory of logs and the seal on it.
type disk struct {
	config *Config
	sealer *gate.Sealer
	pace   pace

	mu        sync.Mutex // held while writing
	seal      atomic.Pointer[gate.Seal]
	announced atomic.Uint64 // the highest counter known to be durable
}

func openDisk(config *Config) (*disk, error) {
	sealer, seal, err := gate.OpenSealer(config.Dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(config.storeDir()); err == nil && seal.Counter == 0 {
		seal.Fault = "its logs have lost their seal"
	}
	if len(seal.Voters) > 0 && (len(seal.Voters) == 1) != (len(config.voters()) == 1) {
		// JetStream would take the logs for strays, and delete them.
		return nil, errors.Join(fmt.Errorf("the logs in %s belong to a cluster of %v, and cannot change between one node and several: "+
			"back the history up, and restore it into a new cluster", config.Dir, seal.Voters), sealer.Close())
	}
	d := &disk{config: config, sealer: sealer}
	d.seal.Store(&seal)
	return d, nil
}

func (d *disk) current() gate.Seal { return *d.seal.Load() }

// amend changes the seal and writes it. The change must replace maps and slices, not alter them.
func (d *disk) amend(change func(*gate.Seal)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	seal := d.current()
	change(&seal)
	d.seal.Store(&seal)
	if err := d.sealer.Write(seal); err != nil {
		return fmt.Errorf("its disk refused a write: %w", err)
	}
	d.announced.Store(seal.Counter)
	return nil
}

// condemn records a fault, so that a restart does not forget it.
func (d *disk) condemn(fault error) {
	if err := d.amend(func(seal *gate.Seal) { seal.Fault = fault.Error() }); err != nil {
		d.config.Logger.Error("a fault in the logs could not be recorded", "fault", fault, "error", err)
	}
}

func (d *disk) inspect() {
	if seal := d.current(); seal.Fault == "" {
		if err := scrub.Inspect(d.config.storeDir(), seal.Groups); err != nil {
			d.condemn(fmt.Errorf("its logs are damaged: %w", err))
		}
	}
}

// setAside empties the store, and keeps its files for a post-mortem until the next time.
func (d *disk) setAside() error {
	if _, err := os.Stat(d.config.storeDir()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(d.config.asideDir()); err != nil {
		return err
	}
	// The seal that follows must not outlive the move.
	return errors.Join(os.Rename(d.config.storeDir(), d.config.asideDir()), gate.SyncDir(d.config.Dir))
}

// setGroupsAside does the same for some regions' groups, and the metadata's if one name is empty.
func (d *disk) setGroupsAside(regions []string) error {
	groups := maps.Clone(d.current().Groups)
	maps.DeleteFunc(groups, func(_ string, p scrub.Progress) bool { return !slices.Contains(regions, p.Stream) })
	if len(groups) == 0 {
		return nil
	}
	err := os.RemoveAll(d.config.asideDir())
	for group, progress := range groups {
		for _, folder := range progress.Folders(group) {
			from, to := filepath.Join(d.config.storeDir(), folder), filepath.Join(d.config.asideDir(), folder)
			if _, missing := os.Stat(from); missing == nil {
				err = errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700), os.Rename(from, to), gate.SyncDir(filepath.Dir(from)))
			}
		}
	}
	return err
}

func (d *disk) hasRoom() bool {
	var stat unix.Statfs_t
	return unix.Statfs(d.config.Dir, &stat) == nil && stat.Bavail*uint64(stat.Bsize) >= roomBytes
}

func (d *disk) checkRoom() error {
	if d.hasRoom() {
		return nil
	}
	full := fmt.Errorf("its disk is full or gone: free %d MiB or more under %s, and it resumes by itself", roomBytes>>20, d.config.Dir)
	return errors.Join(full, os.RemoveAll(d.config.asideDir()))
}

// renewSeal raises the counter of a node that votes, and notes how far it and its peers have got.
func (l *Log) renewSeal() {
	s := l.store.Load()
	if s == nil {
		return
	}
	groups := map[string]scrub.Progress{}
	for region, group := range s.groups() {
		if index, commit, _ := group.Progress(); !group.IsDeleted() {
			progress := scrub.Progress{Committed: min(index, commit), Stream: region}
			if r := s.replicas()[region]; r != nil {
				progress.First, _, _ = r.stream.Span()
			}
			groups[group.Group()] = progress
		}
	}
	if !s.caughtUp.Load() { // JetStream may not have started every group yet
		for name, progress := range l.disk.current().Groups {
			if _, started := groups[name]; !started {
				groups[name] = scrub.Progress{Stream: progress.Stream, First: progress.First}
			}
		}
	}
	voters, _ := l.roster.attendance()
	err := l.disk.amend(func(seal *gate.Seal) {
		if l.store.Load() == s {
			seal.Counter++
			seal.Remembers, seal.Voters, seal.Groups, seal.Tenure = l.roster.counters(), voters, groups, l.tenure(s, *seal)
		}
	})
	if err != nil {
		s.end(err)
	}
}

// Package store keeps a node's replicas in one Pebble database, with one sync for all the writes that wait together.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"coastpic/internal/cluster/log/consensus"
	"coastpic/internal/sleep"
)

// Store is safe for concurrent use. Its methods that read or write logs must wait until it is loaded.
type Store struct {
	dir    string
	node   string // whose it is, once it is claimed
	logger *slog.Logger
	files  *patientFS
	seal   *sealer
	db     *pebble.DB
	using  sync.RWMutex // held by readers of db, and by whoever closes it
	// writing is held for each use of the write-ahead log. Pebble's own lock would do, but stops a simulated clock while the disk is full.
	writing sleep.Mutex

	memoryDirs    []string // where its marker may be
	neverRestored bool

	mu     sync.Mutex
	queue  []queued
	queued chan struct{} // has a token if the queue may not be empty

	// The writer's alone.
	states    map[string]consensus.State // as on the disk, by log
	preserved map[string]consensus.State // as in the last copy of what an administrator gave up

	running sync.WaitGroup
	closed  chan struct{}
}

type queued struct {
	log    string
	writes []consensus.Write
	synced func(writes int)
}

// Write returns at once, and later calls synced, in the order of the calls to Write. While the disk is full it waits.
func (s *Store) Write(log string, writes []consensus.Write, synced func(writes int)) {
	s.mu.Lock()
	s.queue = append(s.queue, queued{log, writes, synced})
	s.mu.Unlock()
	select {
	case s.queued <- struct{}{}:
	default:
	}
}

func (s *Store) keepWriting() {
	for {
		select {
		case <-s.closed:
			return
		case <-s.queued:
		}
		s.mu.Lock()
		queue := s.queue
		s.queue = nil
		s.mu.Unlock()
		if err := s.commit(queue); err != nil {
			s.files.halt(failedWrite(err))
		}
		for _, q := range queue {
			q.synced(len(q.writes))
		}
	}
}

func (s *Store) commit(queue []queued) (err error) {
	if len(queue) == 0 {
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	batch, changed := s.db.NewBatch(), map[string]bool{}
	defer batch.Close()
	for _, q := range queue {
		for _, write := range q.writes {
			before := s.states[q.log]
			if write.State.Roster.Epoch != before.Epoch && before.Last.Index > write.State.Last.Index {
				err = errors.Join(err, s.preserve(q.log, before))
			}
			err = errors.Join(err, putEntries(batch, q.log, before.Shape, write))
			s.states[q.log], changed[q.log] = write.State, true
		}
	}
	for log := range changed {
		err = errors.Join(err, putState(batch, log, s.states[log]))
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return s.renewSeal()
}

func (s *Store) renewSeal() error {
	return s.files.patiently(func() error { return s.seal.write(s.writes()) })
}

func (s *Store) writes() (total uint64) {
	for _, state := range s.states {
		total += state.Writes
	}
	return total
}

// Trouble says why reads or writes are waiting, if they are.
func (s *Store) Trouble() error {
	if s.files.waiting.Load() == 0 {
		return nil
	}
	if why := *s.files.waitsFor.Load(); !full(why) {
		return fmt.Errorf("its logs wait for open files or memory, and it resumes by itself: %w", why)
	}
	return fmt.Errorf("its disk is full: free some space under %s, and it resumes by itself", s.dir)
}

// Close drops the writes that have not begun. If the disk holds one up, it leaves the files to the end of the process.
func (s *Store) Close() error {
	close(s.closed)
	done := make(chan error, 1)
	go func() {
		s.running.Wait()
		s.using.Lock()
		defer s.using.Unlock()
		var err error
		if s.db != nil {
			err, s.db = s.db.Close(), nil
		}
		done <- errors.Join(err, s.seal.close())
	}()
	select {
	case err := <-done:
		return err
	case <-s.files.stuck:
		return nil
	}
}

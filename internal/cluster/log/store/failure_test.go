package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/log/consensus"
)

// tryLoad lets a test prepare a store, and returns what it holds or why it has failed.
func tryLoad(t *testing.T, dir string, prepare func(*Store)) (*Store, Saved, error) {
	failed, loaded := make(chan error, 1), make(chan map[string]Saved, 1)
	s, err := Open(host.Machine(), dir, slog.New(slog.DiscardHandler), func(err error) { failed <- err })
	must(t, err)
	prepare(s)
	s.Load(func(logs map[string]Saved) { loaded <- logs })
	select {
	case logs := <-loaded:
		return s, logs[name], nil
	case err := <-failed:
		must(t, s.seal.close()) // as the end of its process would
		return s, Saved{}, err
	}
}

func failing(inject func(errorfs.Op) error) func(*Store) {
	return func(s *Store) { s.files.FS = errorfs.Wrap(s.files.FS, errorfs.InjectorFunc(inject)) }
}

func TestEveryShortageIsWaitedOut(t *testing.T) {
	for _, short := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC} {
		var calls atomic.Int64
		s, saved, err := tryLoad(t, written(t), failing(func(op errorfs.Op) error {
			syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSyncTo
			if syncs || op.Kind == errorfs.OpFileClose || op.Kind == errorfs.OpGetDiskUsage || calls.Add(1)%7 != 0 {
				return nil
			}
			return short
		}))
		must(t, err)
		_, err = s.Entries(name, saved.State.Base.Index+1, lastIndex+1, 1<<30)
		must(t, errors.Join(err, s.db.Flush(), s.Close()))
	}
}

func TestAReadThatFailsIsNoDamage(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ESTALE, syscall.EACCES} {
		dir := written(t)
		_, _, err := tryLoad(t, dir, failing(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == ".blob" {
				return cause
			}
			return nil
		}))
		if !errors.Is(err, cause) || errors.Is(err, ErrDamaged) {
			t.Errorf("%v gave %v", cause, err)
		}
		if outcome := judge(t, dir); outcome != "whole" {
			t.Errorf("once %v has passed, the store is %s", cause, outcome)
		}
	}
}

func TestAFolderThatIsAwayForAMomentIsAwaited(t *testing.T) {
	dir := written(t)
	s, _, err := tryLoad(t, dir, func(*Store) {
		must(t, os.Rename(dir, dir+".away"))
		time.AfterFunc(100*time.Millisecond, func() { _ = os.Rename(dir+".away", dir) })
	})
	must(t, err)
	must(t, s.Close())
	if outcome := judge(t, dir); outcome != "whole" {
		t.Errorf("the store is %s", outcome)
	}
}

func TestEachStoreThatIsSetAsideIsKept(t *testing.T) {
	dir := written(t)
	for range 2 {
		s, _ := load(t, dir)
		must(t, errors.Join(s.Close(), s.SetAside(ErrDamaged)))
		for range 2 {
			s, _, err := tryLoad(t, dir, func(*Store) {})
			must(t, err)
			must(t, s.Close())
		}
	}
	if kept, _ := os.ReadDir(filepath.Join(dir, AsideFolder)); len(kept) != 2 {
		t.Errorf("of two, %v are kept", kept)
	}
}

func TestNoRecordIsGivenUpWithoutItsCopy(t *testing.T) {
	dir := written(t)
	s, saved, err := tryLoad(t, dir, failing(func(op errorfs.Op) error {
		if copying, _ := filepath.Match(filepath.Join(dir, "given-up-*"), op.Path); copying && op.Kind == errorfs.OpMkdirAll {
			return syscall.ENOENT
		}
		return nil
	}))
	must(t, err)
	dropped := consensus.State{Writes: saved.State.Writes + 1, Roster: &consensus.Roster{Epoch: consensus.Epoch{Number: 1}}}
	if s.commit([]queued{{log: name, writes: []consensus.Write{{State: dropped}}}}) == nil {
		t.Error("the write went on")
	}
	must(t, s.Close())
	if outcome := judge(t, dir); outcome != "whole" {
		t.Errorf("the store is %s", outcome)
	}
}

package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"coastpic/internal/cluster/log/consensus"
)

// The folders in a node's directory of logs.
const (
	Folder      = "store"
	AsideFolder = "set-aside" // the last store that was given up, for a post-mortem
)

// ErrDamaged marks a failure after which the store must be set aside.
var ErrDamaged = errors.New("its logs are damaged")

// Saved is what a disk holds of one log.
type Saved struct {
	State  consensus.State
	Recent []consensus.Logged
}

// Open locks a directory against other processes. If the store later cannot go on, it calls failed, and writes nothing more.
func Open(dir string, logger *slog.Logger, failed func(error)) (*Store, error) {
	if _, err := os.Stat(filepath.Join(dir, Folder, "jetstream")); err == nil {
		return nil, fmt.Errorf("%s holds the logs of an earlier version: cross over by backup and restore, as docs/administration.md says", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the logs' directory: %w", err)
	}
	seal, err := openSealer(dir)
	if err != nil {
		return nil, err
	}
	s := &Store{dir: dir, logger: logger, seal: seal, queued: make(chan struct{}, 1), closed: make(chan struct{})}
	s.files = newPatientFS(filepath.Join(dir, AsideFolder), s.closed, failed)
	return s, nil
}

// Load returns at once, and calls loaded when it has read every log through: Pebble can open a damaged database
// short, without an error. It doubts the replicas in a store that it cannot prove current.
func (s *Store) Load(loaded func(map[string]Saved)) {
	s.running.Go(func() {
		_, missing := os.Stat(filepath.Join(s.dir, Folder))
		found := s.seal.read()
		if missing != nil {
			found = evidence{}
		}
		logs, err := s.load(found)
		switch {
		case err == nil:
			loaded(logs)
			s.keepWriting()
		case missing != nil || outside(err):
			s.files.halt(fmt.Errorf("its logs cannot be opened: %w", err))
		default:
			s.files.halt(fmt.Errorf("%w: %w", ErrDamaged, err))
		}
	})
}

func (s *Store) load(found evidence) (map[string]Saved, error) {
	logs, err := s.openWhole(found)
	if err != nil {
		return nil, err
	}
	trust := found.trust(s.writes())
	if trust == consensus.Old {
		s.logger.Warn("its logs are damaged or older than their seal: they have lost their last writes")
	}
	var lowered []queued
	for log, saved := range logs {
		if saved.State.ID != 0 {
			saved.State.Trust = max(saved.State.Trust, trust)
		}
		logs[log], lowered = saved, append(lowered, queued{log: log, writes: []consensus.Write{{State: saved.State}}})
	}
	if err := s.commit(lowered); err != nil { // only now is the seal renewed
		return nil, err
	}
	return logs, nil
}

// outside reports whether an error is the machine's, and says nothing of the files.
func outside(err error) bool {
	for _, cause := range []error{os.ErrPermission, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

func (s *Store) openWhole(found evidence) (logs map[string]Saved, err error) {
	defer recoverAs(&err)
	if s.db, err = pebble.Open(filepath.Join(s.dir, Folder), s.options()); err != nil {
		return nil, err
	}
	if s.states, err = s.readStates(); err != nil {
		return nil, err
	}
	if len(s.states) == 0 && found.writes > 0 {
		return nil, errors.New("none of them is left")
	}
	logs = map[string]Saved{}
	for log, state := range s.states {
		recent, err := s.check(log, state.Shape)
		if err != nil {
			return nil, err
		}
		logs[log] = Saved{state, recent}
	}
	return logs, nil
}

// recoverAs is deferred around reads, since Pebble panics at some damage, such as a file of values that is cut short.
func recoverAs(err *error) {
	if thrown := recover(); thrown != nil {
		*err = fmt.Errorf("its files make no sense: %v", thrown)
	}
}

func (s *Store) check(log string, shape consensus.Shape) (recent []consensus.Logged, err error) {
	scanErr := s.scan(log, shape.Base.Index+1, shape.Last.Index+1, func(e *pb.Entry) bool {
		if e.GetTerm() != shape.TermAt(e.GetIndex()) {
			err = fmt.Errorf("entry %d of %s is of another term", e.GetIndex(), log)
		}
		if logged, is := shape.Logged(e); is && shape.Last.Index-e.GetIndex() < consensus.Remembered {
			recent = append(recent, logged)
		}
		return err == nil
	})
	return recent, errors.Join(err, scanErr)
}

// SetAside gives the files up. Only a new process can go on.
func (s *Store) SetAside(why error) error {
	aside := filepath.Join(s.dir, AsideFolder)
	s.logger.Warn("the node sets its logs aside and copies the other replicas'", "why", why, "to", aside)
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	return errors.Join(os.Rename(filepath.Join(s.dir, Folder), aside), syncDir(s.dir))
}

// preserve keeps a copy of the store before it drops records for a new epoch. They may be the only ones, so only
// an administrator deletes it.
func (s *Store) preserve(log string) {
	if s.preserved {
		return
	}
	s.preserved = true
	aside := filepath.Join(s.dir, "given-up-"+time.Now().UTC().Format("20060102T150405"))
	err := s.db.Checkpoint(aside)
	s.logger.Warn("the node sets its logs aside: an administrator has let another history go on", "log", log, "to", aside, "error", err)
}

func (s *Store) options() *pebble.Options {
	o := &pebble.Options{
		FS: s.files, Logger: logger{s}, FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:    1, // none: recent entries are in memory anyway, and to read an old one is to check it
		MemTableSize: 8 << 20, MemTableStopWritesThreshold: 8,
		// Only keys are ever compacted, and they are few: one level serves, and no write need wait for it.
		LBaseMaxBytes: 1 << 40, L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read fails too
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // records come packed
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// A record leaves the write-ahead log for a file in which it stays until it is trimmed.
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: 10 * time.Minute, TargetGarbageRatio: 0.5}
	}
	return o
}

type logger struct{ *Store }

func (l logger) Infof(string, ...any) {}
func (l logger) Errorf(format string, values ...any) {
	l.logger.Warn("the logs' store has met an error", "error", fmt.Sprintf(format, values...))
}

// Fatalf must not return. The file system halts on its own errors, so this is about what the files hold.
func (l logger) Fatalf(format string, values ...any) {
	l.files.halt(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, values...)))
}

package broker

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/nats-io/nats-server/v2/server"
)

// When a full disk refuses a record, JetStream goes on to the next. When a record does not fit its stream, as that
// one then does not, JetStream deletes the replica's Raft log and votes on. No option prevents either. But it first
// logs one of these, from the goroutine that applies the entries and with the error last. It also deletes the
// Raft log of a stream that it cannot open, and says so first from the goroutine that applies the metadata's entries.
const (
	applyFailed = "Error applying stream entries to '%s > %s': %v"
	badSnapshot = "Detected bad stream state, resetting '%s > %s'"
	openFailed  = "Stream create failed for '%s > %s': %v"
	// After this one it deletes nothing, but leaves the replica idle, and the watchdog would blame files that may be sound.
	replayFailed = "Error preparing WAL replay recovery for stream '%s > %s': %v"
)

var (
	// ErrMisfit is why a replica halts if its stream and its Raft log disagree.
	ErrMisfit = errors.New("a stream does not fit its Raft log")
	// ErrUnopened is why a replica never started, unless that is known to be for want of room.
	ErrUnopened = errors.New("a stream cannot be opened")
)

var misfits = []string{"last sequence mismatch", "first sequence mismatch", server.ErrStoreEOF.Error()}

// Halted returns why a replica has stopped applying its entries, if one has. Its files are as they were.
func (b *Broker) Halted() error {
	if err := b.logger.halted.Load(); err != nil {
		return *err
	}
	return nil
}

// haltBeforeHarm ends the calling goroutine if the message announces such a step. Its deferred calls stop
// the Raft group, just as after any error that JetStream does not try to mend.
func (l *logger) haltBeforeHarm(format string, v []any) {
	if err := reasonToHalt(format, v); err != nil {
		l.halted.CompareAndSwap(nil, &err)
		runtime.Goexit()
	}
}

func reasonToHalt(format string, v []any) error {
	if format == badSnapshot {
		return fmt.Errorf("%w: the snapshot of %v cannot be read", ErrMisfit, v[1])
	}
	if format != applyFailed && format != openFailed && format != replayFailed {
		return nil
	}
	switch cause := fmt.Sprint(v[2]); {
	case strings.Contains(cause, syscall.ENOSPC.Error()):
		return fmt.Errorf("its disk refused a write: %s", cause)
	case format == openFailed:
		return fmt.Errorf("%w: %s in %v", ErrUnopened, cause, v[1])
	case format == replayFailed:
		return fmt.Errorf("%w: the snapshot of %v cannot be read or restored: %s", ErrUnopened, v[1], cause)
	case slices.Contains(misfits, cause):
		return fmt.Errorf("%w: %s in %v", ErrMisfit, cause, v[1])
	}
	return nil
}

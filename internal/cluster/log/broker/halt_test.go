package broker

import (
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"testing"
)

func TestOnlyWhatWouldHarmTheLogHaltsAReplica(t *testing.T) {
	for cause, want := range map[error]struct{ halted, misfit bool }{
		syscall.ENOSPC:                           {halted: true},
		errors.New("last sequence mismatch"):     {halted: true, misfit: true},
		errors.New("catchup aborted, no leader"): {},
	} {
		b, wentOn := Broker{logger: &logger{to: slog.New(slog.DiscardHandler)}}, false
		var applying sync.WaitGroup
		applying.Go(func() {
			b.logger.Errorf(applyFailed, "$G", "r01", cause)
			wentOn = true
		})
		applying.Wait()
		if err := b.Halted(); wentOn == want.halted || (err != nil) != want.halted || errors.Is(err, ErrMisfit) != want.misfit {
			t.Errorf("after %q: went on %v, halted by %v; want %+v", cause, wentOn, err, want)
		}
	}
}

package replica

import (
	"context"
	"errors"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// ErrNotCurrent means that another node must answer for the sector.
var ErrNotCurrent = errors.New("this node has no current replica")

// watchStaleAfterMs is beyond one live step's span after a gap.
const watchStaleAfterMs = 6000

func (f *follower) noteAct(receipt *sector.Receipt) {
	if receipt != nil && receipt.EffectMs <= f.state.ClockMs()+1000 {
		f.actMs.Store(max(f.actMs.Load(), receipt.EffectMs))
	}
}

// Watched returns the newest cut that the watch has followed, once that shows every act which is in
// effect. If the caller must be sure, it also shows all that any node has answered for, which
// costs a write to the log.
func (s *Set) Watched(ctx context.Context, index int, sure bool) (*sector.Cut, error) {
	r := s.local(index)
	if r == nil || !r.current() {
		return nil, ErrNotCurrent
	}
	wantedMs := min(r.actMs.Load(), s.NowMs()/1000*1000)
	if sure {
		if err := s.CatchUp(ctx, index); err != nil {
			return nil, err
		}
		wantedMs = max(r.actMs.Load(), (r.clockMs.Load()-sector.GraceMs)/1000*1000)
	}
	for {
		cut := r.watched.Load()
		switch {
		case cut == nil, s.NowMs()-cut.TimeMs > watchStaleAfterMs, cut.TimeMs-s.NowMs() > stalledAfterMs: // a log that is ahead stands still
			return nil, ErrNotCurrent
		case cut.TimeMs >= wantedMs:
			return cut, nil
		case !sleep.For(ctx, 5*time.Millisecond):
			return nil, ctx.Err()
		}
	}
}

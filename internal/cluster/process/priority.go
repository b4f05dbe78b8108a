package process

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"coastpic/internal/sleep"
	"coastpic/internal/tracking/parallel"
)

// Acknowledgements, revision 0 and the finals have deadlines, and all else can wait. Go has no priorities,
// so work that can wait gives way by itself. journal/short-of-cores.md has the reasons and the measurements.

const (
	// Work that has a deadline says every so often that it is late, for as long as it is.
	behindFor = 200 * time.Millisecond
	// Work that can wait runs for this long without looking up, and looks this often while it waits.
	slice = 4 * time.Millisecond
	// A longer time between two steps was probably spent waiting for something else.
	longestStep = 200 * time.Millisecond
	// restFactor leaves a request that is under way a tenth of a core, however busy the node is.
	restFactor = 9
)

// A spell of being behind ends after a lull of spellFor. A change of leader makes a shorter spell than that, and an overload a longer.
const spellFor = 2 * time.Second

var fellBehind, spellBegan atomic.Pointer[time.Time]

// FallBehind says that work with a deadline is late just now.
func FallBehind() {
	if !behindWithin(spellFor) {
		spellBegan.Store(new(time.Now()))
	}
	fellBehind.Store(new(time.Now()))
	Hurry()
}

// Behind reports whether work with a deadline is late.
func Behind() bool { return behindWithin(behindFor) }

// BehindLately is Behind with a longer memory, which spans the lulls of an overload.
func BehindLately() bool { return behindWithin(time.Second) }

// Overloaded reports whether work with a deadline has been late again and again, for longer than one fault would make it.
func Overloaded() bool {
	return behindWithin(spellFor) && fellBehind.Load().Sub(*spellBegan.Load()) > spellFor
}

func behindWithin(period time.Duration) bool {
	since := fellBehind.Load()
	return since != nil && time.Since(*since) < period
}

// Spare reports whether the caller has a core that nothing else in the process wants. Other programs may
// want it too, and that shows as being behind.
func Spare() bool {
	if Behind() {
		return false
	}
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() <= uint64(parallel.Cores)
}

// AwaitSpare returns when there is a core to spare, or with an error when ctx ends.
func AwaitSpare(ctx context.Context) error {
	for !Spare() {
		if !sleep.For(ctx, slice) {
			return ctx.Err()
		}
	}
	return nil
}

// Background paces one goroutine's work that can wait. The zero value is ready for use.
type Background struct {
	// Overdue says when the work can wait no longer. Without it, the work rests for a multiple of its last step.
	Overdue func() bool

	resumed time.Time
}

// Yield is called between steps, and waits while the cores are wanted for other work.
func (b *Background) Yield(ctx context.Context) {
	if b.resumed.IsZero() {
		b.resumed = time.Now()
	}
	step := time.Since(b.resumed)
	if step < slice {
		return
	}
	overdue := b.Overdue
	if overdue == nil {
		rested := time.Now().Add(restFactor * min(step, longestStep))
		overdue = func() bool { return time.Now().After(rested) }
	}
	for !Spare() && !overdue() && sleep.For(ctx, slice) {
		continue
	}
	b.resumed = time.Now()
}

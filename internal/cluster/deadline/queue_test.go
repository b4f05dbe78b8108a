package deadline

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// bench runs named work that lasts until it is finished.
type bench struct {
	*testing.T
	*Queue
	begun chan string
	ends  map[string]chan struct{}
}

func onBench(t *testing.T, cores int, test func(bench)) {
	synctest.Test(t, func(t *testing.T) {
		test(bench{t, NewQueue(cores), make(chan string, 16), map[string]chan struct{}{}})
	})
}

func (b bench) offer(name string, run func(context.Context, time.Time, func()) error, within time.Duration) {
	end := make(chan struct{})
	b.ends[name] = end
	go func() {
		_ = run(b.Context(), In(within), func() {
			b.begun <- name
			select {
			case <-end:
			case <-b.Context().Done():
			}
		})
	}()
	synctest.Wait()
}

func (b bench) finish(name string) { close(b.ends[name]) }

func (b bench) expectBegun(want ...string) {
	b.Helper()
	synctest.Wait()
	var got []string
	for len(b.begun) > 0 {
		got = append(got, <-b.begun)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		b.Fatalf("%v began, want %v", got, want)
	}
}

func TestWorkBeginsInOrderOfDeadlineAsCoresComeFree(t *testing.T) {
	onBench(t, 2, func(b bench) {
		b.offer("step", b.Spread, LiveStep)
		b.offer("export", b.Do, Past)
		b.offer("digest", b.Do, Digest)
		b.offer("revision", b.Do, Revision)
		b.offer("final", b.Spread, FinalStep)
		b.expectBegun("final", "step")
		b.finish("step")
		b.expectBegun()
		b.finish("final")
		b.expectBegun("digest", "revision")
		b.finish("digest")
		b.expectBegun("export")
	})
}

func TestUrgentWorkNeverWaitsForSlowWork(t *testing.T) {
	onBench(t, 1, func(b bench) {
		b.offer("export", b.Do, Past)
		b.offer("step", b.Spread, LiveStep)
		b.offer("picture", b.Do, Picture)
		b.expectBegun("export", "picture", "step")
	})
}

func TestLongWorkWaitsWhileStepsAreLateButNotBeyondItsDeadline(t *testing.T) {
	onBench(t, 4, func(b bench) {
		for within, want := range map[time.Duration]time.Duration{time.Second: time.Second, time.Minute: lateFor + leastNotice} {
			_ = b.Spread(b.Context(), In(-time.Second), func() {})
			if began := time.Now(); b.GiveWay(b.Context(), In(within)) != nil || time.Since(began) != want {
				t.Errorf("work that was due in %v waited for %v", within, time.Since(began))
			}
		}
	})
}

func TestWorkThatNeverEndsHoldsOthersUpOnlyForATime(t *testing.T) {
	onBench(t, 4, func(b bench) {
		b.offer("step", b.Spread, LiveStep)
		b.offer("export", b.Do, Past)
		time.Sleep(longestTurn)
		b.expectBegun("export", "step")
	})
}

func TestWorkThatIsGivenUpIsNotDoneAndLeavesTheQueue(t *testing.T) {
	onBench(t, 1, func(b bench) {
		b.offer("step", b.Spread, LiveStep)
		ctx, cancel := context.WithTimeout(b.Context(), Picture)
		defer cancel()
		if b.Do(ctx, In(Revision), func() { t.Error("it was done") }) == nil {
			t.Error("it did not fail")
		}
		b.finish("step")
		b.offer("export", b.Do, Past)
		b.expectBegun("export", "step")
	})
}

func TestStepsThatCatchUpAfterAnOutageAreNoSignThatCoresAreShort(t *testing.T) {
	for _, c := range []struct {
		steps   int
		each    time.Duration
		starved bool
	}{{20, 100 * time.Millisecond, false}, {1, time.Second, true}, {100, 100 * time.Millisecond, true}} {
		onBench(t, 4, func(b bench) {
			for range c.steps {
				_ = b.Spread(b.Context(), In(-10*time.Second), func() { time.Sleep(c.each) })
			}
			if b.WasStarvedWithin(time.Second) != c.starved {
				t.Errorf("%+v: the queue says otherwise", c)
			}
		})
	}
}

func TestTheQueueIsFarBehindBeforeItsSlowStepEndsAndNoLonger(t *testing.T) {
	onBench(t, 4, func(b bench) {
		b.offer("step", b.Spread, LiveStep)
		time.Sleep(farBehind)
		early := b.IsFarBehind()
		time.Sleep(2 * LiveStep)
		late := b.IsFarBehind()
		b.finish("step")
		if synctest.Wait(); early || !late || b.IsFarBehind() {
			t.Errorf("it was far behind early: %v, late: %v, and after the step: %v", early, late, b.IsFarBehind())
		}
	})
}

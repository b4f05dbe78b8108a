package archive

import (
	"context"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/deadline"
)

// Three disks that failed one after another once lost a stretch: the emptied ones left it to a scrub that never got its turn.
func TestAnEmptyDiskIsRefilledWithoutTheScrub(t *testing.T) {
	w := newWorld(t, 3)
	w.run(150)
	w.trim()
	r := w.replicas[2]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.start()
	if r.shelf.Has(beginMs) {
		t.Fatal("the start copied old history, which must not delay it")
	}
	if r.whole() == nil {
		t.Error("it passes for whole before it has looked")
	}
	r.repair()
	r.requireWhole(9)
	w.must(r.whole())
}

func TestARefillWaitsForARecovery(t *testing.T) {
	w := newWorld(t, 2)
	w.run(50)
	r := w.replicas[0]
	w.must(r.shelf.Remove(beginMs))
	r.recovering.RLock()
	go r.repair()
	w.eventually("a gap", r.refilling)
	if time.Sleep(200 * time.Millisecond); r.shelf.Has(beginMs) {
		t.Error("old history was copied meanwhile")
	}
	r.recovering.RUnlock()
	w.eventually("a whole history", func() bool { return r.whole() == nil })
}

func TestARefillAsksAgainForWhatOnlyAnAbsentPeerHas(t *testing.T) {
	w := newWorld(t, 3)
	w.run(150)
	w.trim()
	r, absent := w.replicas[0], w.replicas[2]
	absent.stop()
	for _, other := range w.replicas[:2] {
		w.must(other.shelf.Remove(beginMs + stretchMs))
	}
	task := &repair{Archive: r.Archive}
	if task.pass(t.Context()); !r.status().Refilling || r.whole() == nil {
		t.Fatal("the status hides that a stretch is missing")
	}
	absent.start()
	if task.pass(t.Context()); !r.shelf.Has(beginMs + stretchMs) {
		t.Error("the stretch was not copied when its holder came back")
	}
	w.must(r.whole())
}

func TestTheScrubAdvancesWhileEveryStepIsLate(t *testing.T) {
	w := newWorld(t, 1)
	w.run(20)
	r := w.replicas[0]
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait) // before the world's own cleanup takes the archive away
	tasks.Go(func() {
		repeat(t.Context(), time.Millisecond, func(ctx context.Context) {
			_ = r.config.Queue.Spread(ctx, deadline.In(-time.Second), func() { time.Sleep(100 * time.Millisecond) })
		})
	})
	w.eventually("a late step", func() bool { return r.config.Queue.Lateness() > 0 })
	tasks.Go(func() { r.scrub(t.Context()) })
	w.eventually("the end of a pass", func() bool { return r.status().ScrubbedMs > 0 })
}

// A writer gives way under load, for so long that the others may trim the log past all that it has closed.
func TestARefillGoesOnFromThePeersOnceTheLogHasLeftItsHistoryBehind(t *testing.T) {
	for _, closedSeconds := range []int{5, 50} {
		t.Run(strconv.Itoa(closedSeconds), func(t *testing.T) {
			w := newWorld(t, 3)
			w.run(closedSeconds)
			r := w.replicas[2]
			r.unwritten = true
			r.restart()
			task := &repair{Archive: r.Archive}
			task.pass(t.Context())
			w.run(150 - closedSeconds)
			if w.trim(); r.whole() == nil {
				t.Fatal("it passes for whole")
			}
			task.pass(t.Context())
			w.must(r.whole())
			r.requireWhole(9)
		})
	}
}

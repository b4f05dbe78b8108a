package archive

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"coastpic/api"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sector"
)

// starve stops a replica's writer at the end of its stretch, and leaves its queue room for only a few reports.
func (r *testReplica) starve(roomForReports int64) (relieve func()) {
	r.blocked = true
	r.queue.reports.Add(maxQueuedReports - roomForReports)
	var turns []func()
	for range cap(r.encoding) {
		turns = append(turns, r.encoding.await())
	}
	return func() {
		r.blocked = false
		for _, done := range turns {
			done()
		}
	}
}

func alive[T any](pointers []weak.Pointer[T]) (n int) {
	runtime.GC()
	for _, pointer := range pointers {
		if pointer.Value() != nil {
			n++
		}
	}
	return n
}

func TestAStarvedWriterHoldsNeitherCutsNorRecordsAndLosesNothing(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	var cuts []weak.Pointer[sector.Cut]
	var scans []weak.Pointer[api.Scan]
	r.onApply = func(record sector.Record, made []*sector.Cut) {
		scans = append(scans, weak.Make(record.Scan))
		for _, cut := range made {
			cuts = append(cuts, weak.Make(cut))
		}
	}
	relieve := r.starve(40)
	w.run(150)
	w.eventually("the writer is overdue", func() bool { return r.longestDelay() > overdueAfter })
	if heldCuts, heldScans := alive(cuts), alive(scans); heldCuts > 5 || heldScans > 25 {
		t.Errorf("%d of %d cuts and %d of %d records are held", heldCuts, len(cuts), heldScans, len(scans))
	}
	if _, err := r.Cut(t.Context(), beginMs+1000, 0); !errors.Is(err, ErrBusy) {
		t.Errorf("a reader got %v while the writer starved", err)
	}
	relieve()
	w.run(5)
	w.trim()
	r.requireWhole(10)
	r.requireExport(0, endOfTime)
}

func TestAWriterThatTheLogHasLeftBehindTakesItsPeersStretches(t *testing.T) {
	w := newWorld(t, 3)
	r := w.replicas[0]
	relieve := r.starve(0)
	w.run(150)
	if w.trim() == 1 {
		t.Error("the others did not trim the log")
	}
	relieve()
	w.run(35)
	r.scrub(t.Context())
	r.requireWhole(12)
	r.requireExport(0, endOfTime)
}

func TestAWriterWhoseLogHasMovedAwayHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	relieve := r.starve(0)
	w.run(90)
	w.eventually("the writer is behind", func() bool { return r.longestDelay() > behindAfter })
	w.log.moved.Store(true)
	relieve()
	w.eventually("it steps aside", func() bool { return r.longestDelay() == 0 && len(r.encoding) == 0 })
	w.log.moved.Store(false)
	w.run(5)
	r.requireWhole(6)
}

func TestAWriterThatWaitsForItsLeaderGivesUpItsTurn(t *testing.T) {
	h := Open(Config{Dir: t.TempDir(), Layout: testLayout, HasTurn: func(_, _ int) bool { return false }})
	w := newWriter(h.Sector(0))
	w.clockMs.Store(beginMs + 30_000)
	w.encodeMore(t.Context())
	w.askedPeers = time.Now().Add(time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if w.leaveToPeers(ctx, &queued{stampMs: beginMs}); len(h.encoding) > 0 {
		t.Error("it kept the other sectors from being written")
	}
}

// Two outages put a writer minutes behind, just when the steps most need the cores.
func TestAWriterLeavesLateStepsAMinuteToCatchUpButNotForEver(t *testing.T) {
	for behind, want := range map[time.Duration]time.Duration{150 * time.Second: catchUpWithin, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			w, began := newWriter(Open(Config{Dir: t.TempDir(), Layout: testLayout}).Sector(0)), time.Now()
			w.writingMs.Store(beginMs)
			w.clockMs.Store(beginMs + behind.Milliseconds())
			lateStep := func(ctx context.Context) {
				w.clockMs.Add(1000)
				_ = w.config.Queue.Spread(ctx, deadline.In(-10*time.Second), func() {})
			}
			lateStep(t.Context())
			go repeat(t.Context(), time.Second, lateStep)
			time.Sleep(time.Millisecond)
			if pauses := w.writeWithin() > 0; pauses != (want > 0) {
				t.Errorf("%v behind, it pauses between its slices: %v", behind, pauses)
			}
			w.giveWayToSteps(t.Context())
			if waited := time.Since(began) - besideCatchUp; waited < want || waited > want+2*time.Second {
				t.Errorf("%v behind, it repeated a step after %v", behind, waited)
			}
			if w.writingMs.Add(10_000); w.givesWay() != (want > 0) {
				t.Errorf("%v behind, and having made up what it has lost since, it gives way: %v", behind, w.givesWay())
			}
		})
	}
}

func TestStepsThatAreOnlyALittleLateCannotPutHistoryFurtherAndFurtherBack(t *testing.T) {
	w := newWriter(Open(Config{Dir: t.TempDir(), Layout: testLayout}).Sector(0))
	w.writingMs.Store(beginMs)
	w.clockMs.Store(beginMs + 2*givesWayFor.Milliseconds())
	if _ = w.config.Queue.Spread(t.Context(), deadline.In(-300*time.Millisecond), func() {}); w.givesWay() && !w.config.Queue.CatchingUp() {
		t.Error("it gives way")
	}
}

// Each restart reads the log from the last closed stretch, so in the end to close one matters more than a picture's last second.
func TestAWriterThatIsFarBehindRepeatsItsStepsBesideOnesThatAreALittleLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWriter(Open(Config{Dir: t.TempDir(), Layout: testLayout}).Sector(0)), time.Now()
		w.writingMs.Store(beginMs)
		w.clockMs.Store(beginMs + 2*farBehind.Milliseconds())
		_ = w.config.Queue.Spread(t.Context(), deadline.In(-time.Second), func() {})
		if w.giveWayToSteps(t.Context()); time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}

func TestAStretchIsNotLostWhileAPeerIsSilent(t *testing.T) {
	w := newWorld(t, 2)
	w.run(245)
	r, peer := w.replicas[0], w.replicas[1]
	w.must(errors.Join(r.shelf.Remove(beginMs+stretchMs), peer.shelf.Remove(beginMs+stretchMs)))
	peer.stop()
	if r.scrub(t.Context()); r.health.read().LostMs != nil {
		t.Error("a stretch was called lost that the silent peer might have had")
	}
	peer.start()
	if r.scrub(t.Context()); len(r.health.read().LostMs) != 1 {
		t.Error("a stretch that both lack was not called lost")
	}
}

func TestWhileOneWriterStarvesItsPeersExportAndItGivesNoPart(t *testing.T) {
	w := newWorld(t, 3)
	r := w.replicas[0]
	defer r.starve(40)()
	w.run(150)
	w.eventually("the writer is far behind", func() bool { return r.longestDelay() > 30*time.Second })
	for _, peer := range w.replicas[1:] {
		peer.requireExport(0, endOfTime)
	}
	lines := 0
	if err := r.Reports(t.Context(), table.Selection{ToMs: endOfTime, Within: anywhere}, func(*api.LoggedReport) error { lines++; return nil }); lines > 0 || !errors.Is(err, ErrBusy) {
		t.Errorf("the starved replica exported %d reports, and said %v", lines, err)
	}
}

func TestAWriterStopsGivingWayOnceMuchWaitsForIt(t *testing.T) {
	a := Open(Config{Dir: t.TempDir(), Layout: testLayout}).Sector(0)
	for stretch := range int64(6) {
		a.recent.noteCheckpoint(beginMs+stretch*stretchMs, 55<<20)
	}
	if a.givesWay() {
		t.Error("it gives way with six of the coast's checkpoints in memory")
	}
	if a.recent.forgetThrough(beginMs + 3*stretchMs); !a.givesWay() {
		t.Error("it does not with two")
	}
}

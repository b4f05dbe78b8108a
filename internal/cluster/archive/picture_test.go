package archive

import (
	"errors"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
	budgets "coastpic/internal/cluster/share"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

func TestEveryKeptRevisionHasTheBytesThatWereServed(t *testing.T) {
	w := newWorld(t, 1)
	w.run(105)
	if w.trim() == 1 {
		t.Fatal("the log was not trimmed")
	}
	r := w.replicas[0]
	fetch := func(timeMs int64, revision int) {
		cut, err := r.Cut(t.Context(), timeMs, revision)
		if w.served[revisionOf{timeMs, revision}] == nil {
			if !errors.Is(err, ErrNotKept) {
				t.Fatalf("revision %d of %d was never cut, and gives %v", revision, timeMs, err)
			}
			return
		}
		w.must(err)
		if cut.TimeMs != timeMs || cut.Revision != revision {
			t.Fatalf("asked for revision %d of %d, got %+v", revision, timeMs, cut)
		}
		w.requireServed(cut)
	}
	for _, revision := range []int{0, 3, sector.FinalRevision} { // as a console replays
		for timeMs := int64(beginMs); timeMs <= w.nowMs; timeMs += 1000 {
			fetch(timeMs, revision)
		}
	}
	for range 80 { // as somebody jumps about
		fetch(beginMs+1000*w.random.Int64N(105), w.random.IntN(sector.FinalRevision+1))
	}
}

// addSite logs a new site, which reports from then on.
func (w *world) addSite(id string) {
	site := api.Site{ID: id, Kind: "radar", Lat: 50.6, Lon: -1.45, RangeM: 30000}
	w.append(w.nowMs, sector.Record{Act: &api.Act{ID: id, Kind: api.PutSite, Site: &site}})
	w.eachSecond = func() { w.append(w.nowMs+800, scan(id, w.nowMs+700)) }
}

func TestPicturesAreRecomputedAcrossAChangeOfSites(t *testing.T) {
	w := newWorld(t, 1)
	w.run(40)
	w.addSite("c")
	w.run(65)
	if w.trim(); w.logged[len(w.logged)-1].Verdict != api.Accepted {
		t.Fatal("the new site's reports do not count")
	}
	for timeMs := int64(beginMs + 80_000); timeMs > beginMs; timeMs -= 7000 {
		for _, revision := range []int{0, Newest} {
			cut, err := w.replicas[0].Cut(t.Context(), timeMs, revision)
			w.must(err)
			w.requireServed(cut)
		}
	}
}

func TestTheNewestRevisionIsTheLastThatWasCut(t *testing.T) {
	w := newWorld(t, 1)
	w.run(45)
	for timeMs := w.nowMs - 15_000; timeMs < w.nowMs; timeMs += 1000 {
		cut, err := w.replicas[0].Cut(t.Context(), timeMs, Newest)
		w.must(err)
		w.requireServed(cut)
		for revision := cut.Revision + 1; revision <= sector.FinalRevision; revision++ {
			if w.served[revisionOf{timeMs, revision}] != nil {
				t.Errorf("got revision %d of %d, though there is a revision %d", cut.Revision, timeMs, revision)
			}
		}
	}
}

func TestHistoryGoesOnAcrossAnOutage(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(40)
	before := w.nowMs - 2000
	r.stop()
	w.nowMs += 86_400_000
	r.start()
	w.run(70)
	w.trim()
	for _, timeMs := range []int64{before, before + 20_000, w.nowMs - 69_000, w.nowMs - 30_000} {
		cut, err := r.Cut(t.Context(), timeMs, Newest)
		w.must(err)
		w.requireServed(cut)
	}
	if _, err := r.Cut(t.Context(), before+3_600_000, 0); !errors.Is(err, ErrNotKept) {
		t.Errorf("revision 0 of a second of the outage gives %v", err)
	}
	if cut, err := r.Cut(t.Context(), before+3_600_000, Newest); err != nil || !cut.Final || len(cut.LiveTracks()) > 0 {
		t.Errorf("a second of the outage has no empty final: %v", err)
	}
	r.requireExport(0, endOfTime)
}

func TestReadersBeyondTheBoundAreTurnedAway(t *testing.T) {
	w := newWorld(t, 1)
	w.run(15)
	r := w.replicas[0]
	for range concurrentPictures {
		_, err := r.admit(t.Context(), r.reading)
		w.must(err)
	}
	if _, err := r.Cut(t.Context(), beginMs+1000, 0); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v, want ErrBusy", err)
	}
}

func TestANodeWhoseStepsAreLateRecomputesNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.run(15)
	r := w.replicas[0]
	c, err := r.cursorFor(t.Context(), wanted{beginMs + 1000, 0, 0})
	w.must(err)
	lateStep := func() { _ = r.config.Queue.Spread(t.Context(), deadline.In(-time.Minute), func() {}) }
	lateStep()
	if _, _, err := c.advance(t.Context(), wanted{beginMs + 1000, 0, 0}); !errors.Is(err, ErrBusy) {
		t.Errorf("one that was under way got %v", err)
	}
	var stepping sync.WaitGroup
	t.Cleanup(stepping.Wait)
	stepping.Go(func() {
		for sleep.For(t.Context(), 50*time.Millisecond) {
			lateStep()
		}
	})
	if _, err := r.admit(t.Context(), r.reading); !errors.Is(err, ErrBusy) {
		t.Errorf("a new one got %v", err)
	}
}

func TestAnExportKeepsItsPlaceBehindLongOnes(t *testing.T) {
	w := newWorld(t, 1)
	w.run(15)
	r := w.replicas[0]
	for range concurrentExports {
		time.AfterFunc(maxWait+time.Second, r.exporting.await())
	}
	r.requireExport(0, endOfTime)
}

func TestAnExportFindsAReportThatWasLoggedHoursLater(t *testing.T) {
	w := newWorld(t, 1)
	for hour := range 4 {
		w.run(35)
		if hour == 2 {
			w.append(w.nowMs, scan("b", beginMs+1))
		}
		w.run(60)
		w.nowMs += 3_600_000
	}
	w.trim()
	w.replicas[0].requireExport(beginMs, beginMs+1000)
	w.replicas[0].requireExport(w.nowMs-2*3_600_000-120_000, w.nowMs-2*3_600_000-110_000)
}

// A replay goes on after its request has ended, so it is not enough that the next request waits.
func TestAReplayWaitsWhileItsHolderIsOverdrawn(t *testing.T) {
	const debt = 200 * time.Millisecond
	w := newWorld(t, 1)
	w.run(40)
	budget, began := budgets.NewBudget(1, 0), time.Now()
	budget.Spend(debt)
	cut, err := w.replicas[0].Cut(budgets.WithBudgets(t.Context(), budgets.Budgets{budget}, func() bool { return true }), beginMs+3000, 0)
	if w.must(err); time.Since(began) < debt {
		t.Errorf("it took %v, though its holder owed %v", time.Since(began), debt)
	}
	w.requireServed(cut)
}

func TestTheNewHalfOfASectorDeniesNoPictureBeforeItHasRecovered(t *testing.T) {
	w := newWorld(t, 1)
	w.runOnTime(50, func() {})
	heir := w.dividedOnDisk()
	_, recomputing := heir.Cut(t.Context(), beginMs+10_000, sector.FinalRevision)
	_, reading := heir.Stored(t.Context(), beginMs+10_000, sector.FinalRevision)
	if errors.Is(recomputing, ErrNotKept) || errors.Is(reading, ErrNotKept) {
		t.Errorf("a final of the whole gets %v, and its stored tracks %v", recomputing, reading)
	}
}

// The tracks die some minutes into the outage, and the sector then passes over most of the rest.
func TestEverySecondOfALongOutageHasAFinal(t *testing.T) {
	w := newWorld(t, 1)
	w.run(20)
	w.nowMs += 700_000
	backMs := w.nowMs
	w.run(45)
	for _, agoS := range []int64{690, 200, 42, 41, 40, 39, 5} {
		timeMs := backMs - 1000*agoS
		cut, err := w.replicas[0].Cut(t.Context(), timeMs, Newest)
		w.must(err)
		if w.served[revisionOf{timeMs, sector.FinalRevision}] != nil {
			w.requireServed(cut)
		} else if picture, _ := cut.Tiles[0].Picture(); picture.TimeMs != timeMs || !picture.Final || len(picture.Tracks) > 0 {
			t.Errorf("%d s before the end, the picture is %+v", agoS, picture)
		}
	}
	if _, err := w.replicas[0].Cut(t.Context(), beginMs-60_000, sector.FinalRevision); !errors.Is(err, ErrNotKept) {
		t.Errorf("a second before the log began gives %v", err)
	}
}

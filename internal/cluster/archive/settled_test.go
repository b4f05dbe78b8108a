package archive

import (
	"bufio"
	"errors"
	"strings"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
)

// settlingWorld has a seam beside its vessels. Each final is settled three seconds after its cut, so for some that is in the
// next stretch: every other one without its first vessel, and then again, to no effect, without its second.
func settlingWorld(t *testing.T) (w *world, amended *int) {
	c := testLayout.Coast
	c.SitesPerRegion, c.Sites = 1, []coast.Site{c.Sites[0], c.Sites[1]}
	c.Sites[1].Lon = -1.47
	w, amended = newWorldOn(t, coast.NewLayout(c), 1), new(int)
	w.eachSecond = func() {
		final := w.served[revisionOf{w.nowMs - 13_000, region.FinalRevision}]
		if final == nil {
			return
		}
		for k, vessel := range final.Proposal().Vessels[:min(2, len(final.Proposal().Vessels))] {
			settlement := &region.Settlement{TimeMs: final.TimeMs}
			if k > 0 || final.TimeMs%2000 != 0 {
				settlement.Withdrawn = []tracking.ID{vessel.ID}
			}
			w.append(w.nowMs+800, region.Record{Settlement: settlement})
		}
		if final.Settled() && len(final.Tracks()) < len(final.Proposed().Tracks) {
			*amended++
		}
	}
	return w, amended
}

func TestHistoryKeepsFinalsAsTheyWereSettled(t *testing.T) {
	w, amended := settlingWorld(t)
	r := w.replicas[0]
	w.run(35)
	r.stop()
	r.start()
	relieve := r.starve(0)
	w.run(35)
	r.queue.drop() // so that the writer has to replay the log
	relieve()
	w.run(35)
	if w.trim() == 1 || *amended < 40 {
		t.Fatalf("the log was not trimmed, or only %d finals were amended", *amended)
	}
	for timeMs := int64(beginMs); timeMs < w.nowMs-13_000; timeMs += 1000 {
		cut, err := r.Cut(t.Context(), timeMs, region.FinalRevision)
		w.must(err)
		w.requireServed(cut)
	}
	r.requireWhole(3)

	if got := r.exportedSettlements(0, endOfTime); got != *amended {
		t.Errorf("the export has %d settlements, and %d finals were amended", got, *amended)
	}
}

func (r *testReplica) exportedSettlements(fromMs, toMs int64) int {
	var export strings.Builder
	lines := bufio.NewWriter(&export)
	r.world.must(errors.Join(r.writeLines(r.world.Context(), fromMs, toMs, true, lines), lines.Flush()))
	return strings.Count(export.String(), `"settlement"`)
}

// The backup ends at 60 s. Its last finals are amended just after that, by records which are then lost.
func TestARestoreKeepsFinalsThatWereSettledAfterItsEnd(t *testing.T) {
	const lastFinalMs = beginMs + stretchMs + closingFinalMs
	// An outage has finals cut in a later stretch than they were due in.
	for name, outageS := range map[string]int{"in calm": 0, "after an outage": 33} {
		t.Run(name, func(t *testing.T) {
			w, _ := settlingWorld(t)
			r, backup := w.replicas[0], t.TempDir()
			w.run(59 - outageS)
			w.nowMs += 1000 * int64(outageS)
			w.append(w.nowMs+500, tick)
			w.nowMs += 1000
			w.withdrawFromOpenFinals()
			w.run(0)
			_, err := Backup(t.Context(), []string{r.dir}, backup, func() {})
			w.must(err)
			w.restore(backup)
			w.append(w.nowMs+700, region.Record{Settlement: &region.Settlement{TimeMs: lastFinalMs + 1000}})
			w.run(0)

			for timeMs := int64(beginMs); timeMs <= lastFinalMs; timeMs += 1000 {
				cut, err := r.Cut(t.Context(), timeMs, Newest)
				w.must(err)
				w.requireServed(cut)
				if amends := cut.Fate.Settlement().Amends(); amends != (r.exportedSettlements(timeMs, timeMs) == 1) {
					t.Errorf("second %d was amended: %v, but not so by its export", (timeMs-beginMs)/1000, amends)
				}
			}
			r.requireWhole(2)
		})
	}
}

// withdrawFromOpenFinals settles them all now, each without a vessel if it shows any.
func (w *world) withdrawFromOpenFinals() {
	amended := 0
	for timeMs := int64(beginMs); timeMs < w.nowMs; timeMs += 1000 {
		if final := w.served[revisionOf{timeMs, region.FinalRevision}]; final != nil && !final.Settled() {
			withdrawn := []tracking.ID{final.Proposal().Vessels[0].ID}
			w.append(w.nowMs, region.Record{Settlement: &region.Settlement{TimeMs: timeMs, Withdrawn: withdrawn}})
			amended += len(final.Proposed().Tracks) - len(final.Tracks())
		}
	}
	if amended == 0 {
		w.Fatal("no final was amended")
	}
}

func TestHistoryGivesNoFinalThatIsYetToBeSettled(t *testing.T) {
	w, _ := settlingWorld(t)
	w.run(25)
	if cut, err := w.replicas[0].Cut(t.Context(), w.nowMs-12_000, region.FinalRevision); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v, %v", cut, err)
	}
}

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

	var export strings.Builder
	lines := bufio.NewWriter(&export)
	w.must(errors.Join(r.writeLines(t.Context(), 0, endOfTime, true, lines), lines.Flush()))
	if got := strings.Count(export.String(), `"settlement"`); got != *amended {
		t.Errorf("the export has %d settlements, and %d finals were amended", got, *amended)
	}
}

func TestHistoryGivesNoFinalThatIsYetToBeSettled(t *testing.T) {
	w, _ := settlingWorld(t)
	w.run(25)
	if cut, err := w.replicas[0].Cut(t.Context(), w.nowMs-12_000, region.FinalRevision); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v, %v", cut, err)
	}
}

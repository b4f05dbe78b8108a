package archive

import (
	"errors"
	"slices"
	"testing"

	"coastpic/internal/cluster/log"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// restartUnder logs new rules, and begins the witness and a lone replica anew as a node would.
func (w *world) restartUnder(layout *coast.Layout) {
	w.log.append(w.nowMs, region.Record{Rules: region.RestartPrefix + region.Rules(layout)})
	first, last, _ := w.log.Span("")
	warmed := func() *region.Region {
		state := region.New(layout, 0)
		w.must(w.log.Follow(w.Context(), "", first, func(entry log.Entry) error {
			record, err := region.DecodeRecord(entry.Data)
			if state.ClockMs() > 0 || entry.StampMs >= w.nowMs-region.WarmUpMs {
				state.Apply(entry.StampMs, record)
			}
			return err
		}))
		return state
	}
	w.witness, w.replicas[0].state, w.replicas[0].next = warmed(), warmed(), last+1
}

func TestHistoryGoesOnUnderNewRules(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(80)
	w.trim()
	r.stop()
	changed := testLayout.Coast
	changed.Sites = slices.Clone(changed.Sites)
	changed.Sites[0].MinSigmaM = 30
	w.layout = coast.NewLayout(changed)
	r.start()
	if r.next != 1 {
		t.Fatal("it resumed from a checkpoint of the old rules")
	}
	changeMs := w.nowMs
	w.restartUnder(w.layout)
	w.run(2)
	w.eventually("the records that the replica passed over have verdicts", func() bool {
		return r.unsealed.verdicts(r.next-1, 1) != nil
	})
	r.requireExport(0, endOfTime)
	w.run(60)
	w.trim()
	r.stop()
	r.start()
	w.run(5)
	r.requireExport(0, endOfTime)
	for _, timeMs := range []int64{changeMs - 5000, changeMs + 1000, changeMs + 30_000} {
		cut, err := r.Cut(t.Context(), timeMs, Newest)
		w.must(err)
		w.requireServed(cut)
	}
	if _, err := r.Cut(t.Context(), changeMs-20_000, Newest); !errors.Is(err, ErrNotKept) {
		t.Errorf("a picture of the old rules gives %v, and must not be recomputed under the new", err)
	}
}

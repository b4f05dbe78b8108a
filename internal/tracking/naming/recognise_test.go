package naming

import (
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/state"
)

// A site can make a heap of tracks go, and then keep another heap young for five minutes.
func TestTheWorkOfKnowingVesselsAgainIsBoundedInAHeap(t *testing.T) {
	const nowMs = 100_000
	var forgotten []state.Gone
	var returners []returner
	for k := range 1000 {
		forgotten = append(forgotten, state.Gone{Fix: state.Fix{TimeMs: nowMs - 20_000, Lat: 50}, Marks: []state.SiteLabel{{}}})
		returners = append(returners, returner{group: k, point: &gaussian.Point{Lat: 50}, fix: &state.Fix{TimeMs: nowMs, Lat: 50}})
	}
	now := &state.Moment{Second: state.Second{TimeMs: nowMs, Sites: []coast.Site{{Lat: 50}}}}
	if got := len(indexReturners(returners, forgotten).matches(forgotten, now)); got == 0 || got > 16*len(forgotten) {
		t.Errorf("%d vessels have %d matches", len(forgotten), got)
	}
	if got := indexReturners(returners, forgotten).matchesOf(&forgotten[0], 0, 5, now); len(got) != 5 {
		t.Errorf("five tries have found %d matches", len(got))
	}
}

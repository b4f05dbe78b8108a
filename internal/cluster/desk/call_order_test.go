package desk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
)

func sounding(listed []api.Alert) []api.Alert {
	return slices.DeleteFunc(listed, func(a api.Alert) bool { return a.Acknowledged != nil || a.EndedMs != 0 })
}

func saysCancelled(a api.Alert) bool { return strings.Contains(a.AtLatest().Reason, "is cancelled") }

func TestEachCallAfterACancellationSoundsOnceWhateverItsSitesClockSays(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r, h := rand.New(rand.NewPCG(seed, 2)), newHearing(t, 1+int(seed%2))
		h.launch([]float64{-0.3, 0.3}[r.IntN(2)], routesOfCalls[r.IntN(5)]...)
		h.run(8)
		var story []string
		behindMs := map[string]int64{}
		hear := func(site string, calls ...api.Call) {
			for i := range calls {
				calls[i].MMSI, calls[i].HeardMs = h.ships[0].MMSI, h.nowMs()-behindMs[site]-int64(len(calls)-i)
			}
			story = append(story, fmt.Sprint(site, calls))
			h.hear(site, 0, calls...)
			h.run(4)
		}
		call, cancel := api.Call{Kind: api.DSCCall, Text: "fire"}, api.Call{Kind: api.CancelCall}
		hear("west", call, cancel)
		h.acknowledgeAll(h.calls())
		for range 3 {
			site := routesOfCalls[r.IntN(2)][0]
			behindMs[site] = max(behindMs["west"], behindMs["east"]) + []int64{60_000, 3_600_000}[r.IntN(2)]
			hear(site, call)
			got := sounding(h.calls())
			if len(got) != 1 || saysCancelled(got[0]) {
				t.Fatalf("%s\nthe alerts are %+v", strings.Join(story, "\n"), h.calls())
			}
			h.acknowledgeAll(got)
			hear(site, call)
			hear(site, cancel)
			if got = h.calls(); len(got) != 1 || got[0].Acknowledged == nil || !saysCancelled(got[0]) {
				t.Fatalf("%s\nonce it is cancelled again, the alerts are %+v", strings.Join(story, "\n"), got)
			}
		}
	})
}

func TestWhatIsSurelyOlderLeavesACancellationStanding(t *testing.T) {
	for sectors := 1; sectors <= 2; sectors++ {
		h := newHearing(t, sectors)
		h.run(2)
		call := api.Call{Kind: api.BeaconCall, MMSI: 972000001, HeardMs: h.nowMs()}
		h.acknowledgeAll(h.hear("west", 0, call))
		h.run(5)
		h.hear("west", 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
		for _, call.HeardMs = range []int64{call.HeardMs + 300, h.nowMs() - 600_000} { // another site's copy, and a reckoned position
			h.hear("east", 0, call)
			h.run(3)
			if got := h.calls(); len(got) != 1 || got[0].Acknowledged == nil || !saysCancelled(got[0]) {
				t.Errorf("on %d sectors, the alerts are %q", sectors, gist(got))
			}
		}
	}
}

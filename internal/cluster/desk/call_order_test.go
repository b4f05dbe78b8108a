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

// soundsAnew checks that one emergency sounds, which says that its call stands. It then acknowledges all.
func (h *hearing) soundsAnew(story string) {
	h.Helper()
	listed := h.calls()
	got := sounding(slices.Clone(listed))
	if len(got) != 1 || got[0].Rank != api.Emergency || !strings.Contains(got[0].AtLatest().Reason, "the call stands: ask the caller") {
		h.Fatalf("%s\non %d sectors, the alerts are %q", story, len(h.sectors), gist(listed))
	}
	h.acknowledgeAll(listed)
}

func TestEachCancellationAndEachCallAfterItSoundsOnceWhateverItsSitesClockSays(t *testing.T) {
	t.Parallel()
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
			h.soundsAnew(strings.Join(story, "\n"))
		}
		call, cancel := api.Call{Kind: api.DSCCall, Text: "fire"}, api.Call{Kind: api.CancelCall}
		hear("west", call, cancel)
		for range 3 {
			site := routesOfCalls[r.IntN(2)][0]
			behindMs[site] = max(behindMs["west"], behindMs["east"]) + []int64{60_000, 3_600_000}[r.IntN(2)]
			hear(site, call)
			hear(site, call)
			hear(site, cancel)
		}
	})
}

func TestACancelledBeaconSoundsAgainOnceAMinuteWhateverItsDate(t *testing.T) {
	t.Parallel()
	for sectors := 1; sectors <= 2; sectors++ {
		h := newHearing(t, sectors)
		h.run(2)
		call := api.Call{Kind: api.BeaconCall, MMSI: 972000001, HeardMs: h.nowMs()}
		h.acknowledgeAll(h.hear("west", 0, call))
		h.run(5)
		h.hear("west", 0, api.Call{Kind: api.CancelCall, MMSI: call.MMSI})
		h.run(3)
		h.soundsAnew("the cancellation")
		for _, call.HeardMs = range []int64{call.HeardMs + 300, h.nowMs() - 600_000} { // another site's copy, and a reckoned position
			h.hear("east", 0, call)
			h.run(3)
			h.soundsAnew(fmt.Sprint("the beacon, dated ", call.HeardMs))
			call.HeardMs++
			h.hear("east", 0, call)
			h.run(60)
			if got := sounding(h.calls()); len(got) != 0 {
				t.Errorf("on %d sectors, a repeat within the minute gives %q", sectors, gist(got))
			}
		}
	}
}

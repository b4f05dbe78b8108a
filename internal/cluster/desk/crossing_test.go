package desk

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// laggard is a node with one sector that is behind, and gains a second each time that it is asked.
type laggard struct {
	*stageNode
	index    int
	behindMs int64
}

func (l *laggard) Watched(ctx context.Context, index int, sure bool) (*sector.Cut, error) {
	if index != l.index || l.behindMs == 0 {
		return l.stageNode.Watched(ctx, index, sure)
	}
	cut := l.cuts[index][l.nowMs()-l.behindMs]
	l.behindMs -= 1000
	return cut, nil
}

func TestAShipIsFoundAsItChangesHandsThoughOneSectorIsBehind(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 2)
	h.launch(-0.007, "west", "east")
	h.ships[0].Lat, h.ships[0].Ve = 50.5, 12
	h.run(28)
	line, slow := "GET /v1/tracks/"+h.trackIn(0, 0), &laggard{stageNode: h.stageNode}
	h.handler = routesOf(New(slow, func() *coast.Layout { return h.layout }))
	for range 50 {
		h.run(1)
		for slow.index = range 2 {
			for _, slow.behindMs = range []int64{0, 1000, 3000} {
				h.must(line, "")
			}
		}
		slow.behindMs, h.down = 1000, map[int]bool{slow.index: true}
		if status, _ := h.ask(line, ""); status != http.StatusOK && status != http.StatusServiceUnavailable {
			t.Errorf("in second %d, a sector that fails before it catches up brings %d", h.second, status)
		}
		h.down = nil
	}
	if len(h.cuts[1][h.nowMs()].LiveTracks()) != 1 {
		t.Error("the ship has not changed hands")
	}
	h.wantStatus(http.StatusNotFound, "GET /v1/tracks/NOBODY", "")
}

// eachNewcomer has a ship appear on the border, and gives the ids that each second's live pictures show.
func eachNewcomer(t *testing.T, check func(h *hearing, shown, ever []string)) {
	for _, lon := range []float64{-0.004, -0.0006, -0.0001, 0.0001} {
		t.Run(fmt.Sprint(lon), func(t *testing.T) {
			h, ever := newHearing(t, 2), []string{}
			h.run(20)
			h.launch(lon-8*20/71_400.0, "west", "east")
			h.ships[0].Lat, h.ships[0].Ve = 50.5, 8
			for range 40 {
				var shown []string
				h.run(1)
				for _, cuts := range h.cuts {
					for _, track := range cuts[h.nowMs()].Tiles[0].Tracks() {
						shown = append(shown, track.ID)
					}
				}
				ever = slices.Compact(slices.Sorted(slices.Values(append(ever, shown...))))
				check(h, shown, ever)
			}
		})
	}
}

func TestNoIDThatIsShownAtABorderIsUnknown(t *testing.T) {
	t.Parallel()
	eachNewcomer(t, func(h *hearing, shown, _ []string) {
		for _, id := range shown {
			h.must("GET /v1/tracks/"+id, "")
			if status, got := h.ask("POST /v1/tracks/"+id+"/split", `{"reports": []}`); status == http.StatusNotFound {
				h.Errorf("in second %d a write gets %q", h.second, got.Error)
			}
		}
	})
}

func TestNoIDThatWasLatelyShownAtABorderIsUnknown(t *testing.T) {
	t.Parallel()
	eachNewcomer(t, func(h *hearing, _, ever []string) {
		for _, id := range ever {
			if status, _ := h.ask("GET /v1/tracks/"+id, ""); status != http.StatusOK {
				h.Errorf("in second %d, %s gets %d", h.second, id, status)
			}
		}
	})
}

func TestAnIDThatWasShownAtABorderIsKnownAtThatTime(t *testing.T) {
	t.Parallel()
	shownAt := map[int64][]string{}
	eachNewcomer(t, func(h *hearing, shown, _ []string) {
		shownAt[h.nowMs()] = shown
		for _, atMs := range []int64{h.nowMs(), h.nowMs() - 15_000} {
			for _, id := range shownAt[atMs] {
				h.must(fmt.Sprintf("GET /v1/tracks/%s?at_ms=%d", id, atMs), "")
			}
		}
	})
}

func TestANoteOnAnIDThatWasLatelyShownAtABorderReachesItsVessel(t *testing.T) {
	t.Parallel()
	eachNewcomer(t, func(h *hearing, shown, ever []string) {
		for i := 0; h.second == 55 && i < len(ever); i++ {
			h.must("PUT /v1/tracks/"+ever[i]+"/note", fmt.Sprintf(`{"text": %q}`, ever[i]))
			for _, id := range ever {
				if got := h.must("GET /v1/tracks/"+id+"/note", ""); got.Text != ever[i] {
					h.Errorf("the ship is shown as %v, and after a note on %s, %s has %q", shown, ever[i], id, got.Text)
				}
			}
		}
	})
}

func TestACallJustBeforeADivisionIsListedAsWithoutOne(t *testing.T) {
	t.Parallel()
	call, cancel := api.Call{Kind: api.DSCCall, Text: "fire"}, api.Call{Kind: api.CancelCall}
	for _, calls := range [][]api.Call{{call}, {call, cancel}, {call, cancel, call}, {call, call}} {
		for _, lon := range []float64{-0.3, 0.3} {
			for _, site := range []string{"west", "east"} {
				t.Run(fmt.Sprint(len(calls), " ", lon, " ", site), func(t *testing.T) {
					if got, want := listAfterCalls(t, calls, lon, site, true), listAfterCalls(t, calls, lon, site, false); !slices.Equal(got, want) {
						t.Errorf("the alerts are\n%q, and without a division\n%q", got, want)
					}
				})
			}
		}
	}
}

// listAfterCalls has a site hear a ship's calls, the last in the second before a division may come.
func listAfterCalls(t *testing.T, calls []api.Call, lon float64, site string, divides bool) []string {
	h := newHearing(t, 1)
	h.launch(lon, map[bool]string{true: "west", false: "east"}[lon < 0])
	if h.run(10); divides {
		h.sectors[0].Apply(h.nowMs()+600, sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	}
	for i, call := range calls {
		h.run(29 - 5*(len(calls)-1-i) - h.second)
		call.MMSI = h.ships[0].MMSI
		h.hearUnmailed(site, call)
	}
	if h.run(20); divides && len(h.sectors) != 2 {
		t.Fatal("the sector has not divided")
	}
	return gist(h.calls())
}

func TestAnUndoneMergeGivesNoBoatTheOthersNoteWhileItsSectorIsDown(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, second int) []api.Report {
		boats := shipsAtBothSites(2)(site, second)
		boats[0].MMSI, boats[1].MMSI = 0, 0
		return boats
	})
	n.posted, n.mailed = map[int]int64{}, true
	n.run(20)
	ids := []string{n.trackIn(0, 0), n.trackIn(0, 1)}
	for _, id := range ids {
		n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
	}
	merge := n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
	n.run(23)
	n.must("POST /v1/acts/"+merge.ID+"/undo", "")
	n.run(40)
	n.down = map[int]bool{0: true}
	for _, id := range ids {
		if status, got := n.ask("GET /v1/tracks/"+id+"/note", ""); status != http.StatusServiceUnavailable && got.Text != id {
			t.Errorf("%s gets %d %q", id, status, got.Text)
		}
	}
}

package desk

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

var callSeeds = flag.Uint64("call-seeds", 12, "how many stories of random calls to try")

// hearing is a coast whose ships are each heard by some of its two sites. If it has two sectors, their letters are carried.
type hearing struct {
	*stageNode
	ships   []api.Report
	hearers [][]string
}

func newHearing(t *testing.T, sectors int) *hearing {
	h := &hearing{}
	h.stageNode = newStageNode(t, 2/sectors, func(site string, _ int) (reports []api.Report) {
		for k := range h.ships {
			if slices.Contains(h.hearers[k], site) {
				reports = append(reports, h.ship(k))
			}
		}
		return reports
	})
	h.posted, h.mailed = map[int]int64{}, true
	return h
}

func (h *hearing) launch(lon float64, hearers ...string) {
	k := len(h.ships)
	h.ships, h.hearers = append(h.ships, stillShip(fmt.Sprint(k), uint32(235_000_001+k), 50.2+0.02*float64(k%30), lon)), append(h.hearers, hearers)
	h.ships[k].Status = api.Some[uint8](0)
}

// ship returns one as it is now.
func (h *hearing) ship(k int) api.Report {
	ship := h.ships[k]
	ship.Lat += ship.Vn * float64(h.second) / 111_200
	ship.Lon += ship.Ve * float64(h.second) / 71_400
	return ship
}

func (h *hearing) calls() []api.Alert { return h.must("GET /v1/alerts?kind=distress", "").Alerts }

// acknowledgeAll does so in one act, as a console does.
func (h *hearing) acknowledgeAll(listed []api.Alert) {
	var ids []string
	for _, a := range listed {
		if a.Acknowledged == nil {
			ids = append(ids, a.ID)
		}
	}
	for some := range slices.Chunk(ids, 200) {
		body, _ := json.Marshal(map[string][]string{"also": some[1:]})
		h.key = fmt.Sprint(some[0], h.second)
		h.must("POST /v1/alerts/"+some[0]+"/acknowledge", string(body))
	}
}

// hearUnmailed is hear, if the letter is lost.
func (h *hearing) hearUnmailed(site string, call api.Call) {
	home := min(slices.Index([]string{"west", "east"}, site), len(h.sectors)-1)
	h.sectors[home].Apply(h.nowMs()+600, sector.Record{Scan: &api.Scan{Site: site, TimeMs: h.nowMs(), Calls: []api.Call{call}}})
	for _, letter := range h.sectors[home].Letters() {
		h.posted[home] = letter.Number
	}
	h.run(1)
}

// gist is what an operator takes from a list.
func gist(listed []api.Alert) (lines []string) {
	for _, a := range listed {
		latest := a.AtLatest()
		if a.EndedMs != 0 {
			lines = append(lines, fmt.Sprintf("%d: ended, of rank %d, by %s %q", a.Caller.MMSI, a.Rank, a.Caller.Kind, a.Caller.Text))
			continue
		}
		lines = append(lines, fmt.Sprintf("%d: open, of rank %d, acknowledged %v, on %d tracks, with %v", a.Caller.MMSI, a.Rank, a.Acknowledged != nil, len(latest.Tracks), latest.Calls))
	}
	slices.Sort(lines)
	return lines
}

var routesOfCalls = [][]string{{"west"}, {"east"}, {"west", "east"}, {"east", "west"}, nil}

func randomCall(r *rand.Rand, ship api.Report, nowMs int64) api.Call {
	call := api.Call{Kind: []string{api.DSCCall, api.DSCCall, api.TextCall, api.CancelCall}[r.IntN(4)], MMSI: ship.MMSI, HeardMs: nowMs}
	if call.Kind != api.CancelCall {
		call.Text = []string{"fire", "sinking"}[r.IntN(2)]
	}
	if r.IntN(3) > 0 {
		call.Lat, call.Lon = api.Some(ship.Lat), api.Some(ship.Lon)
	}
	return call
}

func forEachSeed(t *testing.T, try func(*testing.T, uint64)) {
	for seed := range *callSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			try(t, seed)
		})
	}
}

func TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, seed uint64) {
		tellBoth(t, seed, false, listAlike)
	})
}

// Each sector raises its own alert anew for a cancellation, and a list cannot always tell that two of those are one.
// The lists of a caller that has never cancelled must be alike.
func TestTwoSectorsHideNoneOfTheRandomCallsAndCancellationsThatOneLists(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, seed uint64) {
		cancelled := map[uint32]bool{}
		ofTheRest := func(listed []api.Alert) []api.Alert {
			return slices.DeleteFunc(slices.Clone(listed), func(a api.Alert) bool { return cancelled[a.Caller.MMSI] })
		}
		tellBoth(t, seed, true, func(one, two []api.Alert) bool {
			for _, a := range one {
				if slices.ContainsFunc(a.AtLatest().Calls, func(c api.HeardCall) bool { return c.Kind == api.CancelCall }) {
					cancelled[a.Caller.MMSI] = true
				}
			}
			return hidesNone(one, two) && addsOneAtMost(one, two) && listAlike(ofTheRest(one), ofTheRest(two))
		})
	})
}

func TestTwoSectorsHideNoneOfTheCallsThatCarryOutOfEarshot(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{47, 50, 56, 61, 69, 74} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			tellBoth(t, seed, true, hidesNone)
		})
	}
}

func listAlike(one, two []api.Alert) bool { return slices.Equal(gist(one), gist(two)) }

// addsOneAtMost reports whether two sectors have at most one more open alert for each caller than one sector has.
func addsOneAtMost(one, two []api.Alert) bool {
	open := func(listed []api.Alert, mmsi uint32) int {
		return len(slices.DeleteFunc(slices.Clone(listed), func(a api.Alert) bool { return a.EndedMs != 0 || a.Caller.MMSI != mmsi }))
	}
	return !slices.ContainsFunc(two, func(a api.Alert) bool { return open(two, a.Caller.MMSI) > open(one, a.Caller.MMSI)+1 })
}

// hidesNone reports whether two sectors list all that one does. For each of its alerts they have one of that caller that is as grave,
// and that is open, unacknowledged and on a track if the first is. Their open alerts have all the messages that its own have.
func hidesNone(one, two []api.Alert) bool {
	for _, a := range one {
		others := slices.DeleteFunc(slices.Clone(two), func(b api.Alert) bool { return b.Caller.MMSI != a.Caller.MMSI || a.EndedMs == 0 && b.EndedMs != 0 })
		isAsGood := func(b api.Alert) bool {
			return b.Rank <= a.Rank && (b.Acknowledged == nil || a.Acknowledged != nil) && (a.EndedMs != 0 || len(b.AtLatest().Tracks) >= len(a.AtLatest().Tracks))
		}
		isHidden := func(call api.HeardCall) bool {
			says := func(c api.HeardCall) bool { return c.Kind == call.Kind && c.Text == call.Text }
			return !slices.ContainsFunc(others, func(b api.Alert) bool { return slices.ContainsFunc(b.AtLatest().Calls, says) })
		}
		if !slices.ContainsFunc(others, isAsGood) || a.EndedMs == 0 && slices.ContainsFunc(a.AtLatest().Calls, isHidden) {
			return false
		}
	}
	return len(two) >= len(one)
}

// tellBoth tells one random story to one sector and to two, and compares their lists after each event.
func tellBoth(t *testing.T, seed uint64, withCancellations bool, agree func(one, two []api.Alert) bool) {
	r, both := rand.New(rand.NewPCG(seed, 0)), []*hearing{newHearing(t, 1), newHearing(t, 2)}
	var story []string
	do := func(what string, seconds int, step func(*hearing)) {
		story = append(story, fmt.Sprint(both[0].second, " s: ", what))
		for _, h := range both {
			until := h.second + seconds
			step(h)
			h.run(until - h.second)
		}
		if one, two := both[0].calls(), both[1].calls(); !agree(one, two) {
			t.Fatalf("%s\none sector lists\n%s\nand two\n%s", strings.Join(story, "\n"), strings.Join(gist(one), "\n"), strings.Join(gist(two), "\n"))
		}
	}
	for k := range 3 {
		lon, hearers, speedMps := []float64{-0.3, -0.004, 0.004, 0.3}[r.IntN(4)], routesOfCalls[r.IntN(5)], 2.5*float64(r.IntN(2))
		do(fmt.Sprint("a ship at ", lon, " and ", speedMps, " m/s is heard by ", hearers), 8, func(h *hearing) {
			h.launch(lon, hearers...)
			h.ships[k].Vn = speedMps
		})
	}
	for range 60 {
		k := r.IntN(3)
		switch choice := r.IntN(20); {
		case choice < 10:
			call, sites, laterMs := randomCall(r, both[0].ship(k), both[0].nowMs()), routesOfCalls[r.IntN(4)], r.Int64N(2)
			if call.Kind == api.CancelCall && !withCancellations {
				continue
			}
			do(fmt.Sprint(sites, " hear ", call), 6, func(h *hearing) {
				for i, site := range sites {
					heard := call
					heard.HeardMs += int64(i) * laterMs
					h.hear(site, 0, heard)
				}
			})
		case choice < 14:
			status := []uint8{0, 2, 6, 14}[r.IntN(4)]
			do(fmt.Sprint("ship ", k+1, " has the status ", status), 6, func(h *hearing) { h.ships[k].Status = api.Some(status) })
		case choice < 19:
			do("all are acknowledged", 6, func(h *hearing) { h.acknowledgeAll(h.calls()) })
		default:
			do("time passes", []int{90, 700}[r.IntN(2)], func(*hearing) {})
		}
	}
}

func TestWhateverMailIsLostEachCallIsListedUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r, h := rand.New(rand.NewPCG(seed, 1)), newHearing(t, 2)
		h.launch([]float64{-0.3, 0.3}[r.IntN(2)], routesOfCalls[r.IntN(5)]...)
		h.run(8)
		var story []string
		seen := map[[2]string]bool{} // by kind and words: whether an acknowledgement has followed it
		for range 20 {
			call, site := randomCall(r, h.ships[0], h.nowMs()), routesOfCalls[r.IntN(2)][0]
			words, choice := [2]string{call.Kind, call.Text}, r.IntN(3)
			story = append(story, []string{fmt.Sprint(site, call), fmt.Sprint(site, call, " unmailed"), "all are acknowledged"}[choice])
			switch choice {
			case 0:
				h.hear(site, 0, call)
			case 1:
				h.hearUnmailed(site, call)
			default:
				h.acknowledgeAll(h.calls())
				for said := range seen {
					seen[said] = true
				}
			}
			if _, known := seen[words]; choice < 2 && !known && call.Kind != api.CancelCall {
				seen[words] = false
			}
			h.run(3)
			for said, acknowledged := range seen {
				if !acknowledged && !slices.ContainsFunc(h.calls(), func(a api.Alert) bool {
					return a.Acknowledged == nil && slices.ContainsFunc(a.AtLatest().Calls, func(c api.HeardCall) bool { return said == [2]string{c.Kind, c.Text} })
				}) {
					t.Fatalf("%s\n%v is hidden in\n%s", strings.Join(story, "\n"), said, strings.Join(gist(h.calls()), "\n"))
				}
			}
		}
	})
}

func TestACallAfterACancellationIsNewsWhicheverLettersAreLost(t *testing.T) {
	t.Parallel()
	for lost := range 4 {
		h, mayday := newHearing(t, 2), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "fire"}
		h.launch(0.3, "east")
		h.run(8)
		h.hear("west", 0, mayday)
		h.acknowledgeAll(h.hear("east", 0, mayday))
		for i, call := range []api.Call{{Kind: api.CancelCall, MMSI: mayday.MMSI}, mayday} {
			if lost>>i&1 == 1 {
				h.hearUnmailed("east", call)
			} else {
				h.hear("east", 0, call)
			}
			h.run(3)
		}
		if got := h.calls(); !slices.ContainsFunc(got, func(a api.Alert) bool { return a.Acknowledged == nil && a.EndedMs == 0 }) {
			t.Errorf("with the letters %02b lost, the alerts are %q", lost, gist(got))
		}
	}
}

func TestACallAfterACancellationThatOnlyAnotherSectorHeardIsNews(t *testing.T) {
	t.Parallel()
	h, mayday := newHearing(t, 2), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "fire"}
	h.launch(0.3, "east")
	h.run(8)
	h.hear("west", 0, mayday)
	h.acknowledgeAll(h.hear("east", 0, mayday))
	h.hearUnmailed("west", api.Call{Kind: api.CancelCall, MMSI: mayday.MMSI})
	h.hearUnmailed("east", mayday)
	h.run(3)
	if got := h.calls(); !slices.ContainsFunc(got, func(a api.Alert) bool { return a.Acknowledged == nil && a.EndedMs == 0 }) {
		t.Errorf("the alerts are %q", gist(got))
	}
}

func TestCopiesOfClearedCallsNeitherComeBackNorFillTheList(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		h := newHearing(t, 2)
		h.run(2)
		h.hear("west", 0, api.Call{Kind: api.CancelCall, MMSI: 236000000}) // a caution, which every emergency comes before
		everyShip := func(status uint8, hearers ...string) {
			for k := range h.ships {
				h.ships[k].Status, h.hearers[k] = api.Some(status), hearers
			}
			h.run(3)
		}
		for k := range 300 {
			h.launch(0.2 + 0.03*float64(k/30))
		}
		if everyShip(6, "east"); !late {
			everyShip(6, "east", "west")
		}
		h.acknowledgeAll(h.calls()[:300])
		everyShip(6, "east", "west")
		everyShip(0, "east", "west")
		h.run(70)
		for _, limit := range []int{0, 5, 200} {
			if got := h.must(fmt.Sprint("GET /v1/alerts?kind=distress&limit=", limit), ""); len(got.Alerts) != 1 || got.Total != 1 || got.Kinds[api.AlertDistress] != 1 {
				t.Errorf("copied late: %v. With the limit %d, %d are listed, of %d and %v", late, limit, len(got.Alerts), got.Total, got.Kinds)
			}
		}
		if h.down = map[int]bool{1: true}; !late && len(h.calls()) != 1 {
			t.Errorf("the western sector alone lists %d", len(h.calls()))
		}
	}
}

func TestAcknowledgingTheOnlyCopyInSightCoversNoOtherCall(t *testing.T) {
	t.Parallel()
	h, fire := newHearing(t, 2), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "fire", Lat: api.Some(50.5), Lon: api.Some(0.3)}
	sinking := fire
	sinking.Text, h.mailed = "sinking", false // a notice would tell of the calls too
	h.run(2)
	h.hearUnmailed("east", fire)
	h.hearUnmailed("east", sinking)
	h.hearUnmailed("west", fire)
	h.down = map[int]bool{1: true}
	inSight := h.calls()
	h.down = nil
	h.acknowledgeAll(inSight)
	waits := func(a api.Alert) bool { return a.Acknowledged == nil && len(a.AtLatest().Calls) == 2 }
	if got := h.calls(); !slices.ContainsFunc(got, waits) {
		t.Errorf("the alerts are %q", gist(got))
	}
}

func TestAGroundingUnderWayHasOneTrueAlert(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lon          float64
		hearers      []string
		calledBefore bool
	}{{-0.3, []string{"east"}, false}, {-0.3, []string{"east"}, true}, {0.3, []string{"west", "east"}, true}} {
		h, call := newHearing(t, 2), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "adrift"}
		h.launch(c.lon, c.hearers...)
		h.ships[0].Vn = 3
		if h.run(10); c.calledBefore {
			h.hear("west", 0, call)
			h.acknowledgeAll(h.hear("east", 0, call))
		}
		h.ships[0].Status = api.Some[uint8](6)
		h.run(5)
		if got := h.calls(); len(got) != 1 || got[0].Acknowledged != nil || !strings.HasSuffix(got[0].AtLatest().Reason, "broadcasts that it is aground.") {
			t.Errorf("the alerts are %+v", got)
		}
	}
}

// copiedLate has an acknowledged call from a ship under way, of which the western sector has raised a copy since.
func copiedLate(t *testing.T) *hearing {
	h := newHearing(t, 2)
	h.launch(0.3, "east")
	h.ships[0].Vn, h.ships[0].Status = 5, api.Some[uint8](14)
	h.run(70)
	h.acknowledgeAll(h.calls())
	h.hearers[0] = []string{"east", "west"}
	h.run(5)
	h.hearers[0] = []string{"east"}
	return h
}

func TestALateCopyDoesNotComeBackAsItsShipSailsOn(t *testing.T) {
	t.Parallel()
	h := copiedLate(t)
	h.run(400)
	if got := h.calls(); len(got) != 1 || got[0].Acknowledged == nil {
		t.Errorf("the alerts are %q", gist(got))
	}
}

func TestALateCopyStaysAcknowledgedWhileTheOtherSectorIsDown(t *testing.T) {
	t.Parallel()
	h := copiedLate(t)
	h.run(30)
	h.down = map[int]bool{1: true}
	if got := h.calls(); len(got) != 1 || got[0].Acknowledged == nil {
		t.Errorf("the alerts are %q", gist(got))
	}
}

func TestAnAcknowledgementByMailCoversNoNewCallAndCanBeUndone(t *testing.T) {
	t.Parallel()
	for _, undone := range []bool{false, true} {
		h := copiedLate(t)
		if h.run(30); undone {
			h.key = ""
			h.must("POST /v1/acts/"+url.PathEscape(h.calls()[0].Acknowledged.Act)+"/undo", "")
		} else {
			h.hearUnmailed("west", api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "sinking"})
		}
		h.run(12)
		h.down = map[int]bool{1: true}
		if got := h.calls(); !slices.ContainsFunc(got, func(a api.Alert) bool { return a.Acknowledged == nil && a.EndedMs == 0 }) {
			t.Errorf("undone: %v. The alerts are %q", undone, gist(got))
		}
	}
}

func TestACallAfterACancellationIsNewsThoughTheCancellationComesLast(t *testing.T) {
	t.Parallel()
	for sectors := 1; sectors <= 2; sectors++ {
		h, mayday := newHearing(t, sectors), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "fire"}
		h.run(2)
		h.acknowledgeAll(h.hear("west", 0, mayday))
		cancel := api.Call{Kind: api.CancelCall, MMSI: mayday.MMSI, HeardMs: h.nowMs()}
		h.run(5)
		h.hear("east", 0, mayday)
		for repeats, site := range []string{"west", "east"} {
			h.hear(site, 0, cancel)
			h.run(2)
			got := h.calls()
			if len(got) != 1 || (got[0].Acknowledged == nil) != (repeats == 0) || len(got[0].AtLatest().Calls) != 2 {
				t.Errorf("on %d sectors, once %s has sent it, the alerts are %q", sectors, site, gist(got))
			}
			h.acknowledgeAll(got)
		}
	}
}

func TestAnAcknowledgementThatFailsHalfWayIsOnTheAlertThatItNames(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 2)
	h.launch(0.3, "west", "east")
	h.ships[0].Status = api.Some[uint8](14)
	h.run(8)
	for named := range h.sectors {
		own := func() api.Alert {
			memory, _ := h.cuts[named][h.nowMs()].Watch()
			return memory.LatestAlerts()[0]
		}
		h.refusing = 2 - named
		if h.wantStatus(http.StatusServiceUnavailable, "POST /v1/alerts/"+own().ID+"/acknowledge", ""); own().Acknowledged == nil {
			t.Errorf("sector %d works, and its alert is not acknowledged", named)
		}
	}
}

func TestACallKeepsItsListedIDWhenASecondSectorAnswers(t *testing.T) {
	t.Parallel()
	known.Bug(t, "W-49")
	h := newHearing(t, 2)
	h.launch(0.3, "west", "east")
	h.ships[0].Status = api.Some[uint8](14)
	h.run(8)
	for silent := range h.sectors {
		h.down = map[int]bool{silent: true}
		before := h.calls()
		h.down = nil
		if after := h.calls(); len(before) != 1 || len(after) != 1 {
			t.Errorf("the alerts were %q, and are %q", gist(before), gist(after))
		} else if before[0].ID != after[0].ID {
			t.Errorf("the call was listed as %s, and now as %s", before[0].ID, after[0].ID)
		}
	}
}

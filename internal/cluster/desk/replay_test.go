package desk

import (
	"fmt"
	"reflect"
	"testing"

	"coastpic/api"
)

func TestAReplayListsCallsAsConsolesHadThem(t *testing.T) {
	t.Parallel()
	for sectors := 1; sectors <= 2; sectors++ {
		h, call := newHearing(t, sectors), api.Call{Kind: api.DSCCall, MMSI: 235000001, Text: "fire"}
		located, had := call, map[int64][]api.Alert{}
		located.Lat, located.Lon = api.Some(50.3), api.Some(-0.2)
		h.run(2)
		for _, next := range []api.Call{call, located, {Kind: api.CancelCall, MMSI: call.MMSI}, call} {
			h.hear("west", 0, next)
			h.run(3)
			had[h.nowMs()] = h.calls()
		}
		h.run(20)
		for atMs, want := range had {
			if got := h.must(fmt.Sprint("GET /v1/alerts?at_ms=", atMs+400), "").Alerts; !reflect.DeepEqual(got, want) {
				t.Errorf("consoles had %q, and the replay has %q", gist(want), gist(got))
			}
		}
	}
}

func TestAReplayListsAlertsThatTheBookHasDroppedSince(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 1)
	h.run(2)
	everyoneSays := func(text string) int { // which ends each one's last alert
		calls := make([]api.Call, api.MaxCalls)
		for k := range calls {
			calls[k] = api.Call{Kind: api.TextCall, MMSI: uint32(235_000_000 + k), Text: text}
		}
		return len(h.hear("west", 0, calls...))
	}
	had := 0
	for round := range 9 {
		had = everyoneSays(fmt.Sprint(round))
	}
	atMs := h.nowMs()
	everyoneSays("last")
	if got := h.must(fmt.Sprint("GET /v1/alerts?at_ms=", atMs), ""); len(got.Alerts) != had || got.Dropped != 0 {
		t.Errorf("consoles had %d alerts. The replay has %d, and %d dropped", had, len(got.Alerts), got.Dropped)
	}
}

func TestAReplayKnowsAVesselThatWasLostThen(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 1)
	h.launch(-0.5, "west")
	h.run(20)
	h.hearers[0] = nil
	h.run(450)
	atMs, lost := h.nowMs(), h.must("GET /v1/lost", "").Vessels
	h.hearers[0] = []string{"west"}
	if h.run(10); len(lost) != 1 || len(h.must("GET /v1/lost", "").Vessels) != 0 {
		t.Fatalf("the ship was not lost and found: %+v", lost)
	}
	if got := h.must(fmt.Sprint("GET /v1/lost?at_ms=", atMs), "").Vessels; !reflect.DeepEqual(got, lost) {
		t.Errorf("the replay lists %+v as lost", got)
	}
	if got := h.must(fmt.Sprint("GET /v1/tracks/", lost[0].ID, "?at_ms=", atMs), ""); got.Lost == nil {
		t.Errorf("the replay says %+v of the ship", got)
	}
	h.forgetRoundAt(atMs)
	if got := h.must(fmt.Sprint("GET /v1/tracks/", lost[0].ID, "?at_ms=", atMs), ""); got.CompleteFromMs <= atMs {
		t.Errorf("without that second, the replay does not say that it cannot tell: %+v", got)
	}
}

func TestAReplayOfASecondThatCannotBeRecomputedHasOnlyTheLossesOfThatTime(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 1)
	h.launch(-0.5, "west")
	h.run(20)
	shownMs, id := h.nowMs(), h.trackIn(0, 0)
	h.hearers[0] = nil
	for len(h.must("GET /v1/lost", "").Vessels) == 0 {
		h.run(1)
	}
	lastShownMs := h.nowMs() - 1000
	h.run(30)
	lostMs := h.nowMs()
	h.run(30)
	h.hearers[0] = []string{"west"}
	h.run(20)
	for atMs, want := range map[int64]int{shownMs: 0, lastShownMs: 0, lostMs: 1} {
		h.forgetRoundAt(atMs)
		listed, track := h.must(fmt.Sprint("GET /v1/lost?at_ms=", atMs), "").Vessels, h.must(fmt.Sprint("GET /v1/tracks/", id, "?at_ms=", atMs), "")
		if len(listed) != want || (track.Lost != nil) != (want == 1) {
			t.Errorf("at %d, the lost are %+v, and the ship's loss is %+v", atMs, listed, track.Lost)
		}
	}
}

// After an upgrade or an outage, history has only the checkpoints.
func TestAReplayOfASecondThatCannotBeRecomputedHasEveryAlertAsItWasRaised(t *testing.T) {
	t.Parallel()
	for _, laterRounds := range []int{0, 14} { // in which the book drops it
		h, call := newHearing(t, 1), api.Call{Kind: api.DSCCall, MMSI: 236000001, Text: "fire"}
		h.run(2)
		h.hear("west", 0, call)
		h.run(3)
		atMs := h.nowMs()
		call.Lat, call.Lon = api.Some(50.3), api.Some(-0.2)
		h.hear("west", 0, call)
		h.run(40)
		for round := range laterRounds {
			calls := make([]api.Call, api.MaxCalls)
			for k := range calls {
				calls[k] = api.Call{Kind: api.TextCall, MMSI: uint32(235_000_000 + k), Text: fmt.Sprint(round)}
			}
			h.hear("west", 0, calls...)
		}
		h.forgetRoundAt(atMs)
		if got := h.must(fmt.Sprint("GET /v1/alerts?at_ms=", atMs), ""); len(got.Alerts) != 1 || got.Alerts[0].Latest != nil || !got.AsRaised {
			t.Errorf("after %d rounds of other calls, the replay is %+v", laterRounds, got)
		}
	}
}

func TestAReplayOfAnAreaListsAnAlertThatHadSailedIntoIt(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 1)
	h.run(2)
	h.must("PUT /v1/zones/range", `{"polygon": [[-0.6, 50.1], [-0.4, 50.1], [-0.4, 50.3], [-0.6, 50.3]]}`)
	h.launch(-0.5, "west")
	h.ships[0].Vn = 10
	h.run(100)
	area, atMs := fmt.Sprintf("GET /v1/alerts?bbox=-0.51,%f,-0.49,50.3", h.ship(0).Lat-0.004), h.nowMs()
	had := h.must(area, "").Alerts
	h.run(10)
	if got := h.must(fmt.Sprint(area, "&at_ms=", atMs), "").Alerts; len(had) != 1 || !reflect.DeepEqual(got, had) {
		t.Errorf("consoles had %+v, and the replay has %+v", had, got)
	}
	h.forgetRoundAt(atMs)
	if got := h.must(fmt.Sprint(area, "&at_ms=", atMs), ""); len(got.Alerts) != 1 || !got.AsRaised {
		t.Errorf("without that second, the replay is %+v", got)
	}
}

// forgetRoundAt leaves history unable to recompute a second.
func (n *stageNode) forgetRoundAt(atMs int64) {
	for timeMs := atMs; timeMs < atMs+5000; timeMs += 1000 {
		delete(n.cuts[0], timeMs)
	}
}

package desk

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
)

func TestARepeatedAcknowledgementGetsTheSameAlertOnceItsCopyIsListed(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 2)
	h.mailed = false
	h.launch(0.3, "west", "east")
	h.ships[0].Status = api.Some[uint8](14)
	h.run(8)
	var ids []string
	for silent := range h.sectors {
		h.down = map[int]bool{silent: true}
		h.key = h.calls()[0].ID
		ids = append(ids, h.must("POST /v1/alerts/"+h.key+"/acknowledge", "").ID)
	}
	h.down = nil
	for _, h.key = range ids {
		if again := h.must("POST /v1/alerts/"+h.key+"/acknowledge", ""); again.ID != h.key {
			t.Errorf("it was answered with %s, and its repeat with %s", h.key, again.ID)
		}
	}
}

func TestBothOfACallersCallsAreOpenWhileEachSectorHasOnlyOne(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 2)
	h.launch(0.3, "west", "east")
	h.run(8)
	call := api.Call{Kind: api.TextCall, MMSI: h.ships[0].MMSI, Text: "MAYDAY", HeardMs: h.nowMs()}
	h.hearUnmailed("west", call)
	h.run(10)
	h.hearUnmailed("west", api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: h.nowMs()})
	h.run(10)
	h.soundsAnew("the first call, and its cancellation")
	call.Kind, call.Text, call.HeardMs = api.DSCCall, "MAYDAY, on fire", h.nowMs()
	h.hearUnmailed("east", call)
	listed := h.calls()
	for _, text := range []string{"MAYDAY", call.Text} {
		shows := func(a api.Alert) bool {
			return a.EndedMs == 0 && slices.ContainsFunc(a.AtLatest().Calls, func(c api.HeardCall) bool { return c.Text == text })
		}
		if !slices.ContainsFunc(listed, shows) {
			t.Errorf("no open alert has %q: %q", text, gist(listed))
		}
	}
	if got := sounding(slices.Clone(listed)); len(listed) > 2 || len(got) != 1 || got[0].Caller.Text != call.Text {
		t.Errorf("the alerts are %q", gist(listed))
	}
}

// The boats have crossed to the east. The west hears of each undo late, and moves its copy of a note to and fro.
func TestAReplayOfNotesOutlastsLaterMergesThatAreUndoneWhileMailIsStopped(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(_ string, second int) (boats []api.Report) {
		for k := range 2 {
			eastM := min(12*second-500, 600)
			boat := stillShip(fmt.Sprint(k), uint32(235_000_001*(1-k)), 50.5+0.002*float64(k), float64(eastM+100*k)/70_900)
			if eastM < 600 {
				boat.Ve = 12
			}
			boats = append(boats, boat)
		}
		return boats
	})
	n.posted, n.mailed = map[int]int64{}, true
	n.run(20)
	ids := []string{n.trackIn(0, 0), n.trackIn(0, 1)}
	for _, id := range ids {
		n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
	}
	merging := fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1])
	n.down = map[int]bool{1: true}
	merge := n.must("POST /v1/tracks/merge", merging)
	n.run(2)
	replay, had := fmt.Sprint("GET /v1/notes?at_ms=", n.nowMs()), n.must("GET /v1/notes", "").Notes
	n.down = nil
	n.run(35)
	for undos := 1; undos <= 4; undos++ {
		n.run(15)
		n.posted, n.mailed = nil, false
		n.run(5)
		n.refusing = 1
		n.ask("POST /v1/acts/"+merge.ID+"/undo", "")
		n.run(20)
		n.posted, n.mailed, n.refusing = map[int]int64{}, true, 0
		n.run(25)
		if got := n.must(replay, "").Notes; !reflect.DeepEqual(got, had) {
			t.Fatalf("consoles had %+v, and after %d undos the replay has %+v", had, undos, got)
		}
		merge = n.must("POST /v1/tracks/merge", merging)
		n.run(2)
	}
}

package desk

import (
	"fmt"
	"net/http"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
)

func TestAnIDThatWasLatelyShownAtABorderLeadsToItsLostVessel(t *testing.T) {
	t.Parallel()
	for _, lon := range []float64{-0.004, -0.0006, -0.0001, 0.0001} {
		h, shownAt := newHearing(t, 2), map[string]int{}
		h.run(20)
		h.launch(lon-8*20/71_400.0, "west", "east")
		h.ships[0].Lat, h.ships[0].Ve = 50.5, 8
		for second := range 120 {
			if h.run(1); second == 10 {
				h.hearers[0] = nil
			}
			for _, cuts := range h.cuts {
				for _, track := range cuts[h.nowMs()].Tiles[0].Tracks() {
					shownAt[track.ID] = second
				}
			}
			for id, last := range shownAt {
				if status, _ := h.ask("GET /v1/tracks/"+id, ""); status != http.StatusOK && second-last < 55 {
					t.Fatalf("from %v, %s gets %d in second %d. The ids were last shown in %v", lon, id, status, second, shownAt)
				}
			}
		}
	}
}

func TestAReplayThatCannotBeRecomputedGivesEachVesselItsOwnNote(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(2))
	n.run(28)
	ids := []string{n.trackIn(0, 0), n.trackIn(0, 1)}
	for _, id := range ids {
		n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
	}
	n.run(2)
	apartMs := n.nowMs()
	n.run(2)
	n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
	n.run(30)
	for timeMs := apartMs; timeMs < apartMs+5000; timeMs += 1000 { // as after an upgrade
		delete(n.cuts[0], timeMs)
	}
	for _, id := range ids {
		if _, got := n.ask(fmt.Sprint("GET /v1/tracks/", id, "/note?at_ms=", apartMs), ""); got.Text != id {
			t.Errorf("before the merge, the note on %s is said to have been %q", id, got.Text)
		}
	}
}

// Near a border the picture may show a vessel under another id than the watch's. A storm has that in about one second of 500,
// so it is staged: the watch's id is changed.
func TestANoteIsListedUnderTheIDThatThePictureShows(t *testing.T) {
	t.Parallel()
	h := newHearing(t, 2)
	h.launch(-0.004, "west", "east")
	h.run(30)
	shownID, cut := h.trackIn(0, 0), h.cuts[0][h.nowMs()]
	memory, _ := cut.Watch()
	memory.Vessels[0].ID = "FORMER"
	found := findings{Notes: []api.Note{{Track: "FORMER"}}}
	err := found.markShown(func() (*sector.Cut, error) { return cut, nil }, memory, alerts.Now)
	if err != nil || found.Notes[0].Track != shownID || !found.Shown[shownID] {
		t.Errorf("the picture shows %s, and the note is on %s: %v", shownID, found.Notes[0].Track, err)
	}
}

package desk

import (
	"fmt"
	"reflect"
	"testing"

	"coastpic/api"
)

// The east learns of the merge only after the second that is replayed. By the time of the replay it shows both boats.
func TestAReplayHasNotesAsTheSectorThatThenShowedTheirVesselsHadThem(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, second int) (boats []api.Report) {
		for k := 0; site == "west" && k < 2; k++ {
			boat := stillShip(fmt.Sprint(k), 0, 50.5+0.002*float64(k), float64(8*second-560)/70_900)
			boat.Ve = 8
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
	n.down = map[int]bool{1: true}
	merge := n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
	n.run(2)
	atMs, had := n.nowMs(), n.must("GET /v1/notes", "").Notes
	n.down = nil
	n.run(5)
	n.must("POST /v1/acts/"+merge.ID+"/undo", "")
	if n.run(70); len(had) != 1 || len(n.cuts[1][n.nowMs()].LiveTracks()) != 2 {
		t.Fatalf("the merged track had %+v, or the boats have not crossed", had)
	}
	if got := n.must(fmt.Sprint("GET /v1/notes?at_ms=", atMs), "").Notes; !reflect.DeepEqual(got, had) {
		t.Errorf("consoles had %+v, and the replay has %+v", had, got)
	}
}

func TestAReplayOfOneNoteDoesNotChangeWithALaterMergeOrItsUndo(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(2))
	n.run(20)
	ids := []string{n.trackIn(0, 0), n.trackIn(0, 1), n.trackIn(0, 2), n.trackIn(0, 3)}
	for _, id := range ids[:3] {
		n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
	}
	had := map[string]string{} // by the request that replays it
	check := func() {
		n.run(5)
		for _, id := range ids {
			_, got := n.ask("GET /v1/tracks/"+id+"/note", "")
			had[fmt.Sprintf("GET /v1/tracks/%s/note?at_ms=%d", id, n.nowMs())] = got.Text
		}
		for line, want := range had {
			if _, got := n.ask(line, ""); got.Text != want {
				t.Errorf("in second %d, %s gives %q for %q", n.second, line, got.Text, want)
			}
		}
	}
	check()
	for pair := range 2 {
		merge := n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[2*pair], ids[2*pair+1]))
		check()
		n.must("POST /v1/acts/"+merge.ID+"/undo", "")
		check()
	}
}

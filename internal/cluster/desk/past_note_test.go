package desk

import (
	"fmt"
	"testing"

	"coastpic/api"
)

func TestALaterMergeChangesNoReplayOfAVesselsNote(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, func(site string, _ int) []api.Report {
		if site == "west" {
			return nil
		}
		return []api.Report{stillShip("1", 0, 50.5, 0.3), stillShip("2", 0, 50.503, 0.3)}
	})
	n.run(22)
	ids := []string{n.trackIn(0, 0), n.trackIn(0, 1)}
	for _, id := range ids {
		n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": "about %s"}`, id))
	}
	n.run(3)
	apartMs := n.nowMs()
	n.run(15)
	n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
	n.run(15)
	for _, id := range ids {
		if got := n.must(fmt.Sprint("GET /v1/tracks/", id, "/note?at_ms=", apartMs), ""); got.Text != "about "+id {
			t.Errorf("before the merge, the note on %s is said to have been %q", id, got.Text)
		}
	}
}

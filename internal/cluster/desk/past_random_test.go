package desk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// Operators write, merge and undo at random. Afterwards some seconds can no longer be recomputed, as after an upgrade.
func TestEachReplayOfNotesIsWhatWasAnsweredLiveOrSaysThatItIsIncomplete(t *testing.T) {
	t.Parallel()
	whole := 0
	for seed := range uint64(8) {
		n, chance := newStageNode(t, 0, shipsAtBothSites(2)), rand.New(rand.NewPCG(seed, 5))
		n.run(20)
		ids, had := []string{n.trackIn(0, 0), n.trackIn(0, 1), n.trackIn(0, 2), n.trackIn(0, 3)}, map[string]reply{}
		var merges [2]string
		for step := range 16 {
			switch pair := chance.IntN(2); {
			case chance.IntN(2) == 0:
				n.must("PUT /v1/tracks/"+ids[chance.IntN(4)]+"/note", fmt.Sprintf(`{"text": "note %d"}`, step))
			case merges[pair] == "":
				merges[pair] = n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[2*pair], ids[2*pair+1])).ID
			default:
				n.must("POST /v1/acts/"+merges[pair]+"/undo", "")
				merges[pair] = ""
			}
			n.run(3 + chance.IntN(4))
			for _, path := range []string{"/v1/notes", "/v1/tracks/" + ids[chance.IntN(4)] + "/note"} {
				_, had[fmt.Sprint("GET ", path, "?at_ms=", n.nowMs())] = n.ask("GET "+path, "")
			}
		}
		n.run(20)
		for range seed % 4 {
			n.forgetRoundAt(stageStartMs + 1000*int64(20+chance.IntN(n.second-40)))
		}
		for line, want := range had {
			status, got := n.ask(line, "")
			if got.CompleteFromMs != 0 || strings.Contains(got.Error, "cannot be recomputed") {
				continue
			}
			if whole++; got.Text != want.Text || !reflect.DeepEqual(got.Notes, want.Notes) {
				t.Errorf("seed %d: %s gives %d %q %+v, for %q %+v", seed, line, status, got.Text, got.Notes, want.Text, want.Notes)
			}
		}
	}
	if whole < 150 {
		t.Errorf("only %d replays of 256 are whole", whole)
	}
}

// downStage was down in some seconds.
type downStage struct {
	*stageNode
	fromMs, untilMs int64
}

func (n downStage) Past(ctx context.Context, index int, timeMs int64) (*sector.Cut, error) {
	if n.fromMs <= timeMs && timeMs < n.untilMs {
		return nil, archive.ErrNeverPublished
	}
	return n.stageNode.Past(ctx, index, timeMs)
}

func TestAReplayWithinAnOutageListsNoSiteThatWasAddedLater(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 0, shipsAtBothSites(1))
	n.run(60)
	added := api.Act{ID: "add", Kind: api.PutSite, Site: &api.Site{ID: "added", Kind: "radar", Lat: 50.5, Lon: 0, RangeM: 1000}}
	if _, err := n.logAct(0, added); err != nil {
		t.Fatal(err)
	}
	n.run(20)
	desk := New(downStage{n, stageStartMs + 20_000, stageStartMs + 29_000}, func() *coast.Layout { return n.layout })
	contacts := desk.Contacts(httptest.NewRequest(http.MethodGet, "/", nil), stageStartMs+21_000)
	known := slices.ContainsFunc([]string{"west", "east"}, func(id string) bool { return !contacts[id].Outage })
	if known || !contacts["added"].Absent {
		t.Errorf("got %+v", contacts)
	}
}

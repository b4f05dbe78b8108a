package desk

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

func TestAnyKeyIsRefusedOrElseSavedAndServesAsAVersion(t *testing.T) {
	t.Parallel()
	pieces := []string{"a", "b", ",", `"`, " c", "ø", "\xf8", "none", "coast", "*", `\`, "W/", strings.Repeat("k", 128)}
	n, random, used := newStageNode(t, 2, shipsAtBothSites(1)), rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	n.run(5)
	version := absentVersion
	for range 300 {
		key := ""
		for range 1 + random.IntN(4) {
			key += pieces[random.IntN(len(pieces))]
		}
		request := httptest.NewRequest(http.MethodPut, "/v1/zones/z", nil)
		if request.Header.Set(keyHeader, key); used[key] || CheckNames(request) != nil {
			continue
		}
		used[key], n.key, n.ifMatch = true, key, `"other", "`+version+`"`
		n.must("PUT /v1/zones/z", everywhere)
		if drawn := n.must("GET /v1/zones", "").Zones[0].Drawn; drawn.Act != key {
			t.Fatalf("the key %q was saved as %q", key, drawn.Act)
		}
		n.key, n.ifMatch = "", `"other", "none"`
		n.wantStatus(http.StatusPreconditionFailed, "DELETE /v1/zones/z", "")
		version = key
	}
	if len(used) < 100 {
		t.Errorf("only %d keys were taken", len(used))
	}
}

func TestAnActThatTheSectorsRefuseIsNotConfirmed(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(1))
	n.run(5)
	n.key = strings.Repeat("k", sector.MostActIDBytes+1)
	n.wantStatus(http.StatusBadRequest, "PUT /v1/zones/z", everywhere)
}

func TestAnEditCannotReplaceANoteThatWasMergedInUnseen(t *testing.T) {
	t.Parallel()
	for kept := range 2 {
		n := newStageNode(t, 2, shipsAtBothSites(2))
		n.run(20)
		ids := map[string]string{}
		for _, track := range n.cuts[0][n.nowMs()].LiveTracks() {
			ids[track.Sources[0].Site+track.Sources[0].Label] = track.ID
		}
		boat, ship := ids[fmt.Sprint("west", kept)], ids[fmt.Sprint("west", 1-kept)]
		n.must("PUT /v1/tracks/"+boat+"/note", `{"text": "armed men aboard"}`)
		n.key = "read"
		n.must("PUT /v1/tracks/"+ship+"/note", `{"text": "bound for port"}`)
		n.key = ""
		n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ship, boat))
		n.run(15)
		n.ifMatch = `"read"`
		n.wantStatus(http.StatusPreconditionFailed, "PUT /v1/tracks/"+ship+"/note", `{"text": "in port"}`)
		joined := n.must("GET /v1/notes", "").Notes[0]
		if !strings.Contains(joined.Text, "armed") {
			t.Fatalf("the note is %+v", joined)
		}
		n.ifMatch = `"` + joined.Act + `"`
		sentBack, _ := json.Marshal(joined)
		n.must("PUT /v1/tracks/"+ship+"/note", string(sentBack))
		n.must("POST /v1/acts/"+joined.Act+"/undo", "")
	}
}

func TestABulkAcknowledgementIsNotConfirmedForASectorThatIsDown(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(2))
	n.run(20)
	n.must("PUT /v1/zones/all", everywhere)
	n.run(30)
	inEast := map[bool][]string{}
	for _, alert := range n.must("GET /v1/alerts?kind=zone", "").Alerts {
		inEast[alert.Lon > 0] = append(inEast[alert.Lon > 0], alert.ID)
	}
	line := "POST /v1/alerts/" + inEast[false][0] + "/acknowledge"
	n.down = map[int]bool{1: true}
	n.wantStatus(http.StatusServiceUnavailable, line, fmt.Sprintf(`{"also": [%q]}`, inEast[true][0]))
	n.must(line, fmt.Sprintf(`{"also": [%q]}`, inEast[false][1]))
}

func TestIfMatchGuardsAZoneWhileNoSectorAnswers(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, shipsAtBothSites(1))
	n.run(5)
	for _, n.key = range []string{"undone-1", "undone-2"} {
		n.must("PUT /v1/zones/undone", everywhere)
	}
	n.key = ""
	n.must("POST /v1/acts/undone-2/undo", "")
	for _, n.key = range []string{"mine", "colleague's"} {
		n.must("PUT /v1/zones/z", everywhere)
	}
	n.key, n.down = "", map[int]bool{0: true}
	for _, try := range []struct {
		zone, version string
		saved         bool
	}{{"z", "mine", false}, {"z", "none", false}, {"undone", "undone-2", false}, {"z", "colleague's", true}} {
		before := n.state.Newest()
		n.ifMatch = try.version
		if n.ask("DELETE /v1/zones/"+try.zone, ""); (n.state.Newest() != before) != try.saved {
			t.Errorf("not so: %+v", try)
		}
	}
}

func TestANoteIsReadThoughAnAcknowledgementHasItsId(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 2, shipsAtBothSites(1))
	n.run(20)
	path := "/v1/tracks/" + n.trackIn(0, 0) + "/note"
	n.key = "twice"
	n.must("PUT "+path, `{"text": "boarded"}`)
	for k := range 4200 { // the sector forgets the note's receipt
		n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: fmt.Sprint(k), Kind: api.Acknowledge, Operation: api.Operation{Alert: "A"}}})
	}
	n.run(1)
	n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &api.Act{ID: "twice", Order: n.nowMs(), Kind: api.Acknowledge, Operation: api.Operation{Alert: "A"}}})
	n.run(2)
	if text := n.must("GET "+path, "").Text; text != "boarded" {
		t.Errorf("the note is %q", text)
	}
}

func TestARulingNamesOnlyWhatCanHaveBeenSources(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(2))
	n.run(20)
	var many []api.ReportID
	for k := range 64 {
		many = append(many, api.ReportID{Site: "west", Label: fmt.Sprint("stranger-", k)})
	}
	for _, reports := range [][]api.ReportID{many, {{Site: "west", Label: strings.Repeat("x", 257)}}, {{Site: strings.Repeat("x", 257), Label: "0"}}} {
		text, _ := json.Marshal(reports)
		n.wantStatus(http.StatusBadRequest, "POST /v1/tracks/"+n.trackIn(0, 0)+"/split", fmt.Sprintf(`{"reports": %s}`, text))
		n.wantStatus(http.StatusBadRequest, "POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q, "reports": %s}, {"id": %q}]}`, n.trackIn(0, 0), text, n.trackIn(0, 1)))
	}
}

// The rival's write comes after the sectors have been asked, and before the commit.
func TestIfMatchHoldsAtTheCommit(t *testing.T) {
	t.Parallel()
	for _, ofNote := range []bool{false, true} {
		for _, c := range []struct {
			before, version, rival string
			want                   int
		}{
			{"put", "before", "undo", http.StatusPreconditionFailed},
			{"put", "before", "undo the first", http.StatusOK},
			{"remove", absentVersion, "undo", http.StatusPreconditionFailed},
			{"put", anyVersion, "remove", http.StatusPreconditionFailed},
			{"put", anyVersion, "put", http.StatusOK},
			{"", anyVersion, "undo the first", http.StatusPreconditionFailed},
			{"undo the first", absentVersion, "", http.StatusOK},
		} {
			n := newStageNode(t, 2, shipsAtBothSites(1))
			n.run(10)
			requests := map[string][2]string{"put": {"PUT /v1/zones/z", everywhere}, "remove": {"DELETE /v1/zones/z"}}
			if line := "PUT /v1/tracks/" + n.trackIn(0, 0) + "/note"; ofNote {
				requests = map[string][2]string{"put": {line, `{"text": "boarded"}`}, "remove": {line, `{"text": ""}`}}
			}
			requests["undo"], requests["undo the first"] = [2]string{"POST /v1/acts/before/undo"}, [2]string{"POST /v1/acts/first/undo"}
			send := func(key, name string) {
				if n.key, n.ifMatch = key, ""; name != "" {
					n.must(requests[name][0], requests[name][1])
				}
			}
			send("first", "put")
			send("before", c.before)
			n.key, n.ifMatch, n.rival = "edit", c.version, func() { send("rival", c.rival) }
			if status, _ := n.ask(requests["put"][0], requests["put"][1]); status != c.want || (n.state.Entry("edit") != nil) != (status == http.StatusOK) {
				t.Errorf("of a note: %v. The answer is %d, for %+v", ofNote, status, c)
			}
		}
	}
}

// The acknowledgement goes straight to its sector, as one does whose node cannot reach the directory.
func TestOfTwoRequestsWithOneKeyOnlyOneIsSavedThoughOneMissesTheDirectory(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-104")
	n := newStageNode(t, 2, shipsAtBothSites(1))
	n.run(20)
	var receipt *sector.Receipt
	n.key, n.beforehand = "twice", func() { // the zone is in the directory, and not yet in the sector
		act := api.Act{ID: "twice", Request: "another", Kind: api.Acknowledge, Operation: api.Operation{Alert: "A"}}
		receipt = n.sectors[0].Apply(n.nowMs()+600, sector.Record{Act: &act}).Receipt
	}
	if status, _ := n.ask("PUT /v1/zones/other", everywhere); status == http.StatusOK && receipt.Verdict == api.Accepted {
		t.Error("both are saved")
	}
}

func TestHalfOfAMergedNoteIsNotServedWhileItsSectorIsDown(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, shipsAtBothSites(2))
	n.run(20)
	ids, eastern := []string{n.trackIn(0, 0), n.trackIn(0, 1)}, n.trackIn(1, 0)
	for _, id := range append(ids, eastern) {
		n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
	}
	n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
	n.run(15)
	whole := n.must("GET /v1/tracks/"+ids[0]+"/note", "").Text
	n.down = map[int]bool{0: true}
	for _, id := range ids {
		if status, got := n.ask("GET /v1/tracks/"+id+"/note", ""); status != http.StatusServiceUnavailable && got.Text != whole {
			t.Errorf("the note is %q, and %s gets %d %q", whole, id, status, got.Text)
		}
	}
	n.must("GET /v1/tracks/"+eastern+"/note", "")
}

package desk

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
)

// A ship gets a note in the west, sails out of range, and comes in again in the east.
func TestANoteFollowsItsMMSIIntoAnotherSector(t *testing.T) {
	t.Parallel()
	for name, sitesPerSector := range map[string]int{"one sector": 0, "two sectors": 1} {
		n := newStageNode(t, sitesPerSector, func(site string, second int) []api.Report {
			switch {
			case site == "west" && second < 40:
				return []api.Report{stillShip("1", 235_000_001, 50.5, -0.3)}
			case site == "east" && second > 1500:
				return []api.Report{stillShip("7", 235_000_001, 50.5, 0.3)}
			}
			return nil
		})
		n.run(20)
		n.must("PUT /v1/tracks/"+n.cuts[0][n.nowMs()].LiveTracks()[0].ID+"/note", `{"text": "crew is armed"}`)
		n.run(1520)
		id := n.cuts[len(n.cuts)-1][n.nowMs()].LiveTracks()[0].ID
		if status, got := n.ask("GET /v1/tracks/"+id+"/note", ""); got.Text != "crew is armed" {
			t.Errorf("%s: the ship is back as %s, and its note is %d %s", name, id, status, got.Error)
		}
	}
}

// The ship never leaves the western sector. It is out of range for a while, and comes back under a new id.
func TestARemovedNoteStaysRemoved(t *testing.T) {
	t.Parallel()
	for name, sitesPerSector := range map[string]int{"one sector": 0, "two sectors": 1} {
		n := newStageNode(t, sitesPerSector, func(site string, second int) []api.Report {
			if site == "west" && (second < 40 || second > 600) {
				return []api.Report{stillShip(fmt.Sprint(second/600), 235_000_001, 50.5, -0.3)}
			}
			return nil
		})
		path := func() string { return "/v1/tracks/" + n.cuts[0][n.nowMs()].LiveTracks()[0].ID + "/note" }
		n.run(20)
		first := path()
		n.must("PUT "+first, `{"text": "suspected of smuggling"}`)
		n.run(620)
		n.must("PUT "+path(), `{"text": ""}`)
		if _, got := n.ask("GET "+first, ""); got.Text != "" || len(n.must("GET /v1/notes", "").Notes) > 0 {
			t.Errorf("%s: the note was removed, and its former id gives %q. The notes are %+v", name, got.Text, n.must("GET /v1/notes", "").Notes)
		}
	}
}

func TestANamesakeInAnotherSectorGetsNoNote(t *testing.T) {
	t.Parallel()
	for _, fromS := range []int{0, 40} {
		n := newStageNode(t, 1, func(site string, second int) []api.Report {
			if site == "east" && second < fromS {
				return nil
			}
			return []api.Report{stillShip("1", 123_456_789, 50.5, map[string]float64{"west": -0.5, "east": 0.5}[site])}
		})
		n.run(20)
		n.must("PUT /v1/tracks/"+n.trackIn(0, 0)+"/note", `{"text": "crew is armed"}`)
		n.run(40)
		n.wantStatus(http.StatusNotFound, "GET /v1/tracks/"+n.trackIn(1, 0)+"/note", "")
		n.wantStatus(http.StatusOK, "GET /v1/tracks/"+n.trackIn(0, 0)+"/note", "")
		if notes := n.must("GET /v1/notes", "").Notes; len(notes) != 1 || notes[0].Track != n.trackIn(0, 0) {
			t.Errorf("the note was written on %s, and the notes are %+v", n.trackIn(0, 0), notes)
		}
	}
}

// A second ship takes up the MMSI in the east, while the first is still shown in the west. Then the first leaves.
func TestANoteDoesNotPassToANamesakeInAnotherSectorWhenItsShipLeaves(t *testing.T) {
	t.Parallel()
	for name, sitesPerSector := range map[string]int{"one sector": 0, "two sectors": 1} {
		n := newStageNode(t, sitesPerSector, func(site string, second int) []api.Report {
			switch {
			case site == "west" && second < 200:
				return []api.Report{stillShip("1", 235_000_001, 50.5, -0.3)}
			case site == "east" && second > 60:
				return []api.Report{stillShip("7", 235_000_001, 50.5, 0.3)}
			}
			return nil
		})
		n.mailed = true
		n.run(20)
		n.must("PUT /v1/tracks/"+n.cuts[0][n.nowMs()].LiveTracks()[0].ID+"/note", `{"text": "crew is armed"}`)
		n.run(900)
		namesake := n.cuts[len(n.cuts)-1][n.nowMs()].LiveTracks()[0].ID
		if _, got := n.ask("GET /v1/tracks/"+namesake+"/note", ""); got.Text != "" {
			t.Errorf("%s: the namesake has the note %q", name, got.Text)
		}
		n.must("PUT /v1/tracks/"+namesake+"/note", `{"text": "another ship"}`)
		if notes := n.must("GET /v1/notes", "").Notes; len(notes) != 2 {
			t.Errorf("%s: each ship has had a note, and the notes are %+v", name, notes)
		}
	}
}

// A ship sails east over the border. The west last sees it 1,500 m short of that, and tells of it only after a pause of minutes.
func TestAShipKeepsItsNoteWhenAPausedSectorTellsWhereItWas(t *testing.T) {
	t.Parallel()
	const speedMps, degreeM = 12, 70_900
	n := newStageNode(t, 1, func(site string, second int) []api.Report {
		ship := stillShip("1", 235_000_001, 50.5, float64(speedMps*second-1900)/degreeM)
		if ship.Ve = speedMps; site == "east" && second > 24 || site == "west" && second < 35 {
			return []api.Report{ship}
		}
		return nil
	})
	n.mailed = true
	n.run(20)
	n.must("PUT /v1/tracks/"+n.trackIn(0, 0)+"/note", `{"text": "crew is armed"}`)
	n.run(10)
	memory, _ := n.cuts[0][n.nowMs()].Watch()
	stale := border.Notice{From: "paused", TimeMs: n.nowMs(), NotedShips: memory.NotedShips()}
	n.run(600)
	n.sectors[1].Apply(n.nowMs()+600, sector.Record{Mail: &sector.Mail{Notices: []border.Notice{stale}}})
	n.run(5)
	if _, got := n.ask("GET /v1/tracks/"+n.trackIn(1, 0)+"/note", ""); got.Text != "crew is armed" {
		t.Errorf("the ship's note is %q: %s", got.Text, got.Error)
	}
}

// The neighbouring sector follows both vessels, and has seen each note on the merged track.
func TestAVesselAtABorderHasItsOwnNoteAfterAMergeIsUndone(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		n := newStageNode(t, 1, func(site string, _ int) []api.Report {
			if site == "east" {
				return nil
			}
			return []api.Report{stillShip("1", 0, 50.5, -0.007), stillShip("2", 0, 50.503, -0.007)}
		})
		n.mailed, n.posted = true, map[int]int64{}
		n.run(30)
		ids := []string{n.trackIn(0, first), n.trackIn(0, 1-first)}
		for _, id := range ids {
			n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
			n.run(2)
		}
		merge := n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
		n.run(5)
		n.must("POST /v1/acts/"+merge.ID+"/undo", "")
		n.run(40)
		for _, id := range ids {
			if note := n.must("GET /v1/tracks/"+id+"/note", ""); note.Text != id {
				t.Errorf("%s has the note %q", id, note.Text)
			}
		}
	}
}

// So far from the border the first sector follows the vessel, under an id of its own that nobody is shown.
func TestTheNoteOfAVesselThatIsLostNearABorderIsListedUnderItsShownID(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, second int) []api.Report {
		if site == "west" || second > 30 {
			return nil
		}
		return []api.Report{stillShip("1", 0, 50.5, 0.02)}
	})
	n.mailed, n.posted = true, map[int]int64{}
	n.run(22)
	id := n.trackIn(1, 0)
	n.must("PUT /v1/tracks/"+id+"/note", `{"text": "armed"}`)
	n.run(5)
	shownMs := n.nowMs()
	n.run(40)
	for _, query := range []string{"", fmt.Sprint("?at_ms=", shownMs)} {
		if notes := n.must("GET /v1/notes"+query, "").Notes; len(notes) != 1 || notes[0].Track != id {
			t.Errorf("it was shown as %s, and /v1/notes%s has %+v", id, query, notes)
		}
	}
}

func TestANoteStaysWhereItsOwnSectorPutItOnceItsVesselHasGone(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, second int) []api.Report {
		if site == "west" || second > 30 {
			return nil
		}
		return []api.Report{stillShip("1", 0, 50.5, 0.3), stillShip("2", 0, 50.503, 0.3)}
	})
	n.run(22)
	first, second := n.trackIn(1, 0), n.trackIn(1, 1)
	n.must("PUT /v1/tracks/"+second+"/note", `{"text": "armed"}`)
	n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, first, second))
	n.run(5)
	mergedMs := n.nowMs()
	n.run(40)
	for _, query := range []string{"", fmt.Sprint("?at_ms=", mergedMs)} {
		if notes := n.must("GET /v1/notes"+query, "").Notes; len(notes) != 1 || notes[0].Track != first {
			t.Errorf("it was last on %s, and /v1/notes%s has %+v", first, query, notes)
		}
	}
}

// More dark vessels come and go after it than the watch remembers.
func TestTheNoteOfAForgottenVesselCanBeChangedAndRemoved(t *testing.T) {
	t.Parallel()
	n := newStageNode(t, 1, func(site string, second int) []api.Report {
		if site == "east" {
			return nil
		}
		reports := []api.Report{stillShip("stays", 0, 50.4, -0.5)}
		for k := 0; second < 10 && k < 1 || second > 40 && second < 70 && k < 2100; k++ {
			reports = append(reports, stillShip(fmt.Sprint(second/40, "-", k), 0, 50.5+0.1*float64(second/40)+0.002*float64(k/50), -0.7+0.003*float64(k%50)))
		}
		return reports
	})
	n.run(6)
	tracks := n.cuts[0][n.nowMs()].LiveTracks()
	route := "/v1/tracks/" + slices.MaxFunc(tracks, func(a, b api.Track) int { return cmp.Compare(a.Lat, b.Lat) }).ID
	n.must("PUT "+route+"/note", `{"text": "first"}`)
	n.run(720) // none is forgotten while it is still searched for
	if status, _ := n.ask("GET "+route, ""); status != http.StatusNotFound {
		t.Fatalf("the vessel is not forgotten: %d", status)
	}
	n.must("PUT "+route+"/note", `{"text": "second"}`)
	if note := n.must("GET "+route+"/note", ""); note.Text != "second" {
		t.Errorf("the note is %q", note.Text)
	}
	n.must("PUT "+route+"/note", `{"text": ""}`)
	if notes := n.must("GET /v1/notes", "").Notes; len(notes) > 0 {
		t.Errorf("the notes are %+v", notes)
	}
}

// A dark craft with notes gets another id 3 km from a border, beyond the neighbour's sight, and sails across.
func TestNotesAndFormerIDsCrossABorder(t *testing.T) {
	t.Parallel()
	const speedMps, degreeM = 18, 70_900
	for _, c := range []struct {
		from   int
		merged bool // or else it is hidden for a while
	}{{0, true}, {1, true}, {0, false}, {1, false}} {
		n := newStageNode(t, 1, func(site string, second int) (reports []api.Report) {
			east := float64(1 - 2*c.from)
			for k := range 2 {
				craft := stillShip(fmt.Sprint(k), 0, 50.5+0.002*float64(k), east*float64(speedMps*second-4000)/degreeM)
				if !c.merged {
					craft.Lat = 50.5
				}
				if craft.Ve = east * speedMps; site == "west" && (c.merged || k == 0 && second < 30 || k == 1 && second > 55) {
					reports = append(reports, craft)
				}
			}
			return reports
		})
		n.mailed, n.posted = true, map[int]int64{}
		n.run(20)
		var ids []string
		for _, track := range n.cuts[c.from][n.nowMs()].LiveTracks() {
			ids = append(ids, track.ID)
			n.must("PUT /v1/tracks/"+track.ID+"/note", fmt.Sprintf(`{"text": %q}`, track.ID))
		}
		want := func(sector int) {
			id, text := n.trackIn(sector, 0), strings.Join(ids, "\n")
			if notes := n.must("GET /v1/notes", "").Notes; len(notes) != 1 || notes[0].Track != id || notes[0].Text != text {
				t.Errorf("%+v, second %d: %v are now %s, and the notes are %+v", c, n.second, ids, id, notes)
			}
			for _, former := range ids {
				if _, got := n.ask("GET /v1/tracks/"+former, ""); got.ID != id {
					t.Errorf("%+v, second %d: %s is now %s, and leads to %q", c, n.second, former, id, got.ID)
				}
			}
		}
		var merge reply
		if c.merged {
			merge = n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], ids[1]))
			n.run(2)
			want(c.from)
		}
		n.run(55)
		want(c.from)
		n.run(300)
		want(1 - c.from)
		if c.merged {
			n.must("POST /v1/acts/"+merge.ID+"/undo", "")
			n.run(40)
			for _, id := range ids {
				if _, note := n.ask("GET /v1/tracks/"+id+"/note", ""); note.Text != id {
					t.Errorf("%+v: after the undo, %s has the note %q", c, id, note.Text)
				}
			}
		}
	}
}

// The other sector has only been told where the notes went, and hears of the undos late.
func TestWhatASectorWasToldOfANoteDoesNotOutweighTheOneThatShowsItsVessel(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		n := newStageNode(t, 1, func(site string, _ int) []api.Report {
			if site == "east" {
				return nil
			}
			return []api.Report{stillShip("1", 0, 50.5, -0.3), stillShip("2", 0, 50.503, -0.3), stillShip("3", 0, 50.506, -0.3)}
		})
		n.mailed = true
		n.run(20)
		ids := []string{n.trackIn(0, first), n.trackIn(0, (first+1)%3), n.trackIn(0, (first+2)%3)}
		for _, id := range ids {
			n.must("PUT /v1/tracks/"+id+"/note", fmt.Sprintf(`{"text": %q}`, id))
		}
		var merges []string
		for _, id := range ids[1:] {
			merges = append(merges, n.must("POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[0], id)).ID)
			n.run(12)
		}
		n.mailed = false
		for _, merge := range merges {
			n.must("POST /v1/acts/"+merge+"/undo", "")
		}
		for range 2 {
			n.run(20)
			for _, id := range ids {
				if note, track := n.must("GET /v1/tracks/"+id+"/note", ""), n.must("GET /v1/tracks/"+id, ""); note.Text != id || track.ID != id {
					t.Errorf("in second %d, %s means %s, and has the note %q", n.second, id, track.ID, note.Text)
				}
			}
			n.mailed = true
		}
	}
}

package promises

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/truth"
)

// crossedOnce counts a vessel that crosses a border in second 50, and is shown under some ids each second.
func crossedOnce(t *testing.T, ids func(second int) []string) []Finding {
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1, Sites: []coast.Site{
		{ID: "east", Lat: 50.5, Lon: 0.5}, {ID: "west", Lat: 50.5, Lon: -0.5},
	}})
	r := newRecord(layout, 0, shelfFor(t))
	for second := range 80 {
		timeMs, lon := 1000*int64(second), (float64(second)-49.5)/10_000
		r.endMs = timeMs
		r.voyages.note(layout, &truth.Second{
			TimeMs: timeMs, Vessels: []truth.Vessel{{ID: 7, Lat: 50.5, Lon: lon}},
			Scans: []truth.Scan{{Site: "west", TimeMs: timeMs, Origins: []truth.Origin{{Label: "1", Vessel: 7}}}},
		})
		shown := &api.Picture{Region: "r01", TimeMs: timeMs}
		for _, id := range ids(second) {
			shown.Tracks = append(shown.Tracks, api.Track{ID: id, Sources: []api.Source{{Site: "west", Label: "1", TimeMs: timeMs}}})
			if id == "flagged" {
				shown.Tracks[len(shown.Tracks)-1].Flags = api.Border
			}
		}
		r.served(shown, "", 0)
		r.served(&api.Picture{Region: "r02", TimeMs: timeMs}, "", 0)
	}
	return r.countCrossings(layout)
}

func TestEachFlawOfACrossingIsCounted(t *testing.T) {
	from := func(firstS, lastS int, ids ...string) func(int) []string {
		return func(second int) []string {
			if firstS <= second && second <= lastS {
				return ids
			}
			return []string{"A"}
		}
	}
	for name, c := range map[string]struct {
		ids  func(int) []string
		want string
	}{
		"none": {from(0, 0, "A"), "0/1 0/1"}, "renamed": {from(55, 80, "B"), "1/1 0/1"},
		"doubled": {from(55, 55, "A", "B"), "0/1 1/1"}, "dropped": {from(45, 45), "0/1 1/1"},
	} {
		rows := crossedOnce(t, c.ids)
		if got := fmt.Sprintf("%d/%d %d/%d", rows[0].Broken, rows[0].Examined, rows[1].Broken, rows[1].Examined); got != c.want {
			t.Errorf("%s: the rows are %s, not %s", name, got, c.want)
		}
	}
}

func TestACrossingsDoubleIsCountedApartIfItHasNoFlag(t *testing.T) {
	for double, want := range map[string]int{"bare": 1, "flagged": 0} {
		row := crossedOnce(t, func(second int) []string {
			if second == 55 {
				return []string{"A", double}
			}
			return []string{"A"}
		})[2]
		if row.Examined != 1 || row.Broken != want {
			t.Errorf("%s: %+v", double, row)
		}
	}
}

package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func TestAnOperatorsRulingChangesThePictureUntilItIsUndone(t *testing.T) {
	sighting := func(site string) api.Sighting {
		return api.Sighting{Reports: []api.ReportID{{Site: site, Label: "1", TimeMs: milliseconds(19)}}}
	}
	for _, c := range []struct {
		kind   api.ActKind
		apartM int
		tracks string // before the ruling, under it, and once it is undone
	}{{api.Merge, 300, "[2 1 2]"}, {api.Split, 0, "[1 2 1]"}} {
		acts := map[int]*api.Act{
			20: {ID: "ruling", Kind: c.kind, Operation: api.Operation{Tracks: []api.Sighting{sighting("a"), sighting("b")}}},
			50: {ID: "undo", Kind: api.Undo, Operation: api.Operation{Undoes: "ruling"}},
		}
		var entries []logEntry
		for second := range 110 {
			now := float64(second)
			for site, eastM := range []int{0, c.apartM} {
				report := parseReport(fmt.Sprintf("1,e=%d,vn=4", eastM), now)
				entries = append(entries, logEntry{milliseconds(now), sector.Record{Scan: &api.Scan{Site: "ab"[site : site+1], TimeMs: milliseconds(now), Tracks: []api.Report{report}}}})
			}
			entries = append(entries, logEntry{milliseconds(now + 0.6), sector.Record{Act: acts[second]}})
		}
		counts := map[bool][]int{}
		for _, cut := range replay(sector.New(halvedCoast(), 0), entries, 0) {
			if second := (cut.TimeMs - epochMs) / 1000; cut.Eager() && (second == 20 || second == 24 || second == 95) {
				counts[cut.Final] = append(counts[cut.Final], len(cut.Tiles[0].Tracks())+len(cut.Tiles[1].Tracks()))
			}
		}
		if first, final := fmt.Sprint(counts[false]), fmt.Sprint(counts[true]); first != c.tracks || final != c.tracks {
			t.Errorf("%s: revision 0 has %s tracks and the final %s, want %s", c.kind, first, final, c.tracks)
		}
	}
}

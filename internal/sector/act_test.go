package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func TestAnActTakesEffectOnceAndNeverInAFinalSecond(t *testing.T) {
	s := sector.New(halvedCoast(), 0)
	asking := func(id string, second float64) sector.Record {
		record := putSite(id, newcomer)
		record.Act.EffectMs = milliseconds(second)
		return record
	}
	for _, step := range []struct {
		what    string
		record  sector.Record
		verdict api.Verdict
		effectS float64
	}{
		{"a new site counts for every open second", putSite("1", newcomer), api.Accepted, 90},
		{"a change counts from the next second", putSite("2", newcomer), api.Accepted, 101},
		{"a repeat", asking("2", 200), api.Duplicate, 101},
		{"an open second", asking("3", 94.5), api.Accepted, 95},
		{"a final second", asking("4", 20), api.Accepted, 90},
		{"no id", putSite("", newcomer), api.Invalid, 0},
		{"a wrong site", putSite("5", api.Site{ID: "x", Kind: "sonar"}), api.Invalid, 0},
		{"an unknown kind", sector.Record{Act: &api.Act{ID: "6", Kind: "dance"}}, api.Invalid, 0},
	} {
		got := s.Apply(milliseconds(100.2), step.record).Receipt
		if got.Verdict != step.verdict || got.Verdict != api.Invalid && got.EffectMs != milliseconds(step.effectS) {
			t.Errorf("%s: %+v", step.what, got)
		}
	}
}

func TestAnAddedSiteCountsAndRenamesNothing(t *testing.T) {
	ids, sources := map[string]bool{}, map[int64]int{}
	for _, cut := range replay(sector.New(halvedCoast(), 0), eventfulLog(), 0) {
		if !cut.Final || cut.TimeMs > milliseconds(39) {
			continue
		}
		for _, tile := range cut.Tiles {
			for _, track := range tile.Tracks() {
				ids[track.ID] = true
				if slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Site == newcomer.ID }) {
					sources[cut.TimeMs]++
				}
			}
		}
	}
	if before, after := sources[milliseconds(14)], sources[milliseconds(17)]; len(ids) != 4 || before != 0 || after != 4 {
		t.Errorf("4 vessels had %d ids; the site was a source of %d before it was added, and of %d after", len(ids), before, after)
	}
}

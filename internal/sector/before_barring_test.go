package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// barringLog has a site that is 8 s late, so that every second is revised. Two others are barred from seconds 21 and 24.
func barringLog() (entries []logEntry) {
	acts := map[int]sector.Record{
		1:  putSite("put", newcomer),
		20: {Act: &api.Act{ID: "quarantine", Kind: api.Quarantine, SiteID: "a"}},
		23: {Act: &api.Act{ID: "remove", Kind: api.RemoveSite, SiteID: "added"}},
	}
	for second := range 45 {
		now := float64(second)
		entries = append(entries, logEntry{milliseconds(now), scanOf("a", now)}, logEntry{milliseconds(now), scanOf("added", now)})
		entries = append(entries, logEntry{milliseconds(now) + 200, scanOf("b", now-8)}, logEntry{milliseconds(now) + 300, acts[second]})
	}
	return entries
}

func TestEveryRevisionListsASiteUntilTheSecondOfItsBarring(t *testing.T) {
	for _, cut := range replay(sector.New(halvedCoast(), 0), barringLog(), 0) {
		for site, barredMs := range map[string]int64{"a": milliseconds(21), "added": milliseconds(24)} {
			listed := slices.ContainsFunc(cut.Tiles[0].Tracks(), func(track api.Track) bool {
				return slices.ContainsFunc(track.Sources, func(source api.Source) bool { return source.Site == site })
			})
			if cut.TimeMs >= milliseconds(10) && listed != (cut.TimeMs < barredMs) {
				t.Errorf("revision %d of %d lists %s: %v", cut.Revision, cut.TimeMs, site, listed)
			}
		}
	}
}

func TestASectorResumesToTheSameBytesAroundABarring(t *testing.T) {
	layout, entries := halvedCoast(), barringLog()
	checkResumes(t, layout, entries, replay(sector.New(layout, 0), entries, 0))
}

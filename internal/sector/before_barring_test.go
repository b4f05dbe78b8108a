package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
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

// The west's own site is barred from second 24. Only then does it hear that its guest was, from second 21.
func TestLateWordOfAGuestsBarringTakesNoOtherSiteFromTheSecondsBefore(t *testing.T) {
	c := halvedCoast().Coast
	c.SitesPerSector, c.Sites[0].Kind = 1, coast.AIS
	word := sector.SiteStandings{Site: "b", AsOf: 1, Changes: []sector.StandingChange{{Standing: sector.Quarantined, EffectMs: milliseconds(21)}}}
	entries := []logEntry{
		{milliseconds(1), putSite("put", newcomer)},
		{milliseconds(23.3), actOn("q", api.Quarantine, "a")},
		{milliseconds(24.7), sector.Record{Mail: &sector.Mail{Standings: []sector.SiteStandings{word}}}},
	}
	for second := 0.0; second < 40; second++ {
		entries = append(entries, logEntry{milliseconds(second + 8.2), scanOf("added", second)})
		if second <= 12 && int(second)%6 == 0 {
			entries = append(entries, scanEntry("a", second, "slow,mmsi=235000009,e=-9000"))
		}
	}
	layout, entries := coast.NewLayout(c), withEveryTick(entries, 40)
	cuts := replay(sector.New(layout, 0), entries, 0)
	for _, cut := range cuts {
		shown := slices.ContainsFunc(cut.Tiles[0].Tracks(), func(track api.Track) bool { return track.MMSI == 235000009 })
		if cut.TimeMs >= milliseconds(15) && shown != (cut.TimeMs < milliseconds(24)) {
			t.Errorf("revision %d of %d shows the ship: %v", cut.Revision, cut.TimeMs, shown)
		}
	}
	checkResumes(t, layout, entries, cuts)
}

func TestCheckpointsServeAmongBarringsAndBacklogsAtRandom(t *testing.T) {
	for seed := range uint64(5) {
		random, layout := rand.New(rand.NewPCG(seed, 0)), halvedCoast()
		var entries []logEntry
		for k, entry := range barringLog() {
			kind, site := []api.ActKind{api.Quarantine, api.Release}[random.IntN(2)], []string{"a", "b", "added"}[random.IntN(3)]
			records := []sector.Record{actOn(fmt.Sprint(k), kind, site), {Behind: seed%2 == 0}, {CaughtUp: seed == 4}, {}, {}}
			entries = append(entries, entry, logEntry{entry.stampMs, records[random.IntN(len(records))]})
		}
		checkResumes(t, layout, entries, replay(sector.New(layout, 0), entries, 0))
	}
}

func TestAnUpgradeAroundABarringChangesNoRevisionsSources(t *testing.T) {
	layout := halvedCoast()
	entries := withEveryTick(append(barringLog(), logEntry{milliseconds(25.3), actOn("release", api.Release, "a")}), 45)
	sourcesOf := func(cut *sector.Cut) (sources []string) {
		for _, tile := range cut.Tiles {
			for _, track := range tile.Tracks() {
				for _, s := range track.Sources {
					sources = append(sources, fmt.Sprint(s.Site, "/", s.Label, "@", s.TimeMs-epochMs))
				}
			}
		}
		return slices.Sorted(slices.Values(sources))
	}
	unbroken := replay(sector.New(layout, 0), entries, 0)
	for finalS := 10.0; finalS < 24; finalS++ {
		_, cuts := underNewRules(layout, 0, cutAt(unbroken, finalS, sector.FinalRevision).LastSnapshot(), entries)
		for i, cut := range cuts {
			if got, want := sourcesOf(cut), sourcesOf(unbroken[len(unbroken)-len(cuts)+i]); !slices.Equal(got, want) {
				t.Fatalf("after the final of %v, revision %d of %d lists %v, and not %v", finalS, cut.Revision, cut.TimeMs-epochMs, got, want)
			}
		}
	}
}

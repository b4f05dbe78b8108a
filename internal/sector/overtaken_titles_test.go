package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// The vessel crosses from west to east at 50 s, and leaves the west's sight at 150 s.
func TestAVesselThatCrossesWhileFinalsArePutOffIsShown(t *testing.T) {
	always := []stall{{0, 20, 999}, {1, 20, 999}}
	for name, c := range map[string]struct {
		behind             []int
		stalls, slowFinals []stall
		ids                int
		fromS              float64 // when it is first reported
	}{
		"by the sector that gets it":      {behind: []int{1}, ids: 1},
		"since before it turned up":       {behind: []int{1}, ids: 1, fromS: 15},
		"and the mail is stopped":         {behind: []int{1}, stalls: always, ids: 2},
		"by the sector that gives it":     {behind: []int{0}, ids: 2},
		"which then falls silent":         {behind: []int{0}, stalls: []stall{{1, 70, 999}}, ids: 2},
		"by both, which make none at all": {behind: []int{0, 1}, slowFinals: always, ids: 2},
	} {
		p := newPair(borderedCoast(), promptly)
		p.stalls, p.slowFinals, p.busyUntilMs = c.stalls, c.slowFinals, milliseconds(999)
		for tenth := range 1800 {
			now := float64(tenth) / 10
			if p.tick(milliseconds(now)); tenth%10 != 0 || now < c.fromS {
				continue
			}
			for index, site := range []string{"a", "b"} {
				p.apply(index, milliseconds(now), sector.Record{Scan: &api.Scan{Site: site, TimeMs: milliseconds(now), Tracks: []api.Report{parseReport("1,e=-1000,ve=20", now)}}})
				p.apply(index, milliseconds(now), sector.Record{Behind: now == 20 && slices.Contains(c.behind, index)})
			}
		}
		ids := map[string]bool{}
		for second := 20.0; second < 179; second++ {
			tracks := slices.Concat(cutAt(p.cuts[0], second, 0).Tiles[0].Tracks(), cutAt(p.cuts[1], second, 0).Tiles[0].Tracks())
			if len(tracks) == 0 || len(tracks) > 1 && (tracks[0].ID == tracks[1].ID || (tracks[0].Flags|tracks[1].Flags)&api.Border == 0) {
				t.Errorf("%s: second %v has %+v", name, second, tracks)
				break
			}
			ids[tracks[len(tracks)-1].ID] = true
		}
		if len(ids) != c.ids {
			t.Errorf("%s: it had the ids %v, want %d", name, ids, c.ids)
		}
	}
}

// The west skips while a live step is held behind a final that waits for the east, and its log then stops.
// That step once came to wait for itself, so without the fix this test never ends.
func TestASkipBehindAWaitingFinalLeavesItsLiveStepAFinalToRestOn(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.outages = []stall{{1, 19.4, 100}}
	p.sail(0, 21)
	p.apply(0, milliseconds(21.2), sector.Record{Act: &api.Act{ID: "1", Kind: api.Skip}})
	p.sail(25, 28)
	for _, second := range []float64{21, 27} {
		if len(cutAt(p.cuts[0], second, 0).Tiles[0].Tracks()) == 0 {
			t.Errorf("second %v has no tracks", second)
		}
	}
}

// The east first hears the west's name for the vessel while its live steps overtake its finals. When those catch up, the vessel has just crossed.
func TestAVesselThatEachSectorHasNamedIsFlaggedUntilOneGivesWay(t *testing.T) {
	doubled := 0
	for caughtUpS := 52.0; caughtUpS < 64; caughtUpS += 4 {
		p := newPair(borderedCoast(), promptly)
		p.stalls, p.outages, p.busyUntilMs = []stall{{1, 0, 16}}, []stall{{1, 16, 22}}, milliseconds(caughtUpS)
		p.sailOne("1,e=-60,ve=2", [2]float64{}, 80, nil)
		for second := 23; second < 79; second++ {
			s := p.sightingAt(second, 0)
			if doubled += s.tracks / 2; s.tracks == 0 || s.tracks == 2 && s.flagged == 0 {
				t.Errorf("it caught up at %v s, and second %d has %+v", caughtUpS, second, s)
			}
		}
	}
	if doubled == 0 {
		t.Error("the vessel was never doubled, so this tests nothing")
	}
}

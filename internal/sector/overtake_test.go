package sector_test

import (
	"cmp"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// sailThroughOutage has both sectors go down, and the east stay down for longer.
func sailThroughOutage(eastBackS float64, meanwhile sector.Record) *pair {
	p := newPair(borderedCoast(), promptly)
	p.outages, p.busyUntilMs = []stall{{0, 20, 30}, {1, 19.4, eastBackS}}, milliseconds(55)
	p.sail(0, 36)
	p.apply(0, milliseconds(36), meanwhile)
	p.sail(36, 42)
	if meanwhile.Act != nil {
		p.apply(0, milliseconds(42), sector.Record{Act: &api.Act{ID: "again", Kind: meanwhile.Act.Kind}})
	}
	p.sail(42, 62)
	return p
}

func inOrderOfVersion(cuts []*sector.Cut) []*sector.Cut {
	return slices.SortedFunc(slices.Values(cuts), func(a, b *sector.Cut) int { return cmp.Compare(a.Version, b.Version) })
}

func TestLivePicturesGoOnWhileFinalsWaitAndAreFixedOnceHandedOut(t *testing.T) {
	for _, meanwhile := range []sector.Record{{}, {Act: &api.Act{ID: "1", Kind: api.Skip}}} {
		p := sailThroughOutage(44, meanwhile)
		west, drawnAtOnce, overtaken, revised := sector.New(p.layout, 0), []string(nil), 0, 0
		for _, entry := range p.logs[0] {
			cuts := west.Apply(entry.stampMs, entry.record).Cuts
			drawnAtOnce = append(drawnAtOnce, describe(cuts)...)
			for _, cut := range cuts {
				switch lateMs := entry.stampMs - cut.DueMs(); {
				case cut.Final && lateMs > 10_000:
					overtaken++
				case cut.Revision == 0 && cut.TimeMs > milliseconds(30) && (lateMs > 0 || len(cut.Tiles[0].Tracks()) == 0):
					t.Errorf("revision 0 of %d came %d ms late, with %d tracks", cut.TimeMs, lateMs, len(cut.Tiles[0].Tracks()))
				case !cut.Eager() && cut.DueMs() > milliseconds(55):
					revised++
				}
			}
		}
		if overtaken == 0 || revised == 0 || west.Overtakes() || !slices.Equal(drawnAtOnce, describe(p.cuts[0])) {
			t.Errorf("%d finals were overtaken, %d revisions followed, and the pictures may depend on when they are drawn", overtaken, revised)
		}
	}
}

func TestASectorResumesToTheSameBytesWhileItsFinalsAreOvertaken(t *testing.T) {
	for eastBackS, meanwhile := range map[float64]sector.Record{44: {}, 100: {Act: &api.Act{ID: "1", Kind: api.Skip}}} {
		p := sailThroughOutage(eastBackS, meanwhile)
		checkResumesOvertaken(t, p.layout, p.logs[0], inOrderOfVersion(replay(sector.New(p.layout, 0), p.logs[0], 0)))
	}
}

func checkResumesOvertaken(t *testing.T, layout *coast.Layout, entries []logEntry, cuts []*sector.Cut) {
	t.Helper()
	want := describe(cuts)
	for i, cut := range cuts {
		if !cut.Resumable() {
			if cut.Final && cut.TimeMs%5000 == 4000 {
				t.Errorf("the final of %d ends a round, and has no checkpoint", cut.TimeMs)
			}
			continue
		}
		resumed := must(sector.Open(layout, 0, cut.Snapshot()))
		if fromMs, _ := resumed.ReplayFromMs(); !slices.Equal(describe(inOrderOfVersion(replay(resumed, entries, fromMs))), want[i+1:]) {
			t.Errorf("it goes on otherwise after the snapshot of %d", cut.TimeMs)
		}
	}
}

// The west's log stops while a live step is held behind a final that waits for the east.
func TestALiveStepThatWasHeldGoesOnWithoutItsFinal(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.outages = []stall{{0, 21.3, 25}, {1, 19.4, 100}}
	p.sail(0, 28)
	held := slices.DeleteFunc(slices.Clone(p.cuts[0]), func(c *sector.Cut) bool { return c.DueMs() != sector.CutMs(milliseconds(21), 0) })
	if len(held) != 1 || !held[0].OutOfOrder() || len(held[0].Tiles[0].Tracks()) == 0 || p.sectors[0].Wait().Empty() {
		t.Errorf("the step has %d cuts, and the wait is %+v", len(held), p.sectors[0].Wait())
	}
}

// A sector that has paused gives vessels away as from seconds that have passed. Its letters are soon on time again, but its notices
// wait for its finals.
func TestAVesselThatCrossesAroundAPauseIsShownOrItsMailIsUnheard(t *testing.T) {
	for _, vessel := range []string{"1,e=-170,ve=10", "1,e=-200,ve=10", "1,e=-400,ve=20"} {
		for paused := range 2 {
			for untilS := 23.0; untilS < 45; untilS += 1.9 {
				p := newPair(borderedCoast(), func(int64) []int64 { return []int64{300} })
				p.outages, p.slowFinals = []stall{{paused, 20, untilS}}, []stall{{paused, 20, untilS + 4}}
				p.sailOne(vessel, [2]float64{0, 100}, 65, nil) // only the west's site sees it
				for second := int(untilS) + 1; second < 64; second++ {
					s := p.sightingAt(second, 0)
					if s.tracks == 0 && s.unheard == 0 || s.tracks == 2 && s.flagged == 0 || second > int(untilS)+15 && s.unheard > 0 {
						t.Errorf("%s: sector %d paused until %.1f s, and revision 0 of second %d has %+v", vessel, paused, untilS, second, s)
					}
				}
			}
		}
	}
}

func TestNoIDIsShownTwiceWhileOneSectorsFinalsCatchUp(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.outages, p.busyUntilMs = []stall{{0, 20, 30}}, milliseconds(45)
	p.sail(0, 50)
	for second := 31.0; second < 49; second++ {
		var ids []string
		for _, cuts := range p.cuts {
			for _, track := range cutAt(cuts, second, 0).Tiles[0].Tracks() {
				ids = append(ids, track.ID)
			}
		}
		handsOver := second == 45 && p.sightingAt(45, 0).unheard > 0 // word that the west has caught up is on its way
		if slices.Sort(ids); len(slices.Compact(slices.Clone(ids))) < len(ids) || len(ids) < len(crossers) && !handsOver {
			t.Errorf("second %v has %v", second, ids)
		}
	}
}

package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func TestASectorThatLeavesItsFinalsMakesTheSameLiveCutsOfAStormyLog(t *testing.T) {
	sector.PanicAt(t, "poison", true, true)
	compared := 0
	for seed := *stormyFirstSeed; seed < *stormyFirstSeed+*stormySeeds; seed++ {
		w := newStormyWorld(seed, 150)
		for index, entries := range w.logs {
			whole, liveOnly := sector.New(w.layout, index), (*sector.Sector)(nil)
			for at, entry := range entries {
				entry.record.CaughtUp = entry.record.CaughtUp && at%4 == 0 // so that much can happen meanwhile
				if liveOnly == nil && whole.PutsFinalsOff() {
					liveOnly = whole.Clone()
					liveOnly.LeaveFinals()
				}
				want := whole.Apply(entry.stampMs, entry.record)
				if !whole.PutsFinalsOff() || liveOnly == nil {
					liveOnly = nil
					continue
				}
				got := liveOnly.Apply(entry.stampMs, entry.record)
				want.Cuts, compared = slices.DeleteFunc(want.Cuts, func(c *sector.Cut) bool { return c.Final }), compared+len(got.Cuts)
				if why := firstStormyDifference(describeStormy(got.Cuts), describeStormy(want.Cuts)); why != "" || !slices.Equal(got.Verdicts, want.Verdicts) {
					t.Fatalf("seed %d, sector %d, record %d: the verdicts differ, or %s", seed, index, at, why)
				}
			}
		}
	}
	if compared == 0 {
		t.Error("no finals were put off")
	}
}

func TestASectorThatDividesWithItsFinalsPutOffShowsEachVesselAndNoIDTwice(t *testing.T) {
	for first, name := range []string{"the west catches up first", "the east does", "neither does"} {
		t.Run(name, func(t *testing.T) { divideWithFinalsPutOff(t, first) })
	}
}

func divideWithFinalsPutOff(t *testing.T, first int) {
	defer func(usual []string) { crossers = usual }(crossers)
	crossers = append(slices.Clip(crossers), "8,e=-72,n=2500,ve=3", "9,e=72,n=3000,ve=-3") // which cross after the last final of the whole
	p := newPair(halvedCoast(), promptly)
	p.busyUntilMs, p.slowFinals = milliseconds(55), []stall{{0, 18, 53}, {1, 18, 53}}
	p.sail(0, 18)
	p.apply(0, milliseconds(18), sector.Record{Behind: true})
	p.apply(0, milliseconds(18), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}})
	if p.sail(18, 36); first < len(p.sectors) {
		p.slowFinals[first].untilS = 36
		p.apply(first, milliseconds(36), sector.Record{CaughtUp: true})
	}
	p.sail(36, 70)
	everShown, accounted := map[string]bool{}, map[string]bool{}
	for second := 30.0; second < 69; second++ {
		byLabel := map[string][]api.Track{}
		for index, cuts := range p.cuts {
			cut := cutAt(cuts, second, 0)
			if second < 55 && index != first && cut.RestsOnMs() > milliseconds(18) {
				t.Fatalf("second %v waits for finals that were put off", second)
			}
			for _, track := range cut.Tiles[0].Tracks() {
				byLabel[track.Sources[0].Label] = append(byLabel[track.Sources[0].Label], track)
			}
		}
		for label, tracks := range byLabel {
			if len(tracks) > 1 && (tracks[0].ID == tracks[1].ID || (tracks[0].Flags|tracks[1].Flags)&api.Border == 0) {
				t.Errorf("second %v has vessel %s twice, under one id or with no flag", second, label)
			}
			for _, track := range tracks {
				if accounted[track.ID] = accounted[track.ID] || second == 68; len(tracks) == 1 { // a flagged double can end unlisted
					everShown[track.ID] = true
				}
				for _, former := range track.Was {
					accounted[former] = true
				}
			}
		}
		handsOver := (second == 54 || second == 55) && p.sightingAt(int(second), 0).unheard > 0 // the other half is just catching up
		if len(byLabel) != len(crossers) && !handsOver {
			t.Errorf("second %v has only %d vessels", second, len(byLabel))
		}
	}
	for id := range everShown {
		// A half that has caught up alone hears no notices, and so takes the vessels in its waters under new ids.
		if !accounted[id] || first == len(p.sectors) && len(everShown) > len(crossers) {
			t.Errorf("%d vessels had %d ids, and %s stays or is listed in was: %v", len(crossers), len(everShown), id, accounted[id])
		}
	}
	p.checkResumesAt(t, 19, 34)
}

func (p *pair) checkResumesAt(t *testing.T, seconds ...float64) {
	for index, entries := range p.logs {
		cuts := inOrderOfVersion(replay(sector.New(p.layout, index), entries, 0))
		for _, second := range seconds {
			at := slices.Index(cuts, cutAt(cuts, second, sector.FinalRevision))
			resumed := must(sector.Open(p.layout, index, cuts[at].Snapshot()))
			if fromMs, _ := resumed.ReplayFromMs(); !slices.Equal(describe(inOrderOfVersion(replay(resumed, entries, fromMs))), describe(cuts[at+1:])) {
				t.Errorf("half %d goes on otherwise after the snapshot of second %v", index, second)
			}
		}
	}
}

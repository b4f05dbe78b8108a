package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// stall stops the mail to one sector for a time.
type stall struct {
	to            int
	fromS, untilS float64
}

func isStalled(stalls []stall, to int, nowMs int64) bool {
	return slices.ContainsFunc(stalls, func(s stall) bool {
		return s.to == to && milliseconds(s.fromS) <= nowMs && nowMs < milliseconds(s.untilS)
	})
}

// sailWithStalls loses the mail of its stalls. It has each sector's site report one vessel, in the seconds from its first.
func sailWithStalls(vessel string, firstS [2]float64, untilS int, stalls ...stall) *pair {
	return newPair(borderedCoast(), promptly).sailOne(vessel, firstS, untilS, stalls)
}

func (p *pair) sailOne(vessel string, firstS [2]float64, untilS int, losses []stall) *pair {
	for tenth := range 10 * untilS {
		now := float64(tenth) / 10
		p.underWay = slices.DeleteFunc(p.underWay, func(one parcel) bool {
			return isStalled(losses, one.to, milliseconds(now))
		})
		p.tick(milliseconds(now))
		for index, site := range []string{"a", "b"} {
			if tenth%10 == 0 && now >= firstS[index] {
				p.apply(index, milliseconds(now), sector.Record{Scan: &api.Scan{Site: site, TimeMs: milliseconds(now), Tracks: []api.Report{parseReport(vessel, now)}}})
			}
		}
	}
	return p
}

// finalsOf returns both sectors' tracks of a second.
func (p *pair) finalsOf(second int) (tracks []api.Track) {
	for _, cuts := range p.cuts {
		tracks = append(tracks, cutAt(cuts, float64(second), sector.FinalRevision).Tiles[0].Tracks()...)
	}
	return tracks
}

// unlisted returns the ids that the finals stop showing, and that no track lists in `was` within some seconds.
func (p *pair) unlisted(untilS, withinS int) (ids []string) {
	for second := 5; second < untilS; second++ {
		for _, former := range p.finalsOf(second) {
			var later []api.Track
			for next := second + 1; next <= min(second+withinS, untilS); next++ {
				later = append(later, p.finalsOf(next)...)
			}
			if !slices.ContainsFunc(later, func(t api.Track) bool { return t.ID == former.ID || slices.Contains(t.Was, former.ID) }) {
				ids = append(ids, former.ID)
			}
		}
	}
	return ids
}

func TestAnIDThatGivesWayToANeighboursIsListedInWas(t *testing.T) {
	for name, c := range map[string]struct {
		vessel  string
		stalls  []stall
		withinS int
	}{
		"on the border":                  {"1,e=0", []stall{{0, 0, 60}, {1, 0, 60}}, 1},
		"just across":                    {"1,e=-40,ve=1.5", []stall{{0, 0, 60}, {1, 0, 60}}, 1},
		"the west hears first":           {"1,e=-40,ve=1.5", []stall{{0, 0, 60}, {1, 0, 90}}, 45},
		"the east hears first":           {"1,e=-40,ve=1.5", []stall{{0, 0, 90}, {1, 0, 60}}, 45},
		"given away, and nobody hears":   {"1,e=-300,ve=10", []stall{{0, 0, 70}, {1, 0, 70}}, 45},
		"its holder is taken for silent": {"1,e=-60,ve=1.5", []stall{{1, 25, 70}}, 1},
	} {
		p := sailWithStalls(c.vessel, [2]float64{}, 130, c.stalls...)
		if ids := p.unlisted(115, c.withinS); len(ids) > 0 || len(p.finalsOf(115)) != 1 {
			t.Errorf("%s: %v ended, and no track lists that. In the end there are %d", name, ids, len(p.finalsOf(115)))
		}
	}
}

// The vessel is 3 km into the east's waters, and out of the west's sight, before any mail comes.
func TestAnIDIsListedThoughItsSectorLostTheVesselBeforeTheMailResumed(t *testing.T) {
	for _, vessel := range []string{"1,e=-600,ve=15", "1,e=-600,ve=15,mmsi=235000001"} {
		checkListedAfterStall(t, vessel, 250)
	}
}

func TestAVesselStaysReacquiredAcrossABorder(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	for tenth := range 1800 {
		now := float64(tenth) / 10
		if p.tick(milliseconds(now)); tenth%10 == 0 && (now < 30 || now > 70) {
			p.apply(0, milliseconds(now), sector.Record{Scan: &api.Scan{Site: "a", TimeMs: milliseconds(now), Tracks: []api.Report{parseReport("1,e=-1200,ve=10", now)}}})
		}
	}
	tracks := cutAt(p.cuts[1], 165, sector.FinalRevision).Tiles[0].Tracks()
	if len(tracks) != 1 || tracks[0].ID != p.finalsOf(20)[0].ID || tracks[0].Flags&api.Reacquired == 0 {
		t.Errorf("the east shows %+v", tracks)
	}
}

// sighting is what both sectors say at one moment.
type sighting struct{ tracks, flagged, unheard int }

func (p *pair) sightingAt(second, revision int) (s sighting) {
	var tiles []*sector.Tile
	for _, cut := range slices.Concat(p.cuts...) {
		if cut.Version == sector.Version(milliseconds(float64(second)), revision) {
			tiles = append(tiles, cut.Tiles...)
		}
	}
	for _, tile := range tiles {
		picture, _ := tile.Picture()
		s.tracks, s.unheard = s.tracks+len(picture.Tracks), s.unheard+len(picture.Unheard)
		for _, track := range picture.Tracks {
			if track.Flags&api.Border != 0 {
				s.flagged++
			}
		}
	}
	return s
}

func TestWhatStalledMailDoublesIsFlaggedAndWhatItHidesIsUnheard(t *testing.T) {
	doubled, missing := 0, 0
	for _, vessel := range []string{"1,e=-300,ve=10", "1,e=-600,ve=10", "1,e=-60,ve=1.5", "1,e=500,ve=-12", "1,e=0"} {
		for _, stalls := range [][]stall{{{0, 0, 70}, {1, 0, 70}}, {{0, 25, 70}, {1, 25, 70}}, {{0, 25, 70}}, {{1, 25, 70}}, {{0, 34, 41}, {1, 34, 41}}} {
			p := newPair(borderedCoast(), promptly)
			p.stalls = stalls
			p.sailOne(vessel, [2]float64{}, 110, nil)
			for second := 5; second < 98; second++ {
				for _, revision := range []int{0, sector.FinalRevision} {
					s, cutS := p.sightingAt(second, revision), float64(second+revision)
					calm := second > 15 && cutS < stalls[0].fromS || cutS > stalls[0].untilS+10
					if s.tracks == 2 && s.flagged == 0 || s.tracks == 0 && s.unheard == 0 || calm && (s.flagged > 0 || revision == 0 && s.unheard > 0) {
						t.Errorf("%s with the stalls %v: revision %d of second %d has %+v", vessel, stalls, revision, second, s)
					}
					doubled, missing = doubled+s.tracks/2, missing+max(0, 1-s.tracks)
				}
			}
		}
	}
	if doubled == 0 || missing == 0 {
		t.Errorf("the stalls doubled a vessel %d times and hid one %d times, so they do not test both", doubled, missing)
	}
}

// Only the west's site hears the vessel, which lies in the east.
func TestAFinalThatLacksAReportSaysWhoseMailThatWas(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.stalls = []stall{{1, 0, 40}}
	p.sailOne("1,mmsi=235000001,e=4000", [2]float64{0, 60}, 40, nil)
	if final, _ := cutAt(p.cuts[1], 20, sector.FinalRevision).Tiles[0].Picture(); len(final.Tracks) != 0 || !slices.Equal(final.Unheard, []string{"s1"}) {
		t.Errorf("the east's final is %+v", final)
	}
}

func TestStalledMailFlagsNoVesselFarFromTheBorder(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.stalls = []stall{{0, 0, 40}, {1, 0, 40}}
	if s := p.sailOne("1,e=2100", [2]float64{}, 40, nil).sightingAt(20, 0); s != (sighting{tracks: 1, unheard: 2}) {
		t.Errorf("the pictures have %+v", s)
	}
}

func checkListedAfterStall(t *testing.T, vessel string, stallS int) {
	p := sailWithStalls(vessel, [2]float64{}, stallS+40, stall{0, 0, float64(stallS)}, stall{1, 0, float64(stallS)})
	if id, tracks := p.finalsOf(10)[0].ID, p.finalsOf(stallS+25); len(tracks) != 1 || !slices.Contains(tracks[0].Was, id) {
		t.Errorf("%s was %s, and the tracks are now %+v", vessel, id, tracks)
	}
}

func TestAShipsIDIsListedAfterALongStall(t *testing.T) {
	checkListedAfterStall(t, "1,e=-600,ve=10,mmsi=235000001", 1200)
	checkListedAfterStall(t, "1,e=-600,ve=20,mmsi=235000001", 1500) // it is 29 km from the border by then
	checkListedAfterStall(t, "1,e=-600,ve=4,mmsi=235000001", 3600)
}

func TestAShipsIDIsListedAfterAStallOfHours(t *testing.T) {
	checkListedAfterStall(t, "1,e=-600,ve=8,mmsi=235000001", 4200)
}

func TestADarkBoatsIDIsACandidateAfterALongStall(t *testing.T) {
	const stallS = 2500
	p := sailWithStalls("1,e=-600,ve=6", [2]float64{}, stallS+40, stall{0, 0, stallS}, stall{1, 0, stallS})
	if id, tracks := p.finalsOf(10)[0].ID, p.finalsOf(stallS+25); len(tracks) != 1 || !slices.Contains(tracks[0].MaybeWas, id) {
		t.Errorf("it was %s, and the tracks are now %+v", id, tracks)
	}
}

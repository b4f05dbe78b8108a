package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// stall stops the mail to one sector for a time, and loses it.
type stall struct {
	to            int
	fromS, untilS float64
}

// sailWithStalls has each sector's site report one vessel, in the seconds from its first.
func sailWithStalls(vessel string, firstS [2]float64, untilS int, stalls ...stall) *pair {
	p := newPair(borderedCoast(), promptly)
	for tenth := range 10 * untilS {
		now := float64(tenth) / 10
		p.underWay = slices.DeleteFunc(p.underWay, func(one parcel) bool {
			return slices.ContainsFunc(stalls, func(s stall) bool { return s.to == one.to && s.fromS <= now && now < s.untilS })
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

func TestSectorsThatCannotHearEachOtherShowACrossingVesselOnceAndNameItsFormerID(t *testing.T) {
	known.Bug(t, "S-25")
	p := sailWithStalls("1,e=-300,ve=10", [2]float64{}, 90, stall{0, 0, 90}, stall{1, 0, 90})
	for second := 5; second < 75; second++ {
		if tracks := p.finalsOf(second); len(tracks) != 1 {
			t.Errorf("the finals of second %d show it %d times", second, len(tracks))
		}
	}
	if ids := p.unlisted(75, 1); len(ids) > 0 {
		t.Errorf("%v ended, and no track lists that", ids)
	}
}

// Only the west's site hears the vessel, which lies in the east.
func TestAReportIsShownThoughItsHomeCannotReachItsWaters(t *testing.T) {
	known.Bug(t, "S-25")
	p := sailWithStalls("1,mmsi=235000001,e=4000", [2]float64{0, 60}, 40, stall{1, 0, 40})
	if len(p.finalsOf(20)) != 1 {
		t.Error("its reports were accepted, and no final shows it")
	}
}

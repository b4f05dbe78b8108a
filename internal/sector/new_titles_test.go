package sector_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// arrival is a vessel that appears at some second, some metres east of the border. The west's site puts it aside by a little,
// and the east's, which is 3 s late, as far the other way.
type arrival struct{ fromS, eastM, ve, asideDeg float64 }

// sail runs a minute. If the sector divides, that is at second 30.
func (v arrival) sail(divides bool) *pair {
	p := newPair(borderedCoast(), promptly)
	if divides {
		p = newPair(halvedCoast(), promptly)
		p.apply(0, milliseconds(0), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}})
	}
	for tenth := range 600 {
		nowMs := milliseconds(float64(tenth) / 10)
		p.tick(nowMs)
		for k, site := range []string{"a", "b"} {
			if second := float64(tenth/10 - 3*k); tenth%10 == 0 && second >= v.fromS {
				report := parseReport(fmt.Sprintf("1,e=%g,ve=%g", v.eastM-v.ve*v.fromS, v.ve), second)
				report.Lon += v.asideDeg * float64(2*k-1)
				p.apply(k*(len(p.sectors)-1), nowMs, sector.Record{Scan: &api.Scan{Site: site, TimeMs: milliseconds(second), Tracks: []api.Report{report}}})
			}
		}
	}
	return p
}

// shown returns its ids from when both sites have reported it.
func (v arrival) shown(t *testing.T, divides bool) map[moment][]string {
	t.Helper()
	all, ids := v.sail(divides).shown(t), map[moment][]string{}
	for second := int64(v.fromS) + 3; second < 48; second++ {
		for _, at := range []moment{{second, 0}, {second - 1, sector.FinalRevision}} {
			ids[at] = all[at]["1"]
		}
	}
	return ids
}

// wantShownOnce excuses only a double that is flagged, before both sectors can know the vessel's title.
func wantShownOnce(t *testing.T, v arrival, divides bool) {
	t.Helper()
	p := v.sail(divides)
	p.shown(t)
	for second := int(v.fromS) + 3; second < 48; second++ {
		for _, at := range [][2]int{{second, 0}, {second - 1, sector.FinalRevision}} {
			s := p.sightingAt(at[0], at[1])
			excused := s.tracks <= 2 && s.flagged > 0 && at[0]+at[1] <= int(v.fromS)+14 && math.Abs(v.eastM+v.ve*(float64(at[0])-v.fromS)) < 200
			if (s.tracks != 1 || s.flagged > 0) && !excused {
				t.Errorf("%+v: revision %d of second %d has %+v", v, at[1], at[0], s)
			}
		}
	}
}

func TestAVesselThatAppearsJustBeforeItCrossesIsShownOnceOrFlagged(t *testing.T) {
	for _, v := range []arrival{{22, -60, 8, 0}, {22, -10, 8, 0}, {22, 3, 0, 0}, {18, -30, 8, 0}, {28, -60, 8, 0}} {
		wantShownOnce(t, v, false)
		wantShownOnce(t, v, true)
	}
}

func TestAnIDThatWasMadeUpJustBeforeADivisionIsNotShownByBothHalves(t *testing.T) {
	for at, ids := range (arrival{28, 3, 0, 0.0001}).shown(t, true) {
		if len(slices.Compact(slices.Clone(ids))) < len(ids) {
			t.Errorf("it is %v in revision %d of second %d", ids, at.revision, at.second)
		}
	}
}

// Each sector has the other's report a moment after its own, so their first estimates lie on either side of the border.
func TestAVesselThatAppearsOnABorderIsNeverMissingAndIsFlaggedWhileItIsDouble(t *testing.T) {
	for _, eastM := range []float64{-200, -30, -10, -3, 0, 3, 10, 30, 200} {
		for _, v := range []arrival{{22, eastM, 0, 0.0001}, {22, eastM, 0, -0.0001}, {22, eastM, 8, 0.0001}} {
			wantShownOnce(t, v, false)
		}
	}
}

// The east shows a vague newcomer that lies in the west's waters, until it hears the west's claim.
func TestAnIDWithoutATitleIsListedAsSoonAsItGivesWay(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	for tenth := range 400 {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); tenth%10 == 0 && tenth >= 100 {
			reports := []api.Report{parseReport("1,e=-100,sigma=80", 0)}
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: reports}})
		}
	}
	finalAt := func(index, second int) []api.Track {
		picture, _ := cutAt(p.cuts[index], float64(second), sector.FinalRevision).Tiles[0].Picture()
		return picture.Tracks
	}
	for second := 11; second < 28; second++ {
		if east := finalAt(1, second-1); len(east) == 1 && len(finalAt(1, second)) == 0 {
			if west := finalAt(0, second); len(west) != 1 || !slices.Contains(west[0].Was, east[0].ID) {
				t.Errorf("%s is gone in second %d, and the west has %+v", east[0].ID, second, west)
			}
			return
		}
	}
	t.Error("the east never gave way")
}

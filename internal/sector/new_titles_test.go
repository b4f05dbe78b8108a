package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// arrival is a vessel that appears at some second, some metres east of the border. The west's site puts it aside by a little,
// and the east's, which is 3 s late, as far the other way.
type arrival struct{ fromS, eastM, ve, asideDeg float64 }

// shown returns its ids from when both sites have reported it. If the sector divides, that is at second 30.
func (v arrival) shown(t *testing.T, divides bool) map[moment][]string {
	t.Helper()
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
	all, ids := p.shown(t), map[moment][]string{}
	for second := int64(v.fromS) + 3; second < 48; second++ {
		for _, at := range []moment{{second, 0}, {second - 1, sector.FinalRevision}} {
			ids[at] = all[at]["1"]
		}
	}
	return ids
}

func wantShownOnce(t *testing.T, v arrival, divides bool) {
	t.Helper()
	for at, ids := range v.shown(t, divides) {
		if len(ids) != 1 {
			t.Errorf("%+v is %v in revision %d of second %d", v, ids, at.revision, at.second)
		}
	}
}

func TestAVesselThatAppearsJustBeforeItCrossesIsShownOnce(t *testing.T) {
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
func TestAVesselThatAppearsOnABorderIsShownOnce(t *testing.T) {
	known.Bug(t, "S-31")
	wantShownOnce(t, arrival{22, 3, 0, 0.0001}, false)
	wantShownOnce(t, arrival{22, -3, 0, -0.0001}, false)
}

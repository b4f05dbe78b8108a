package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// A ship 2.6 km short of the border is next heard 2.6 km beyond it. Only the first case, with the same receiver and label, is doubted.
func TestALeapOverABorderIsDoubtedUnderAnotherLabelOrAtAnotherReceiver(t *testing.T) {
	known.Bug(t, "T-52")
	const leapS, endS = 30, 60
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	c.Sites[0].Kind, c.Sites[1].Kind = coast.AIS, coast.AIS
	type hearing struct {
		home   int
		report string
	}
	for _, next := range []hearing{{0, "1,e=2600"}, {0, "2,e=2600"}, {1, "1,e=2600"}} {
		p, heard := newPair(coast.NewLayout(c), promptly), hearing{0, "1,e=-2600"}
		for tenth := range 10 * (endS + 1) {
			nowMs, second := milliseconds(float64(tenth)/10), tenth/10
			if second == leapS {
				heard = next
			}
			if p.tick(nowMs); tenth%10 == 0 {
				reports := parseReports(second, heard.report+",mmsi=235000001")
				p.apply(heard.home, nowMs, sector.Record{Scan: &api.Scan{Site: c.Sites[heard.home].ID, TimeMs: nowMs, Tracks: reports}})
			}
		}
		if flags := cutAt(p.cuts[1], endS, 0).Tiles[0].Tracks()[0].Flags; flags&(api.Disputed|api.MMSIConflict) == 0 {
			t.Errorf("heard as %+v, it has only the flags %s", next, asJSON(flags))
		}
	}
}

package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// wantDoubtedAs has a ship that is 2.6 km short of the border be next heard by some site, as some report. That is shown by one of the two sectors.
func wantDoubtedAs(t *testing.T, nextHome int, nextReport string, shownBy int) {
	t.Helper()
	const leapS, endS = 30, 60
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	c.Sites[0].Kind, c.Sites[1].Kind = coast.AIS, coast.AIS
	p, home, report := newPair(coast.NewLayout(c), promptly), 0, "1,e=-2600"
	for tenth := range 10 * (endS + 1) {
		nowMs, second := milliseconds(float64(tenth)/10), tenth/10
		if second == leapS {
			home, report = nextHome, nextReport
		}
		if p.tick(nowMs); tenth%10 == 0 {
			reports := parseReports(second, report+",mmsi=235000001")
			p.apply(home, nowMs, sector.Record{Scan: &api.Scan{Site: c.Sites[home].ID, TimeMs: nowMs, Tracks: reports}})
		}
	}
	if flags := cutAt(p.cuts[shownBy], endS, 0).Tiles[0].Tracks()[0].Flags; flags&(api.Disputed|api.MMSIConflict) == 0 {
		t.Errorf("heard by site %d as %s, it has only the flags %s", home, report, asJSON(flags))
	}
}

func TestALeapOverABorderIsDoubtedUnderAnyLabel(t *testing.T) {
	wantDoubtedAs(t, 0, "1,e=2600", 1)
	wantDoubtedAs(t, 0, "2,e=2600", 1)
}

func TestALeapWithinASectorIsDoubtedUnderAnotherLabelOrAtAnotherReceiver(t *testing.T) {
	wantDoubtedAs(t, 0, "2,e=-7800", 0)
	wantDoubtedAs(t, 1, "1,e=-7800", 0)
}

func TestALeapOverABorderIsDoubtedAtAnotherReceiver(t *testing.T) {
	wantDoubtedAs(t, 1, "1,e=2600", 1)
}

func TestNamesakesWithTheirOwnLabelsThatAreHeardByTurnsHaveNotLeapt(t *testing.T) {
	p := heardAtABorder(80, func(second int) string {
		return []string{"e=-2600", " 2,mmsi=235000001,e=2600"}[second/4%2]
	})
	for _, second := range []int{30, 34, 58, 62} {
		wantDisputed(t, p.cuts[0], second, false)
		wantDisputed(t, p.cuts[1], second, false)
	}
}

func TestNamesakesThatAreAtTimesHeardInOneSecondHaveNotLeapt(t *testing.T) {
	for _, c := range []struct{ westS, eastS, eastFromS int }{{3, 10, 10}, {10, 3, 3}, {10, 2, 4}, {2, 5, 5}} {
		p := heardAtABorder(150, func(second int) (reports string) {
			if second%c.westS == 0 {
				reports = "e=-6000"
			}
			if second%c.eastS == 0 && second >= c.eastFromS {
				reports += " 2,mmsi=235000001,e=6000"
			}
			return reports
		})
		for second := 30; second < 130 && !t.Failed(); second++ {
			wantDisputed(t, p.cuts[0], second, false)
			wantDisputed(t, p.cuts[1], second, false)
		}
	}
}

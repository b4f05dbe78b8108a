package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// heardAtABorder runs two sectors for some seconds, in each of which a receiver may have one report, as parseReports reads it.
func heardAtABorder(seconds int, heard func(second int) string) *pair {
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	c.Sites[0].Kind, c.Sites[1].Kind = coast.AIS, coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	for tenth := range 10 * seconds {
		nowMs, second := milliseconds(float64(tenth)/10), tenth/10
		if p.tick(nowMs); tenth%10 == 0 && heard(second) != "" {
			reports := parseReports(second, "1,mmsi=235000001,"+heard(second))
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: reports}})
		}
	}
	return p
}

// wantDisputed checks the one track that a sector has in the first and the final revision of a second.
func wantDisputed(t *testing.T, cuts []*sector.Cut, second int, want bool) {
	t.Helper()
	for _, cut := range []*sector.Cut{cutAt(cuts, float64(second), 0), cutAt(cuts, float64(second), sector.FinalRevision)} {
		tracks := cut.Tiles[0].Tracks()
		if len(tracks) != 1 || tracks[0].Flags&api.Disputed != 0 != want || tracks[0].Cov[0]+tracks[0].Cov[4] > 500*500 != want {
			t.Errorf("revision %d of second %d has %+v", cut.Revision, second, tracks)
		}
	}
}

// It leaps 4 km short of the border and leaps back 2.5 km beyond it. After a gap it is heard there, or in the first sector again.
func TestALeapThatIsUndoneBeyondABorderStaysUndone(t *testing.T) {
	for index, after := range []struct {
		second int
		report string
	}{{750, "e=-3000"}, {480, "e=-4500,ve=20"}} {
		p := heardAtABorder(after.second+50, func(second int) string {
			switch {
			case second >= after.second:
				return after.report
			case second >= 375:
				return ""
			case second >= 20 && second < 350:
				return "e=-4500,ve=20,n=1000"
			}
			return "e=-4500,ve=20"
		})
		wantDisputed(t, p.cuts[1], 340, true)
		wantDisputed(t, p.cuts[index], after.second+30, false)
	}
}

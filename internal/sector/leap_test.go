package sector_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// heardAtABorder runs two sectors for some seconds, in each of which a receiver may have reports, as parseReports reads them.
// The first is given its label and MMSI, and is left out if it is blank.
func heardAtABorder(seconds int, heard func(second int) string) *pair {
	const first = "1,mmsi=235000001,"
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	c.Sites[0].Kind, c.Sites[1].Kind = coast.AIS, coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	for tenth := range 10 * seconds {
		nowMs, second := milliseconds(float64(tenth)/10), tenth/10
		if p.tick(nowMs); tenth%10 == 0 && heard(second) != "" {
			reports := parseReports(second, strings.Fields(strings.TrimPrefix(first+heard(second), first+" "))...)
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

// overTheBorder is a ship 2.6 km short of the border, whose broadcast lies 2.6 km beyond it in some seconds.
func overTheBorder(lies func(second int) bool) func(int) string {
	return func(second int) string {
		if lies(second) {
			return "e=2600"
		}
		return "e=-2600"
	}
}

func TestALeapOverABorderIsDoubtedUntilItIsUndone(t *testing.T) {
	for _, c := range []struct {
		name    string
		seconds int
		lies    func(second int) bool
	}{
		{"for good", 200, func(s int) bool { return s >= 30 }},
		{"out, back and out", 120, func(s int) bool { return s >= 10 && s < 30 || s >= 50 }},
		{"one stray fix", 80, func(s int) bool { return s == 30 }},
		{"soon back", 100, func(s int) bool { return s >= 30 && s < 50 }},
		{"back after minutes", 360, func(s int) bool { return s >= 30 && s < 200 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, index := heardAtABorder(c.seconds+15, overTheBorder(c.lies)), 0
			if c.lies(c.seconds) {
				index = 1
			}
			wantDisputed(t, p.cuts[index], c.seconds, c.lies(c.seconds))
		})
	}
}

// A label passes to a second ship with the same MMSI, while another label still has the first.
func TestANamesakeBeyondABorderIsNotTakenForALeap(t *testing.T) {
	p := heardAtABorder(100, func(second int) string {
		return fmt.Sprintf("%s 2,mmsi=235000001,e=-2600", overTheBorder(func(s int) bool { return s >= 30 })(second))
	})
	wantDisputed(t, p.cuts[0], 80, false)
	wantDisputed(t, p.cuts[1], 80, false)
}

func TestALeapOverABorderIsDoubtedAtOnce(t *testing.T) {
	wantDisputed(t, heardAtABorder(50, overTheBorder(func(s int) bool { return s >= 30 })).cuts[1], 31, true)
}

func TestALeapOverABorderInAShortSilenceIsDoubted(t *testing.T) {
	p := heardAtABorder(200, func(second int) string {
		switch {
		case second < 30:
			return "e=-3000"
		case second < 135: // its receiver is silent too, so its local track lasts 90 s
			return ""
		}
		return "e=4000"
	})
	wantDisputed(t, p.cuts[1], 180, true)
}

// Its receiver goes on reporting another ship, so its own local track soon ends.
func TestALeapOverABorderIsDoubtedThoughItsStrandHasEnded(t *testing.T) {
	for _, silentS := range []int{15, 60} {
		p := heardAtABorder(130, func(second int) string {
			const other = " 2,mmsi=235000002,e=-6000"
			if second >= 30 && second < 30+silentS {
				return other
			}
			return overTheBorder(func(s int) bool { return s >= 30 })(second) + other
		})
		wantDisputed(t, p.cuts[1], 31+silentS, true)
		wantDisputed(t, p.cuts[1], 115, true)
	}
}

func TestNamesakesThatAreHeardByTurnsFarApartAreNotDoubted(t *testing.T) {
	p := heardAtABorder(80, func(second int) string { return []string{"e=-15000", "e=15000,vn=5"}[second/4%2] })
	wantDisputed(t, p.cuts[0], 58, false)
	wantDisputed(t, p.cuts[1], 62, false)
}

func TestAHomeThatResumesStillMarksALeap(t *testing.T) {
	p := heardAtABorder(70, func(second int) string { return map[int]string{9: "e=2600", 10: "e=2600", 40: "e=-2600"}[second] })
	resumed := must(sector.Open(p.layout, 0, cutAt(p.cuts[0], 24, sector.FinalRevision).Snapshot()))
	fromMs, _ := resumed.ReplayFromMs()
	wantDisputed(t, replay(resumed, p.logs[0], fromMs), 45, true)
}

func TestABroadcastThatFlitsOverABorderIsDoubted(t *testing.T) {
	wantDisputed(t, heardAtABorder(80, overTheBorder(func(s int) bool { return s >= 30 && s%4 < 2 })).cuts[1], 61, true)
}

func TestALeapOverABorderRaisesAnAlertWithinAMinute(t *testing.T) {
	p := heardAtABorder(90, overTheBorder(func(s int) bool { return s >= 30 }))
	if !slices.ContainsFunc(slices.Concat(p.cuts[0], p.cuts[1]), func(c *sector.Cut) bool {
		if !c.Watched() {
			return false
		}
		_, changed := c.Watch()
		return slices.ContainsFunc(changed, func(a api.Alert) bool { return a.Kind == api.AlertSpoof })
	}) {
		t.Error("neither sector has raised a spoof alert")
	}
}

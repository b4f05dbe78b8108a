package sector_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// overABorder has a radar in the west and a receiver in the east send what they are told for each second.
func overABorder(endS int, reports func(second int) (radar, receiver []string)) *outline {
	return reportTo(borderedCoast().Coast, endS, reports)
}

func reportTo(c coast.Coast, endS int, reports func(second int) (radar, receiver []string)) *outline {
	return pairTold(c, endS, reports).outline()
}

func pairTold(c coast.Coast, endS int, reports func(second int) (radar, receiver []string)) *pair {
	c.Sites = slices.Clone(c.Sites)
	c.Sites[1].Kind = coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	for tenth := range 10 * endS {
		nowMs, second := milliseconds(float64(tenth)/10), tenth/10
		if p.tick(nowMs); tenth%10 == 0 {
			radar, receiver := reports(second)
			for home, texts := range [][]string{radar, receiver} {
				p.apply(min(home, len(p.sectors)-1), nowMs, sector.Record{Scan: &api.Scan{Site: c.Sites[home].ID, TimeMs: nowMs, Tracks: parseReports(second, texts...)}})
			}
			if second == notedS {
				p.noteEveryVessel(nowMs)
			}
		}
	}
	return p
}

func TestABoatThatIsRenumberedAsItCrossesIsShownOnce(t *testing.T) {
	o := overABorder(85, func(second int) (radar, receiver []string) {
		if second < 60 {
			return []string{"1,e=-30,ve=1"}, nil
		}
		return []string{"2,e=-30,ve=1"}, nil
	})
	for at, byLane := range o.tracks {
		if count := len(byLane[lanes/2]); count > 1 && at.second > 30 { // a new vessel may be doubled
			t.Errorf("%+v has %d tracks", at, count)
		}
	}
}

func TestABoatThatGetsTheLabelOfOneBeyondTheBorderIsShownOnce(t *testing.T) {
	o := overABorder(70, func(second int) (radar, receiver []string) {
		if second < 40 {
			return []string{"1,e=-200", "2,e=200,n=1500"}, nil
		}
		return []string{"2,e=-200"}, nil
	})
	for at, byLane := range o.tracks {
		if count := len(byLane[lanes/2]); count > 1 && at.second > 30 {
			t.Errorf("%+v has %d tracks", at, count)
		}
	}
}

// A ferry vanishes, and a dark boat turns up beyond the border, 100 m from where the ferry would be.
func TestADarkBoatOverTheBorderEndsNoSearchAfterFiveMinutes(t *testing.T) {
	for _, ferry := range []struct{ eastM, ve, backS int }{{-3200, 10, 350}, {-1200, 10, 350}, {-1200, 5, 350}, {-300, 3, 350}, {-2700, 15, 200}, {-1200, 10, 200}} {
		course := fmt.Sprintf("e=%d,ve=%d", ferry.eastM, ferry.ve)
		reports := func(second int) (radar, receiver []string) {
			switch {
			case second < 27:
				return []string{"1," + course}, []string{"1,mmsi=235000001," + course}
			case second > ferry.backS:
				return []string{"2,n=100," + course}, nil
			}
			return nil, nil
		}
		one, two := reportTo(halvedCoast().Coast, ferry.backS+40, reports), overABorder(ferry.backS+40, reports)
		if ferry.backS > 330 && len(two.open) == 0 {
			t.Errorf("%+v: of the alerts %v, none is still open", ferry, two.raised)
		}
		if !maps.Equal(one.open, two.open) || one.notes != two.notes {
			t.Errorf("%+v: %v are open, and the notes are %q. Without a border, %v and %q", ferry, two.open, two.notes, one.open, one.notes)
		}
	}
}

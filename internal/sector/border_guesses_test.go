package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// overABorder has a radar in the west and a receiver in the east send what they are told for each second.
func overABorder(endS int, reports func(second int) (radar, receiver []string)) *outline {
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	c.Sites[1].Kind = coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	for tenth := range 10 * endS {
		nowMs, second := milliseconds(float64(tenth)/10), tenth/10
		if p.tick(nowMs); tenth%10 == 0 {
			radar, receiver := reports(second)
			for home, texts := range [][]string{radar, receiver} {
				p.apply(home, nowMs, sector.Record{Scan: &api.Scan{Site: c.Sites[home].ID, TimeMs: nowMs, Tracks: parseReports(second, texts...)}})
			}
		}
	}
	return p.outline()
}

func TestABoatThatIsRenumberedAsItCrossesIsShownOnce(t *testing.T) {
	known.Bug(t, "S-270")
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

func TestADarkBoatOverTheBorderEndsNoSearchAfterFiveMinutes(t *testing.T) {
	known.Bug(t, "W-270")
	o := overABorder(390, func(second int) (radar, receiver []string) {
		switch {
		case second < 27:
			return []string{"1,e=-3200,ve=10"}, []string{"1,e=-3200,ve=10,mmsi=235000001"}
		case second > 350:
			return []string{"2,e=-3200,n=100,ve=10"}, nil
		}
		return nil, nil
	})
	if len(o.open) == 0 {
		t.Errorf("of the alerts %v, none is still open", o.raised)
	}
}

package sector_test

import (
	"fmt"
	"testing"
)

func TestADarkBoatThatSinksBesideItsCompanionIsMissed(t *testing.T) {
	for _, apartM := range []float64{60, 80, 100} {
		c, boats := newChannel(false), darkBoats(0, 6, apartM)
		c.boats = boats[:]
		c.runUntil(150)
		boats[0].unseen = true
		if c.runUntil(200); !c.outline().open["lost in lane 4"] {
			t.Errorf("%v m from the other, it is not missed", apartM)
		}
	}
}

func TestADarkBoatThatCrossesABorderUnseenAndThenSinksIsMissed(t *testing.T) {
	for _, gapS := range []int{12, 15} {
		c := newChannel(true)
		for k := range 8 {
			c.boats = append(c.boats, &boat{eastM: -390, northM: 1000 * float64(k-4), ve: 3, sites: channelRadars, label: string(rune('a' + k))})
		}
		for ; c.second < 220; c.runUntil(c.second + 1) {
			for k, b := range c.boats {
				sinceS := c.second - 106 - 3*k
				if b.unseen = 0 <= sinceS && sinceS < gapS || sinceS >= gapS+20; sinceS == gapS {
					b.label += "2"
				}
			}
		}
		for _, b := range c.boats {
			if !c.outline().open[fmt.Sprint("lost in lane ", b.lane())] {
				t.Errorf("after a gap of %d s, boat %s is not missed", gapS, b.label)
			}
		}
	}
}

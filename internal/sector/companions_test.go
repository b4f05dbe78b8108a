package sector_test

import "testing"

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

package sector_test

import (
	"testing"

	"coastpic/api"
)

func TestACallWithAnOldPositionLiesAtItsShipAndGivesTheAge(t *testing.T) {
	for _, c := range []struct {
		name, ship string
		ageMin     int64
		tracks     int
	}{
		{"a ship that can have sailed there", "1,e=6000,mmsi=235000001", 180, 1},
		{"no ship", "", 180, 0},
		{"a ship that cannot have", "1,e=6000,mmsi=235000001", 2, 0},
		{"a ship that the site cannot hear", "1,e=58000,mmsi=235000001", 180, 0},
	} {
		for _, sectors := range []int{1, 2} {
			l, call := newListeners(sectors), callFrom("e=-20000", api.DSCCall, 235000001, "sinking")
			l.ship, call.PositionAgeMs = c.ship, c.ageMin*60_000
			l.run(10)
			l.hear(0, call)
			l.run(60)
			call.PositionAgeMs += 60_000
			l.hear(0, call)
			open := l.openWith("sinking", "min old")
			if len(l.alerts()) != 1 || len(open) != 1 {
				t.Fatalf("with %s, in %d sectors, the alerts are %s", c.name, sectors, asJSON(l.alerts()))
			}
			latest := open[0].AtLatest()
			if len(latest.Tracks) != c.tracks || (latest.Lon == call.Lon.Value) != (c.tracks == 0) || latest.Calls[0].PositionAgeMs < c.ageMin*60_000 {
				t.Errorf("with %s, in %d sectors, the alert is %s", c.name, sectors, asJSON(open))
			}
		}
	}
}

func TestAnOldPositionDoesNotDisplaceANewerOneThatWasHeardBefore(t *testing.T) {
	l, fresh, old := newListeners(1), callFrom("e=2000", api.DSCCall, 235000001, "sinking"), callFrom("e=0", api.DSCCall, 235000001, "sinking")
	old.PositionAgeMs = 3_600_000
	l.hear(0, fresh)
	l.hear(1, old)
	if all := l.alerts(); len(all) != 1 || all[0].AtLatest().Lon != fresh.Lon.Value || len(l.openWith("min old")) != 0 {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

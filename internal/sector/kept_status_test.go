package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

// The first site holds the ship throughout, as a radar would, and gives a status only at the end.
func TestALossOfCommandIsNewsThoughASiteWithNoStatusKeptTheTrack(t *testing.T) {
	const echo, ship = "1,e=5000", "1,e=5000,mmsi=235000001"
	l := newListeners(1)
	say := func(seconds int, reports ...string) {
		for range seconds {
			for site, report := range reports {
				l.post(site, api.Scan{Tracks: parseReports(l.second, report)})
			}
			l.run(1)
		}
	}
	say(15, echo, ship+",status=0")
	say(10, echo, ship+",status=2")
	l.exclude(api.Quarantine)
	say(20, echo)
	had := len(l.alerts())
	if say(10, ship+",status=2"); had != 1 || len(l.alerts()) != 2 {
		t.Errorf("%d alerts became %s", had, asJSON(l.alerts()))
	}
}

// The first site holds the ship throughout, as a radar would. Only the second gives a status.
func TestATrackDropsItsStatusOnceTheSiteThatGaveItIsBarred(t *testing.T) {
	for _, barred := range []bool{false, true} {
		c := halvedCoast().Coast
		c.Sites, c.SitesPerSector = slices.Clone(c.Sites), len(c.Sites)
		for i, kind := range []coast.Kind{coast.Radar, coast.AIS} {
			c.Sites[i].Kind, c.Sites[i].RangeM = kind, 60_000
		}
		l := &listeners{pair: newPair(coast.NewLayout(c), promptly)}
		see := func(seconds int, statuses ...string) {
			for range seconds {
				l.post(0, api.Scan{Tracks: parseReports(l.second, "1,e=5000")})
				l.say(1, "1,e=5000,mmsi=235000001", statuses...)
			}
		}
		see(20, "", "2")
		see(40)
		l.restart(0)
		want := api.Some[uint8](2)
		if barred {
			l.exclude(api.Quarantine)
			want = api.Optional[uint8]{}
		}
		see(3)
		var shown []api.Track
		for _, tile := range l.live(0).Tiles {
			shown = append(shown, tile.Tracks()...)
		}
		if len(shown) != 1 || shown[0].Status != want {
			t.Errorf("barred: %v. The picture has %s", barred, asJSON(shown))
		}
	}
}

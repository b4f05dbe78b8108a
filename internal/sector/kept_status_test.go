package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
)

// The first site holds the ship throughout, as a radar would, and gives a status only at the end.
func TestALossOfCommandIsNewsThoughASiteWithNoStatusKeptTheTrack(t *testing.T) {
	known.Bug(t, "W-806")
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

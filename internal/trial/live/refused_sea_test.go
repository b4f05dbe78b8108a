package live_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

// Both radars see twelve vessels. Then their software is changed, and sends each with its latitude and longitude swapped.
// Nothing of what they see counts any more. That must not be logged as "we watch these waters, and they are empty".
func TestASiteWhoseEveryReportIsInvalidLeavesBlindWater(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 1)
	send := func(swapped bool) (invalid int) {
		for _, s := range sound.Sites {
			scan := scanAt(s.ID, time.Now().UnixMilli())
			for i := range scan.Tracks {
				if r := &scan.Tracks[i]; swapped {
					r.Lat, r.Lon = r.Lon, r.Lat
				}
			}
			invalid += post(t, c.Client(c.SiteTokens[s.ID]), scan).Invalid
		}
		time.Sleep(time.Second)
		return invalid
	}
	for range 5 {
		send(false)
	}
	invalid := 0
	for began := time.Now(); time.Since(began) < 50*time.Second; { // docs/alerts.md gives a silent site 30 s
		invalid += send(true)
		if _, alerts := c.Request(0, http.MethodGet, "/v1/alerts", c.ConsoleToken, nil); strings.Contains(string(alerts), `"blind"`) {
			return
		}
	}
	sites := decode[struct{ Sites []struct{ ID, State string } }](t, c.Get(0, "/v1/sites")).Sites
	t.Errorf("for 50 s all %d reports of every site were invalid. No blind alert was raised, and the sites are %v", invalid, sites)
}

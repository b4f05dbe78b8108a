package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

// Its tender leaves an anchored yacht that radars miss, so its ellipse reaches the tender, kilometres off. A ship then heads for it.
func TestAYachtThatIsWidenedTowardsItsTenderStillRaisesACollision(t *testing.T) {
	t.Parallel()
	const leavesS, meetS = 100, 800
	d := newDuty(t)
	d.reports = func(site string, second int) []api.Report {
		ship := fmt.Sprintf("ship,n=%d,vn=-8", 8*meetS)
		switch {
		case site == "ais":
			return parseReports(second, "yacht,mmsi=235000001,sigma=5", ship+",mmsi=235000002,sigma=5")
		case !isRadar(site):
			return nil
		}
		awayS := float64(max(0, second-leavesS))
		speed := min(6, awayS/10)
		tender := parseReport(fmt.Sprintf("tender,e=%f,ve=%f", speed*(awayS-5*speed), speed), 0)
		return append(parseReports(second, ship), tender)
	}
	d.run(meetS - 20)
	isWideYacht := func(track api.Track) bool { return track.MMSI == 235000001 && track.BoundM > 3000 }
	if !slices.ContainsFunc(d.live.LiveTracks(), isWideYacht) || len(d.alerts(api.AlertCollision)) == 0 {
		t.Errorf("20 s before they meet, the tracks are %s, and the alerts %s", asJSON(d.live.LiveTracks()), asJSON(d.alerts(api.AlertCollision)))
	}
}

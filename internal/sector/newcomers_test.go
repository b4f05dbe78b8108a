package sector_test

import (
	"testing"

	"coastpic/api"
)

// One radar with no record has both, so their tracks state that they are likely to be false.
func TestTheCapOnNewcomersSilencesNoCollision(t *testing.T) {
	t.Parallel()
	d := newDuty(t)
	d.reports = func(site string, second int) []api.Report {
		if site != "a" {
			return nil
		}
		return parseReports(second, "1,e=-480,ve=12,sigma=5", "2,e=320,ve=-8,sigma=5")
	}
	d.run(30)
	for _, track := range d.live.LiveTracks() {
		if track.Existence >= 0.5 {
			t.Errorf("%s states an existence of %v", track.ID, track.Existence)
		}
	}
	if len(d.alerts(api.AlertCollision)) != 1 {
		t.Errorf("10 s before they meet, the alerts are %s", asJSON(d.alerts(api.AlertCollision)))
	}
}

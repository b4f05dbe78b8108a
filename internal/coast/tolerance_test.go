package coast

import (
	"strings"
	"testing"

	"coastpic/api"
)

func parseSite(fields string) (Coast, error) {
	return Parse([]byte("bounds: {west: -1, south: -1, east: 1, north: 1}\nsites: [{id: a, lat: 0, lon: 0, range_m: 1000, " + fields + "}]"))
}

func TestASitesToleranceAndIndependenceOutlastAnAct(t *testing.T) {
	c, err := parseSite("kind: radar, independent: true, tolerance: {bearing_deg: 0.2, clock_s: 1}")
	if err != nil {
		t.Fatal(err)
	}
	if site := SiteFrom(c.Sites[0].Public()); !site.Independent || site.Tolerance != (api.Tolerance{BearingDeg: 0.2, ClockS: 1}) {
		t.Errorf("the site is %+v", site)
	}
}

func TestAToleranceThatCannotApplyIsRefused(t *testing.T) {
	for _, fields := range []string{
		"kind: radar, tolerance: {range_m: -1}", "kind: radar, tolerance: {clock_s: 1e300}",
		"kind: radar, tolerance: {position_m: 5}", "kind: ais, tolerance: {bearing_deg: 1}",
	} {
		if _, err := parseSite(fields); err == nil || !strings.Contains(err.Error(), `"tolerance"`) {
			t.Errorf("%s: %v", fields, err)
		}
	}
}

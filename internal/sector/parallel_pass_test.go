package sector_test

import (
	"testing"

	"coastpic/api"
)

// Two ships meet in open water at 10 knots each, and pass 25 m apart.
func TestAClosePassOnParallelCoursesRaisesAnAlertWithoutRadar(t *testing.T) {
	for _, withRadar := range []bool{true, false} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			const eastbound, westbound = "1,e=-500,ve=5,sigma=5", "2,e=500,n=25,ve=-5,sigma=5"
			if isRadar(site) {
				return parseReports(second, eastbound, westbound)
			}
			return parseReports(second, eastbound+",mmsi=235000001", westbound+",mmsi=235000002")
		}
		f.silent = map[string]bool{"a": !withRadar, "b": true, "c": true, "far-ais": true}
		if f.run(100); len(f.alerts(api.AlertCollision)) == 0 {
			t.Errorf("with radar: %t. They are abeam, and there was no alert", withRadar)
		}
	}
}

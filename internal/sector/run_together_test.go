package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
)

// Two dark boats sail 25 m apart. After a silence the second is in the first's place, and the first has gone.
func TestAVesselThatTheWatchHasLostIsNotInItsNeighboursWas(t *testing.T) {
	known.Bug(t, "W-57")
	f, boats := newDuty(t), []string{"1,ve=3", "2,ve=3,n=25"}
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) {
			return parseReports(second, boats...)
		}
		return nil
	}
	f.run(30)
	f.silent = map[string]bool{"a": true, "b": true, "c": true}
	f.run(15)
	f.silent, boats = nil, []string{"2,ve=3"}
	f.run(30)
	track := f.trackOf("a", "2")
	for _, id := range track.Was {
		if found, _ := f.watch().Identify(id); found.Lost != nil {
			t.Errorf("%s is lost, and the picture says that it is %s", id, track.ID)
		}
	}
}

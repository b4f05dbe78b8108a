package sector_test

import (
	"testing"

	"coastpic/api"
)

// Two dark boats sail 25 m apart. After a silence the second is in the first's place, and the first has gone.
func TestAVesselThatTheWatchHasLostIsNotInItsNeighboursWas(t *testing.T) {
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
	if len(track.MaybeWas) == 0 {
		t.Errorf("%s lists no id that it may have had", track.ID)
	}
	for _, id := range track.Was {
		if found, _ := f.watch().Identify(id); found.Lost != nil {
			t.Errorf("%s is lost, and the picture says that it is %s", id, track.ID)
		}
	}
}

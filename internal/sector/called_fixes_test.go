package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/geo"
)

// asAnAgentSends gives each fix as a call too, which is heard when it is read.
func asAnAgentSends(second float64, fixes ...api.Report) []logEntry {
	calls := sent("orbit", second)
	for _, fix := range fixes {
		call := api.Call{Kind: api.BeaconCall, MMSI: fix.MMSI, HeardMs: milliseconds(second), Lat: api.Some(fix.Lat), Lon: api.Some(fix.Lon)}
		call.PositionAgeMs = call.HeardMs - fix.FixMs
		calls.record.Scan.Calls = append(calls.record.Scan.Calls, call)
	}
	return []logEntry{calls, sent("orbit", second+1, fixes...)}
}

// E-2024 and E-1014: the older fixes raised an emergency of their own, and the file's next reading renewed it.
func TestHoursOfADriftingBeaconsFixesAreOneEmergencyAtTheNewest(t *testing.T) {
	var fixes []api.Report
	for k := range 12 {
		fix := voyager{mmsi: 970123456, speed: 1}.fix(float64(-120 - 600*(11-k)))
		fix.Status = api.Some[uint8](14)
		fixes = append(fixes, fix)
	}
	namesake := voyager{mmsi: 970123456, northM: 80_000}.fix(-3600)
	namesake.Status = api.Some[uint8](14)
	entries := append(asAnAgentSends(1, fixes...), asAnAgentSends(10, namesake)...)
	changes := map[int64][]api.Alert{}
	for _, cut := range replay(sector.New(orbitCoast(), 0), ticking(30, append(entries, asAnAgentSends(20, fixes...)...)...), 0) {
		if cut.Watched() {
			_, changed := cut.Watch()
			changes[(cut.TimeMs-epochMs)/10_000] = append(changes[(cut.TimeMs-epochMs)/10_000], changed...)
		}
	}
	if got, newest := changes[0], fixes[11]; len(got) != 1 || !geo.Within(50, got[0].Lat, got[0].Lon, newest.Lat, newest.Lon) {
		t.Errorf("the batch raises %s", asJSON(got))
	}
	if len(changes[1]) != 1 || len(changes[2]) != 0 {
		t.Errorf("a namesake raises %s, and the batch again %s", asJSON(changes[1]), asJSON(changes[2]))
	}
}

package promises

import (
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/sector"
)

const (
	// beaconActive is the AIS status of a distress beacon that is not under test.
	beaconActive = 14
	// alertNearM is how far an alert may be from the call that raised it.
	alertNearM = 1000
)

// call is a vessel's first accepted report of distress.
type call struct {
	site   string
	timeMs int64
	where  track
}

func (r *record) noteCall(lines *run, accepted *api.Report) {
	if accepted.Status != api.Some[uint8](beaconActive) || accepted.MMSI == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if first, known := r.calls[accepted.MMSI]; !known || lines.TimeMs < first.timeMs {
		r.calls[accepted.MMSI] = call{lines.Site, lines.TimeMs, track{lat: float32(accepted.Lat), lon: float32(accepted.Lon)}}
	}
}

// checkDistress wants an alert beside each call that became final during the run. It is held to no deadline.
func (r *record) checkDistress(f *findings) {
	alerts := slices.Collect(maps.Values(r.logbook.distress))
	for mmsi, c := range r.calls {
		if sector.CutMs(c.timeMs, sector.FinalRevision)+overdueMs > r.endMs {
			continue
		}
		f.examined(DistressAlerted, 1)
		raised := slices.ContainsFunc(alerts, func(alert api.Alert) bool {
			return around(&c.where, alertNearM).Contains(alert.Lat, alert.Lon) && (alert.EndedMs == 0 || alert.EndedMs >= c.timeMs)
		})
		if !raised {
			f.broken(DistressAlerted, "%s reported %d in distress at %d, and no node listed an alert there", c.site, mmsi, c.timeMs)
		}
	}
}

package doubt

import "coastpic/internal/tracking/state"

// A broadcast can fall silent at one sector's receiver, and appear far off at another's. No fusion has both fixes,
// so each tells its neighbours of the broadcasts that it has lately lost, and they hold their newcomers against those too.

// silentByMMSI returns the broadcasts that have lately gone. A neighbour's word counts only where the fusion has none of its own.
func silentByMMSI(list []state.Gone, now *state.Moment) map[uint32][]*state.Gone {
	silent := map[uint32][]*state.Gone{}
	for k := range list {
		if g := &list[k]; g.MMSI != 0 && now.TimeMs-g.TimeMs <= state.LeapsWithinMs {
			silent[g.MMSI] = append(silent[g.MMSI], g)
		}
	}
	for _, s := range now.Silences {
		if silent[s.MMSI] == nil && now.TimeMs-s.TimeMs <= state.LeapsWithinMs {
			last := state.Fix{TimeMs: s.TimeMs, Lat: s.Lat, Lon: s.Lon, Ve: s.Ve, Vn: s.Vn, VarianceM2: s.VarianceM2}
			silent[s.MMSI] = []*state.Gone{{Fix: last, MMSI: s.MMSI, Once: s.Once}}
		}
	}
	return silent
}

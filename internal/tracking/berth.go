package tracking

import "coastpic/internal/tracking/scene"

// A broadcast lies at rest on an echo, and then sails off unseen while the echo stays. That is a yacht that leaves a mooring buoy,
// or a lie that leaves an anchored ship. So both are shown, and the broadcast is doubted for as long as no radar finds it.

// A fix that is slower than this is at rest.
const restingMps = 0.3

// berthsOf notes which broadcasts lie at rest on echoes, and returns by MMSI the still echoes that one has left.
func berthsOf(vessels []vessel, s *scene.Scene) map[uint32]*scene.Group {
	const stillMps, sailingMps = 1, 2.5 // an echo's mean speed, and that of one report
	berths := map[uint32]*scene.Group{}
	for g := range vessels {
		v, group := &vessels[g], &s.Groups[g]
		switch echo := s.SharpestEcho(group); {
		case echo == nil:
		case echo.Speed2() > sailingMps*sailingMps:
			v.restedMMSI = 0
		case group.MMSI == 0 && v.restedMMSI != 0 && v.meanSpeed2() < stillMps*stillMps:
			berths[v.restedMMSI] = group
		case group.MMSI != 0 && v.firmnessWith(group) >= firmBond && newestFix(group, s).Speed2() < restingMps*restingMps:
			v.restedMMSI = group.MMSI
		}
	}
	return berths
}

// addBerth allows for a broadcast's sender being the echo that it has left, which may be nil.
func (v *vessel) addBerth(odds *suspicion, g, berth *scene.Group) {
	if berth == nil || v.sightings > 0 || v.silence == 0 || v.meanSpeed2() < restingMps*restingMps {
		return
	}
	if d := berth.From(&g.Point, g.Scale); v.isApart(v, d) && d.LengthM2() < hiddenWithinM*hiddenWithinM {
		odds.add(1, d)
	}
}

package doubt

import (
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A broadcast lies at rest on an echo, and then sails off unseen while the echo stays. That is a yacht that leaves a mooring buoy,
// or a lie that leaves an anchored ship. The same holds if it stays, and the echo sails off.
// So both are shown, and the broadcast is doubted for as long as no radar finds it.

// A fix that is slower than this is at rest.
const restingMps = 0.3

// berthsOf notes which broadcasts lie at rest on echoes, and returns by MMSI the echoes that one has parted from.
func berthsOf(vessels []state.Vessel, s *scene.Scene) map[uint32]*scene.Group {
	const sailingMps = 2.5
	state.EachOf(vessels, func(v *state.Vessel, g int32) {
		group := &s.Groups[g]
		switch echo := s.SharpestEcho(group); {
		case echo == nil:
		case group.MMSI != 0 && min(echo.Speed2(), group.NewestFix().Speed2()) > sailingMps*sailingMps:
			v.RestedMMSI = 0
		case group.MMSI != 0 && v.FirmnessWith(group) >= state.FirmBond && group.NewestFix().Speed2() < restingMps*restingMps:
			v.RestedMMSI = group.MMSI
		}
	})
	berths := map[uint32]*scene.Group{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, g int32) bool {
		return v.RestedMMSI != 0 && s.Groups[g].MMSI == 0 && s.SharpestEcho(&s.Groups[g]) != nil
	}) {
		berths[vessels[g].RestedMMSI] = &s.Groups[g]
	}
	return berths
}

// addBerth allows for a broadcast's sender being the echo that it has left, which may be nil.
func addBerth(v *state.Vessel, odds *state.Suspicion, g, berth *scene.Group) {
	if berth == nil || v.Sightings > 0 {
		return
	}
	if v.Silence == 0 && g.Speed2() >= restingMps*restingMps { // it may have left the radars' view. One at rest is where they had its echo
		return
	}
	if d := berth.From(&g.Point, g.Scale); v.IsApart(v, d) && d.LengthM2() < state.DoubtedWithinM*state.DoubtedWithinM {
		addSuspicion(odds, 1, d)
	}
}

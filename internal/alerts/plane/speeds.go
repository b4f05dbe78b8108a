package plane

import "coastpic/api"

// SecondsOf returns some milliseconds as seconds.
func SecondsOf(ms int64) float64 { return float64(ms) / 1000 }

// UnderWayMps is the speed from which a vessel is under way: about 3 knots.
const UnderWayMps = 1.5 // about 3 knots

// StoppedMps is the speed below which a vessel has stopped.
const StoppedMps = 0.75

// CreepingMps is the least speed that counts as motion: half a knot.
const CreepingMps = 0.25

// FastestMps is the most that any vessel is taken to make.
const FastestMps = 35

// IsUnderWay reports whether a state is faster than UnderWayMps by more than its error.
func IsUnderWay(s *api.State) bool { return SpeedOf(s) > UnderWayMps+SigmaMps(s) }

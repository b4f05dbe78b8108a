package state

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Vessel is what is remembered of one group of local tracks, whether or not it is shown.
type Vessel struct {
	Naming
	Lineage
	Identity
	Verdict
	Doubts
	Shape
	Latest  Latest
	Leg     Leg
	Fix     Fix
	Parting Parting
	Opening Opening
	// RestedMMSI is that of the last broadcast to have lain at rest on its echoes.
	RestedMMSI uint32
	// Parent is the vessel that it has drifted from, and Host the one that it is listed with. Either may be none.
	Parent, Host int32
	StrayS       int32   // for how long it has not seemed to be its parent
	PasserBy     bool    // it was never part of its parent, and so is no wrong idea of that
	Sightings    float64 // about how many feeds see it for themselves
	FoundedMs    int64   // when the group began
	MetMs        int64   // when it last took in a vessel that had long been apart from it
	SeenMs       int64   // when any of its sound local tracks last measured it, even one that has since ended
	local.Proofs
	OnClutter bool    // it is a ship that has since been reported only by echoes that may be clutter
	Feeds     float64 // how many unrelated feeds report it
}

// Up to the first speed a vessel may be a ship, and from the second it is surely a small craft, which turns hard.
const (
	ShipMps  = 12
	CraftMps = 18
)

// NewVessel returns a vessel of which nothing is known, and which is tied to no other.
func NewVessel(foundedMs int64) Vessel {
	return Vessel{Parent: scene.None, Host: scene.None, Parting: Parting{From: scene.None}, Doubts: Doubts{Echo: scene.None, Suspicion: NoSuspicion}, FoundedMs: foundedMs}
}

// MayHoldTwo reports whether two vessels have lately met in a track, and so may be about to leave it apart.
func (v *Vessel) MayHoldTwo(timeMs int64) bool {
	const latelyMs = 300_000
	return timeMs-v.MetMs < latelyMs
}

// A track is a newcomer up to the first age, and has lasted from the second.
const (
	newcomerMs = 40_000
	LastedMs   = 60_000
)

// IsNewcomer reports whether a vessel is young and dark, has one feed, and does not call for help.
func (v *Vessel) IsNewcomer(nowMs int64) bool {
	return v.Dark && v.Feeds < Corroborated && nowMs-v.FoundedMs < newcomerMs && !v.InDistress()
}

// Leg is a vessel's mean velocity since it last turned. It goes by time and not by steps, so that a rest does not change it.
type Leg struct{ Ve, Vn, SpanS float32 }

// Latest is the velocity that a vessel's newest measurements give.
type Latest struct {
	Ve, Vn, Variance float64
	FromMs           int64 // it rests on what has been measured since then
}

// Weaving returns the white acceleration that would take a vessel's newest velocity so far from its mean one.
func (v *Vessel) Weaving() gaussian.Acceleration {
	const noise, spanS = 4, 16
	excess := v.Swing().LengthM2() - float64(noise*v.Latest.Variance)
	if v.Precision == 0 || v.Latest.Variance == 0 || !(excess > 0) {
		return gaussian.Acceleration{}
	}
	return gaussian.Acceleration(gaussian.Round(excess / spanS))
}

// Swing is how far a vessel's newest velocity is from its mean one.
func (v *Vessel) Swing() gaussian.Vector {
	return gaussian.Vector{E: v.Latest.Ve - v.MeanVe, N: v.Latest.Vn - v.MeanVn}
}

// LongShipM is how long a vessel may be without any sign of that in one site's reports.
const LongShipM = 200

// LongestM returns how long a vessel can be, by what it says and does.
func (v *Vessel) LongestM() float64 {
	const shipMps, craftMps, fastCraftM, atAnchorM = 15, 20, 35, 250 // an echo that wanders adds to a ship's speed
	switch {
	case v.Stated:
		return v.Hull.LengthM
	case v.Crowded: // the crowd may be the ends of ships
		return atAnchorM
	}
	speedMps := math.Sqrt(v.MeanSpeed2())
	return fastCraftM + float64((hull.LongestM-fastCraftM)*portable.Ramp(speedMps, craftMps, shipMps))
}

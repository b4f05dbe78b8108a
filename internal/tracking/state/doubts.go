package state

import (
	"cmp"
	"slices"

	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// Doubts are the reasons to widen a vessel's ellipse, or to flag it.
type Doubts struct {
	Bond
	Suspicion
	Course
	Told Broadcast
	Leap local.Leap
	// Confusion is added to the covariance of its radar and camera tracks. Each second finds it afresh, and the next three too.
	Confusion gaussian.Plane
	Ambiguous bool
	Echo      int32 // the vessel that its broadcast has left, or none
	// These count the seconds for which sites that should see it have not, and for which one of its sources has been astray.
	UnseenS, QuarrelS int32
}

// Bond is the MMSI whose broadcast has lain on a vessel that radars or cameras see.
type Bond struct {
	BondMMSI uint32
	Firmness int32
	Guessed  bool // the broadcast has only kept station with it
}

// FirmnessWith returns how far the bond vouches for a group's broadcast. One with another MMSI says nothing for it.
func (b Bond) FirmnessWith(g *scene.Group) float64 {
	if b.BondMMSI != cmp.Or(g.MMSI, g.Passed) {
		return 0
	}
	return float64(b.Firmness)
}

// A bond grows by so much in a second of agreement, and otherwise fades by one. It loses more while the two move differently.
const (
	BondGain    = 2
	PartingLoss = 6
	LeastBond   = 10
	FirmBond    = 30
	MostBond    = 120
)

// A broadcast that has left its echo is listed with it, up to the first distance. Further off it may well be a second vessel
// with that MMSI, so it is shown; but up to the second distance, if it is unseen, its ellipse reaches the echo.
const (
	HiddenWithinM  = 3000
	DoubtedWithinM = 20_000
)

// IsSighting reports whether a source still sees its vessel for itself, and is believed.
func IsSighting(source *scene.Source) bool {
	return source.Standing != scene.Ended && !source.Hearsay && !source.Discredited
}

// IsApart reports whether a broadcast is too far from an echo to be on its hull, or a neighbour that radars take for it.
func (v *Vessel) IsApart(echo *Vessel, d gaussian.Vector) bool {
	const neighbourM = 80
	lengthM, _ := cmp.Or(v.Particulars, echo.Particulars).SizeM()
	leastM := neighbourM + float64(cmp.Or(lengthM, echo.Hull.LengthM)/2)
	return d.LengthM2() > leastM*leastM
}

// A vessel is disputed once its UnseenS or its QuarrelS reaches these.
const (
	UnseenForS  = 20
	QuarrelForS = 5
)

// UnseenVotes is how many feeds must be silent about a vessel for it to be unseen.
const UnseenVotes = 1.5

// CallsForHelp reports whether a vessel is one that is never doubted.
func (v *Vessel) CallsForHelp(g *scene.Group) bool { return g.Beacon || v.InDistress() }

// HasOther reports whether a source's site has another current one in its group. Such a site says nothing against the others.
func HasOther(g *scene.Group, s *scene.Scene, source *scene.Source) bool {
	for a := range s.Doubles(g) {
		if a.Site == source.Site {
			return true
		}
	}
	return false
}

// Suspicion is what stands against a vessel's being where it is shown.
type Suspicion struct {
	Falseness float64        // the probability that it is elsewhere; or for one second, the odds
	Elsewhere gaussian.Plane // Σ p dd'
	// Twin is the vessel that it more likely is than not, or none, and has been for KeptS seconds.
	Twin, KeptS int32
	Likeliest   int32 // of the other vessels that it may be, or none
}

// NoSuspicion is that of a vessel which nothing stands against.
var NoSuspicion = Suspicion{Twin: scene.None, Likeliest: scene.None}

// IsBorneOut reports whether several feeds see a vessel, and no more are silent about it.
func (v *Vessel) IsBorneOut() bool { return v.Sightings >= max(Corroborated, v.Silence) }

// IsOutvoted reports whether feeds that should see a vessel do not, and far more than do. One stray echo of a neighbour is then no sighting.
func (v *Vessel) IsOutvoted() bool {
	const perSighting = 1.5
	return v.Silence > 1+float64(perSighting*v.Sightings)
}

// IsSuspect reports whether a vessel's broadcast is likely enough to be false for the operator to be told.
func (v *Vessel) IsSuspect() bool { return v.Falseness > 0.3 && !v.Dark }

// IsConvicted reports whether a broadcast's twin has been so for long enough to be taken for its sender. That hides a
// track, so it takes more than one radar, a vessel under way, and a fix that has not merely been reckoned on.
func IsConvicted(vessels []Vessel, s *scene.Scene, g int32) bool {
	const enoughS, stillMps = 16, 0.7
	v, group := &vessels[g], &s.Groups[g]
	if v.Twin == scene.None || v.KeptS < enoughS || v.HasSailedFrom(v.Twin) || v.Told.wasSeenBeside(&vessels[v.Twin]) {
		return false
	}
	isFresh := func(i int32) bool { return s.Sources[i].Broadcast && s.Sources[i].SeenAgoMs < v.KeptS*scan.SecondMs/2 }
	return min(group.Speed2(), vessels[v.Twin].MeanSpeed2()) > stillMps*stillMps && s.Groups[v.Twin].Voices >= 2 && slices.ContainsFunc(group.Members, isFresh)
}

// Course is a vessel's mean velocity. Two that keep station have the same one, more exactly than any report can say.
type Course struct{ MeanVe, MeanVn, Precision float64 }

// Steer takes one second's velocity into the mean, by its precision.
func (c *Course) Steer(p *gaussian.Point, cov *gaussian.Matrix) {
	const keep, sharpest = 0.96, 0.1 // each second; in m²/s²
	precision := 1 / (sharpest + float64((cov[gaussian.UU]+cov[gaussian.VV])/2))
	c.Precision = float64(keep*c.Precision) + precision
	gain := precision / c.Precision
	c.MeanVe, c.MeanVn = c.MeanVe+float64(gain*(p.Ve-c.MeanVe)), c.MeanVn+float64(gain*(p.Vn-c.MeanVn))
}

// MeanSpeed2 returns the square of the mean velocity.
func (c *Course) MeanSpeed2() float64 { return gaussian.Vector{E: c.MeanVe, N: c.MeanVn}.LengthM2() }

// PartsFrom reports whether two vessels have plainly not kept station of late, which their present velocities may be too vague to show.
func (c *Course) PartsFrom(other *Course) bool {
	const driftMps, gate = 1, 6
	variance := CorrelatedS/c.Precision + CorrelatedS/other.Precision
	return gaussian.Round(driftMps*driftMps+float64(gate*variance)).Distance(c.MeanVe-other.MeanVe, c.MeanVn-other.MeanVn) > 1
}

// CorrelatedS is about how long errors of velocity stay alike.
const CorrelatedS = 4

// ShipM is the length from which a hull may give a radar two echoes.
const ShipM = 60

// JustMetMs is how long a dark track is ambiguous after it has taken in another vessel, which may still be there.
const JustMetMs = 30_000

// HasLeapt reports whether a vessel may as well be where its broadcast leapt from. If its MMSI is still heard elsewhere, a receiver may
// have taken a namesake for it. So then it must be near, or else unseen and not very far.
func (v *Vessel) HasLeapt() bool {
	if !v.Leap.IsPlain() || v.InDistress() {
		return false
	}
	withinM := float64(HiddenWithinM)
	if v.Sightings == 0 {
		withinM = DoubtedWithinM
	}
	return !v.Conflict || gaussian.Length2(v.Leap.WayM) < withinM*withinM
}

// DraggedFarM is the distance from its vessel at which a track counts as dragged far.
const DraggedFarM = 300

// Swerve is the sum of a broadcast's moves that are unlikely, and not impossible. Its AfterMs is of the newest of them.
type Swerve struct {
	local.Leap
	Last Fix // as it was measured
}

// Code writes or reads a swerve.
func (s *Swerve) Code(c *codec.Codec) {
	s.Leap.Code(c)
	s.Last.code(c)
}

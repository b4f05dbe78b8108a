package state

import (
	"slices"

	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// Shape is what is remembered of a vessel's hull.
type Shape struct {
	Hull     hull.Hull
	ExcessM2 float64        // the slow mean of its echoes' squared scatter along the hull, beyond what they allow
	Scatter  gaussian.Plane // the same in all directions, which shows how a still ship lies
	// OpenedM2 is by how much their velocities have steadily added to that scatter.
	OpenedM2 float64
	// Lengthwise is the slow mean of how much more they scatter along the hull than across it, from -1 to 1. A point's is 0, however its sites err.
	Lengthwise float64
	// ScatterRatio is the slow mean of their scatter along the hull, over what a typical one of them states.
	ScatterRatio float64
	// Compared is from 0 to 1: whether it has a second feed's echo, sharp enough beside the first to show a hull.
	Compared float64
	// EchoesM is the mean way, east and north, from where its broadcast puts its centre to its echoes, over CheckedS seconds.
	EchoesM  [2]float64
	CheckedS int32
	// Misplaced is added to its broadcast's covariance, for the chance that it describes itself wrongly. Only fusion does so:
	// association would let the broadcast wander off to a neighbour's echoes, which would then bear the doubt out.
	Misplaced gaussian.Plane
	// Turned is added to its track's, for the chance that it points another way than it says, where the echoes cannot tell.
	Turned gaussian.Plane
	// AsPiece weighs whether it is a part of another's hull, by what is proven of hulls. AsEnd does so by what is only assumed.
	AsPiece, AsEnd Ownness
	PartOf, EndOf  gaussian.Plane // are added to its echoes' covariance, for the chance that it is
	Stated         bool           // its broadcast gives a length
	Gauged         bool           // enough feeds see it for its length to show
	Crowded        bool           // it lies still among others, or sails in a fleet
	Piece          bool           // it is only a part of its host's hull
	// ToCentre is the way from its fused echoes to its likely centre, given the pieces that are listed apart.
	ToCentre gaussian.Vector
	AsPart   gaussian.Plane // is added to its track's covariance while it is listed as one
	// ForeignOdds are the log odds that its echoes are another vessel's. If it LacksEchoes, they are in a vessel that is detached.
	ForeignOdds           float64
	LacksEchoes, Detached bool
}

// MayBeForeign reports whether a source is an echo that could place a vessel. A far camera's bearing fits either vessel, or a third.
func MayBeForeign(source *scene.Source) bool {
	const vaguestM = 110
	return !source.Hearsay && source.Standing != scene.Ended && source.Cov[gaussian.EE]+source.Cov[gaussian.NN] < vaguestM*vaguestM
}

// RelaysDoubling is how often a relay has two labels on one vessel. It says nothing by that.
const RelaysDoubling = 0.135

// WeightOfDoubles returns how much it says that sites have two echoes in a group.
func WeightOfDoubles(g *scene.Group, s *scene.Scene) (weight float64) {
	for a, b := range s.Doubles(g) {
		if MayBeForeign(a) && MayBeForeign(b) {
			weight += float64(float64(a.Worth+b.Worth) * max(0, portable.Log(RelaysDoubling/s.Sites[a.Site].Doubling)))
		}
	}
	return weight
}

// EchoOf returns the covariance of a radar's point about a vessel's centre.
func (m *Moment) EchoOf(v *Vessel) gaussian.Plane {
	if v.Hull.LengthM == 0 || m.Hulls.Share == 0 {
		return gaussian.Plane{}
	}
	return gaussian.Plane{}.Plus(m.Hulls.Share, v.Hull.Echo())
}

// BlurOf is EchoOf as fusion takes it: less, since the gates must hold the ends, but ends seen together make a middle.
// A vessel whose size is not stated may be longer than it has yet shown, or a piece of its neighbour.
func (m *Moment) BlurOf(v *Vessel) gaussian.Plane {
	const likelyM, fused = 32, 0.5
	lengthM := likelyM * m.Hulls.Likely
	if v.Stated || v.Hull.LengthM >= lengthM {
		return v.PartOf.Plus(fused, m.EchoOf(v))
	}
	return v.PartOf.Plus(fused, v.Hull.Of(lengthM).Echo())
}

// Parting compares the change in the way from another group with what the two velocities add up to.
type Parting struct {
	From             int32 // the other group, or none
	SinceMs, UntilMs int64
	FirstM, SailedM  [2]float64 // the way between them at first, and the sum of their relative velocity since. Both are east and north
	Parted           bool
	Steers           bool // the way has grown as they say, though not yet by enough for them to have parted
}

func (p *Parting) code(c *codec.Codec) {
	codec.Integers(c, &p.From)
	codec.Integers(c, &p.SinceMs, &p.UntilMs)
	c.Floats(&p.FirstM[0], &p.FirstM[1], &p.SailedM[0], &p.SailedM[1])
	c.Flags(&p.Parted, &p.Steers)
}

// HasSailedFrom reports whether a vessel has left another under its own way, and so is no wrong idea of that.
func (v *Vessel) HasSailedFrom(other int32) bool { return v.Parting.Parted && v.Parting.From == other }

// SteersFrom reports whether a vessel draws away from another as fast as it states, which a careful lie may do too.
func (v *Vessel) SteersFrom(other int32) bool { return v.Parting.Steers && v.Parting.From == other }

// ShareUnseen returns the share of the feeds that should see a vessel, and do not.
func (v *Vessel) ShareUnseen() float64 { return v.Silence / (v.Silence + max(1, v.Feeds)) }

// WidenEnd adds what EndOf lacks of a spread along one line.
func (h *Shape) WidenEnd(spread gaussian.Plane) {
	const leastM2 = 1e-9 // so that its square is not 0
	if size := spread.EE + spread.NN; size > leastM2 {
		h.EndOf = h.EndOf.Plus(max(0, 1-h.EndOf.TraceWith(spread)/(size*size)), spread)
	}
}

// Faded returns what is left after a second of a part's widening. The rest of its hull may only be out of sight.
func Faded(spread gaussian.Plane) gaussian.Plane {
	const kept = 0.92
	if spread = (gaussian.Plane{}).Plus(kept, spread); spread.EE+spread.NN < 1 {
		return gaussian.Plane{}
	}
	return spread
}

// Ownness is the mean, over WeighedS seconds, of the log odds that a group is not a part of another's hull.
type Ownness struct {
	OwnOdds  float64
	WeighedS int32
}

// Chance returns the probability that the group is a part of another's hull.
func (o *Ownness) Chance() float64 { return portable.Logistic(-o.OwnOdds) }

// Opening follows the gap from a group's broadcast to its sharpest echo. Pairs are east and north.
type Opening struct {
	SinceMs         int64      // or 0 while there is no gap
	FirstM, SailedM [2]float32 // the gap then, and the sum of their relative velocity since
	HoldsTwo        bool       // it has widened as they state, and they lie clear of each other
}

func (o *Opening) code(c *codec.Codec) {
	codec.Integers(c, &o.SinceMs)
	c.SmallFloats(&o.FirstM[0], &o.FirstM[1], &o.SailedM[0], &o.SailedM[1])
	c.Flags(&o.HoldsTwo)
}

// JudgedFromFeeds is the number of feeds with which the audit can tell which is out, and association parts two craft.
const JudgedFromFeeds = 2 * Corroborated

// HeldEcho returns a group's sharpest echo without an MMSI, or nil. One missed look does not end it.
func HeldEcho(g *scene.Group, s *scene.Scene) (sharpest *scene.Source) {
	for _, i := range g.Members {
		echo := &s.Sources[i]
		if !echo.Hearsay && echo.MMSI == 0 && echo.Standing != scene.Ended && (sharpest == nil || echo.ClaimM2 < sharpest.ClaimM2) {
			sharpest = echo
		}
	}
	return sharpest
}

// IsLeftByEcho reports whether a group has a fix from which an echo has sailed away. Once association does part the two, neither may hide the other.
func IsLeftByEcho(g *scene.Group, s *scene.Scene) bool {
	return slices.ContainsFunc(g.Members, func(i int32) bool { return s.Sources[i].LeftByEcho })
}

// Corroborated is the number of feeds from which a group rests on more than one.
const Corroborated = 1.7

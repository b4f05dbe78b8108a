package world

import (
	"math"

	"coastpic/api"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// longM is the length above which a hull counts as long.
const longM = 100

// Hull is a vessel's extent about its centre.
type Hull struct {
	LengthM, BeamM float64
	Bow            plane.Vector // the way that it points, as a unit vector

	antenna plane.Vector // X to starboard and Y forward, from the centre
	yawRate float64      // radians a second, clockwise

	// What its broadcasts get wrong, besides its Particulars.
	noHeading, wrongStatus bool
	headingErrorDeg        float64
}

// compass is a helm that knows where its bow points. Other vessels point along their course.
type compass interface {
	bearing() (radians float64, known bool)
}

// build gives a vessel a hull, and the particulars that it will broadcast.
func (v *Vessel) build(c class, hulls scenario.Hulls, random chance.Stream) {
	size := random.Float64()
	lengthM := math.Round(c.hullM[0] * math.Pow(c.hullM[1]/c.hullM[0], size*size))
	h := &Hull{LengthM: lengthM, BeamM: math.Round(1.5 + lengthM/random.Between(6, 8)), Bow: random.Direction()}
	// Most ships have their bridge aft. Ferries and some others have it forward.
	forward := random.Between(-0.42, -0.25)
	if lengthM < 40 || random.Happens(0.25) {
		forward = random.Between(-0.2, 0.35)
	}
	h.antenna = plane.Vector{X: h.BeamM * random.Between(-0.35, 0.35), Y: lengthM * forward}
	v.Hull, v.Size = h, math.Log(lengthM)
	if lengthM > longM {
		v.Strata |= truth.Long
	}
	if p, piloted := v.helm.(*pilot); piloted {
		p.turnRate *= min(1, math.Sqrt(longM/lengthM))
	}
	describe(v.Particulars, lengthM, h.BeamM, h.antenna)
	if v.transponder == nil {
		return
	}
	h.noHeading = v.transponder.classB && random.Happens(0.8) // few small craft wire a compass to it
	h.wrongStatus = random.Happens(hulls.MisdescribedShare / 2)
	if random.Happens(hulls.MisdescribedShare) {
		v.Strata |= truth.Misdescribed
		h.misdescribe(v.Particulars, random)
	}
}

// describe states a hull as AIS does: in whole metres from the antenna.
func describe(p *api.Particulars, lengthM, beamM float64, antenna plane.Vector) {
	p.LengthM, p.BeamM = uint32(lengthM), uint32(beamM)
	p.ToBowM, p.ToStarboardM = math.Round(lengthM/2-antenna.Y), math.Round(beamM/2-antenna.X)
	p.ToSternM, p.ToPortM = lengthM-p.ToBowM, beamM-p.ToStarboardM
}

// misdescribe makes one of the mistakes with which transponders are set up.
func (h *Hull) misdescribe(p *api.Particulars, random chance.Stream) {
	switch percent := random.IntN(100); {
	case percent < 30: // no dimensions
		describe(p, 0, 0, plane.Vector{})
	case percent < 40: // the ITU's way to say that the antenna's place is unknown
		describe(p, h.LengthM, h.BeamM, plane.Vector{X: -h.BeamM / 2, Y: h.LengthM / 2})
	case percent < 50: // bow for stern
		describe(p, h.LengthM, h.BeamM, h.antenna.Times(-1))
	case percent < 60: // another ship's
		factor := math.Exp(random.Sign() * random.Between(0.3, 0.9))
		describe(p, math.Round(min(h.LengthM*factor, 511)), math.Round(h.BeamM*factor), plane.Vector{})
	case percent < 90:
		h.noHeading = true
	default:
		h.headingErrorDeg = random.Between(20, 340)
	}
}

// withholdSize leaves its broadcasts with nothing that tells how large it is.
func (v *Vessel) withholdSize() {
	v.Particulars = &api.Particulars{Name: v.Particulars.Name}
	if v.Hull != nil && v.transponder != nil {
		v.Strata |= truth.Misdescribed
		v.Hull.noHeading = v.Hull.noHeading || v.ID%2 == 0
	}
}

// turnHull brings the bow round, over the second that the vessel has just moved through.
func (v *Vessel) turnHull(existed bool) {
	const fastestTurn, steerageMps = 15 * plane.Radian, 0.5
	h := v.Hull
	wanted, known := v.now.Velocity.Bearing(), v.now.Velocity.Length() > steerageMps
	if c, has := v.helm.(compass); has {
		wanted, known = c.bearing()
	}
	h.yawRate = 0
	switch {
	case known && existed:
		h.yawRate = within(math.Remainder(wanted-h.Bow.Bearing(), 2*math.Pi), fastestTurn)
		h.Bow = plane.Heading(h.Bow.Bearing() + h.yawRate)
	case known:
		h.Bow = plane.Heading(wanted)
	}
}

// place returns the motion of a point fixed to the hull, X to starboard and Y forward, less the centre's.
func (h *Hull) place(aboard plane.Vector) plane.Motion {
	offset := h.Bow.Times(aboard.Y).Plus(h.Bow.Right().Times(aboard.X))
	return plane.Motion{Position: offset, Velocity: offset.Right().Times(h.yawRate)}
}

// Antenna returns where the vessel's antenna is, from its centre.
func (v *Vessel) Antenna() plane.Vector {
	if v.Hull == nil {
		return plane.Vector{}
	}
	return v.Hull.place(v.Hull.antenna).Position
}

// The navigational statuses of AIS that vessels here have.
const (
	underWay uint8 = 0
	atAnchor uint8 = 1
	atBerth  uint8 = 5
)

// fromAntenna turns a message about a vessel's centre into the one that its transponder sends.
func (v *Vessel) fromAntenna(m *Message) {
	h := v.Hull
	antenna := h.place(h.antenna)
	m.Position, m.Velocity = m.Position.Plus(antenna.Position), m.Velocity.Plus(antenna.Velocity)
	m.Anchored = v.Strata.Has(truth.Anchored)
	if !h.noHeading {
		m.HeadingDeg = api.Some(math.Mod(math.Round(h.Bow.Bearing()/plane.Radian+h.headingErrorDeg)+360, 360))
	}
	switch {
	case v.transponder.classB: // it has no status
	case v.moored == h.wrongStatus: // the crew sets it by hand, and may forget
		m.Status = api.Some(underWay)
	case m.Anchored:
		m.Status = api.Some(atAnchor)
	default:
		m.Status = api.Some(atBerth)
	}
}

func (h *Hull) truth() truth.Hull {
	return truth.Hull{
		LengthM: h.LengthM, BeamM: h.BeamM, HeadingDeg: math.Mod(h.Bow.Bearing()/plane.Radian+360, 360),
		AntennaForwardM: h.antenna.Y, AntennaStarboardM: h.antenna.X,
	}
}

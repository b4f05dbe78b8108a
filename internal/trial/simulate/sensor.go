package simulate

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// mast is where a sensor stands, and what it is.
type mast struct {
	index      int // among the masts, from west to east
	kind       coast.Kind
	model      scenario.Sensors
	at         plane.Vector
	facing     plane.Vector
	rangeM     float64
	lookMs     int64 // between its looks
	phaseMs    int64
	moving     bool
	aggregator scenario.Aggregator // zero for a sensor on the shore
}

// sensor is a radar, camera or receiver at work. Two made from one mast see exactly the same, which
// is how sites share a feed without sharing any state.
type sensor struct {
	mast
	random                 chance.Stream
	rangeSigmaM            float64
	bearingSigma           float64 // radians
	rangeBias, bearingBias float64 // in sigmas of a detection
	viewCosine             float64
	shadows                []shadow
	patches                []patch
	echoes                 *echoes // nil where vessels are points
	detections             []tracker.Detection
}

// shadow is a sector in which something hides all that is beyond it.
type shadow struct {
	towards plane.Vector
	cosine  float64 // of half its width
	beyondM float64
}

// patch is a spot of breaking water.
type patch struct {
	at        plane.Vector
	looksLeft int
}

func newSensor(m mast, r *run) *sensor {
	random := chance.New(r.Seed, "sensor", m.index)
	s := &sensor{
		mast: m, random: random, patches: make([]patch, m.model.Patches),
		rangeSigmaM:  random.In(m.model.RangeSigmaM),
		bearingSigma: random.In(m.model.BearingSigmaDeg) * plane.Radian,
		viewCosine:   math.Cos(m.model.ViewDeg / 2 * plane.Radian),
	}
	for range m.model.Shadows {
		towards, _ := s.somewhere().Minus(m.at).Polar()
		s.shadows = append(s.shadows, shadow{towards, math.Cos(random.In(m.model.ShadowDeg) * plane.Radian), m.rangeM * random.Between(0.1, 0.5)})
	}
	bias := chance.New(r.Seed, "alignment", m.index).Scatter(m.model.Misalignment)
	s.rangeBias, s.bearingBias = bias.X, bias.Y
	if r.scenario.Hulls.Real {
		s.echoes = newEchoes(m, r.Seed)
	}
	return s
}

// sigmas returns a detection's errors along and across the line of sight.
func (s *sensor) sigmas(rangeM float64) (alongM, acrossM float64) {
	const glintM = 3 // the part of a vessel that shows best wanders, however near it is
	acrossM = s.bearingSigma * rangeM
	return s.rangeSigmaM + s.model.RangeSigmaShare*rangeM, math.Sqrt(glintM*glintM + acrossM*acrossM)
}

func (s *sensor) noise(at plane.Vector) plane.Matrix {
	sight, rangeM := at.Minus(s.at).Polar()
	alongM, acrossM := s.sigmas(rangeM)
	return plane.Ellipse(sight, alongM*alongM, acrossM*acrossM)
}

// notices draws whether something at a given range is detected, or heard.
func (s *sensor) notices(rangeM float64) bool {
	far := rangeM / s.rangeM
	return s.random.Happens(s.model.Detection.At(1 - far*far*far))
}

func (s *sensor) hidden(sight plane.Vector, rangeM float64) bool {
	for _, shadow := range s.shadows {
		if rangeM > shadow.beyondM && sight.Dot(shadow.towards) > shadow.cosine {
			return true
		}
	}
	return sight.Dot(s.facing) < s.viewCosine
}

// look returns a radar's or camera's detections, which are valid until the next look.
func (s *sensor) look(w *world.World, timeMs int64) []tracker.Detection {
	s.detections = s.detections[:0]
	for v := range w.Near(s.at, s.rangeM) {
		centre := v.Ago(w.NowMs - timeMs).Position
		sight, rangeM := centre.Minus(s.at).Polar()
		switch {
		case s.hidden(sight, rangeM) || v.Strata.Has(truth.Stealthy):
		case s.echoes != nil:
			s.echoes.add(v, centre, timeMs)
		case s.notices(rangeM):
			s.detect(sight, rangeM, tracker.Detection{Size: v.Size, Vessel: v.ID})
		}
	}
	if s.echoes != nil {
		s.detectEchoes(timeMs)
	}
	s.addClutter()
	return s.detections
}

func (s *sensor) detectEchoes(timeMs int64) {
	for _, d := range s.echoes.resolve(timeMs) {
		// A small boat is lost in the sea's own echo well within the nominal range, and a ship is not.
		reach := min(0.5+math.Exp(d.Size)/40, 1.3)
		if sight, rangeM := d.Position.Minus(s.at).Polar(); s.notices(rangeM / reach) {
			s.detect(sight, rangeM, d)
		}
	}
}

// detect measures something, with the sensor's errors.
func (s *sensor) detect(sight plane.Vector, rangeM float64, d tracker.Detection) {
	alongM, acrossM := s.sigmas(rangeM)
	measured, _ := sight.Times(rangeM).Plus(sight.Right().Times(acrossM * (s.bearingBias + s.random.NormFloat64()))).Polar()
	d.Position = s.at.Plus(measured.Times(rangeM + alongM*(s.rangeBias+s.random.NormFloat64())))
	d.Size += s.model.SizeSigma * s.random.NormFloat64()
	s.detections = append(s.detections, d)
}

func (s *sensor) addClutter() {
	const patchDetection, boatSize = 0.65, 2.3
	show := func(at plane.Vector) {
		sight, rangeM := at.Minus(s.at).Polar()
		s.detect(sight, rangeM, tracker.Detection{Size: boatSize, Vessel: truth.Clutter})
	}
	for range s.model.FalseAlarms {
		show(s.somewhere())
	}
	for i := range s.patches {
		p := &s.patches[i]
		if p.looksLeft--; p.looksLeft < 0 {
			*p = patch{s.somewhere(), 2 + s.random.IntN(10)}
		}
		if s.random.Happens(patchDetection) {
			show(p.at)
		}
	}
}

// somewhere draws a point to seaward, more often near than far, as sea clutter is.
func (s *sensor) somewhere() plane.Vector {
	halfDeg := min(s.model.ViewDeg/2, 70)
	bearing := s.facing.Bearing() + s.random.Between(-halfDeg, halfDeg)*plane.Radian
	return s.at.Plus(plane.Heading(bearing).Times(s.rangeM * s.random.Between(0.1, 0.6)))
}

// listen gives a receiver the broadcasts that reach it between two times.
func (s *sensor) listen(w *world.World, afterMs, untilMs int64, receiver *tracker.Receiver) {
	for v := range w.Near(s.at, s.rangeM) {
		m := &v.Message
		if a := s.aggregator; a.EveryS > 0 {
			if m.MMSI != 0 && m.AtMs <= untilMs && (a.Vessels == 0 || v.ID < a.Vessels) && (int64(v.ID)+w.NowMs/1000)%a.EveryS == 0 {
				receiver.Hear(v)
			}
		} else if m.MMSI != 0 && m.AtMs > afterMs && m.AtMs <= untilMs && s.notices(v.Ago(0).Position.Minus(s.at).Length()) {
			receiver.Hear(v)
		}
	}
}

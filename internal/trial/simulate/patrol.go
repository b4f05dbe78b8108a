package simulate

import (
	"fmt"
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// patrol carries a radar to and fro along the middle of the strait. It is wrong about its own place and heading, and its tracker does not know that.
type patrol struct {
	scenario.Patrols
	random     chance.Stream
	base       plane.Vector // the western end of its beat
	placeError plane.Vector
	headingErr float64 // in radians
	spoofed    plane.Vector
}

// planPatrols comes after the shore's sites, so that those are the same with patrols and without.
func planPatrols(plans []plan, s scenario.Scenario, w *world.World) []plan {
	b, model := w.Strait, s.Radars
	model.ViewDeg, model.Shadows = 360, 0
	for i := range s.Patrols.Count {
		base := w.Chart.Point((b.South+b.North)/2, b.West+b.WidthDeg()/2).Plus(plane.Vector{X: -s.Patrols.BeatM / 2})
		m := mast{index: len(plans), kind: coast.Radar, model: model, at: base, facing: plane.Vector{X: 1}, rangeM: s.Patrols.RangeM, lookMs: 2500, moving: true}
		plans = append(plans, plan{Site: truth.Site{ID: fmt.Sprintf("patrol-%03d", i+1)}, index: len(plans), mast: m, habit: s.Habits[i%len(s.Habits)], onBeat: float64(i) / float64(s.Patrols.Count)})
	}
	return plans
}

func newPatrol(p plan, r *run) *patrol {
	boat := &patrol{Patrols: r.scenario.Patrols, random: chance.New(r.Seed, "patrol", p.index), base: p.mast.at}
	boat.drift(math.Inf(1))
	return boat
}

// at returns where it is at a time, if it began a share of the way round its beat.
func (p *patrol) at(timeMs int64, onBeat float64) plane.Vector {
	sailedM := p.SpeedMps*float64(timeMs)/1000 + 2*p.BeatM*onBeat
	return p.base.Plus(plane.Vector{X: math.Abs(math.Remainder(sailedM, 2*p.BeatM))})
}

// drift lets its errors wander for some seconds, each as a Gauss-Markov process.
func (p *patrol) drift(seconds float64) {
	kept := math.Exp(-seconds / p.DriftS)
	fresh := math.Sqrt(1 - kept*kept)
	p.placeError = p.placeError.Times(kept).Plus(p.random.Scatter(fresh * p.PlaceSigmaM))
	p.headingErr = kept*p.headingErr + fresh*p.HeadingSigmaDeg*plane.Radian*p.random.NormFloat64()
}

// look moves a sensor on, and returns its detections where the patrol believes them to be.
func (p *patrol) look(s *sensor, w *world.World, timeMs int64, onBeat float64) []tracker.Detection {
	p.drift(float64(s.lookMs) / 1000)
	s.at = p.at(timeMs, onBeat)
	p.spoofed = w.AreaSpoofAt(s.at, timeMs)
	detections := s.look(w, timeMs)
	for i := range detections {
		sight, rangeM := detections[i].Position.Minus(s.at).Polar()
		detections[i].Position = p.believed(s.at).Plus(plane.Heading(sight.Bearing() + p.headingErr).Times(rangeM))
	}
	return detections
}

func (p *patrol) believed(at plane.Vector) plane.Vector { return at.Plus(p.placeError).Plus(p.spoofed) }

func (p *patrol) origin(chart plane.Chart, timeMs int64, onBeat float64) *api.Origin {
	lat, lon, _ := chart.Place(p.believed(p.at(timeMs, onBeat)))
	o := &api.Origin{Lat: decimals(lat, 1e7), Lon: decimals(lon, 1e7)}
	if p.StatesSigmas {
		o.SigmaM, o.HeadingSigmaDeg = api.Some(p.PlaceSigmaM), api.Some(p.HeadingSigmaDeg)
	}
	return o
}

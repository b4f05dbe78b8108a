// Package world moves the vessels, a second at a time, and has them broadcast.
// Its times are milliseconds from the start of the run.
package world

import (
	"iter"
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// World is the water and everything on it.
type World struct {
	Chart          plane.Chart
	Bounds, Strait coast.Bounds
	Sea            *Sea // nil where the vessels come from a recording
	NowMs          int64
	Incidents      []truth.Incident

	seed          uint64
	hulls         scenario.Hulls
	darkShare     float64
	zones         scenario.Zones
	lookout       bool
	sizelessShare float64
	vessels       []Vessel
	strips        map[int][]*Vessel // those that exist, by their distance east
	areaSpoofs    []spoof
}

const stripM = 2000

// Vessel is one vessel, over the second up to World.NowMs.
type Vessel struct {
	ID          int32
	Size        float64 // the logarithm of its length
	Particulars *api.Particulars
	Message     Message      // its latest broadcast, if it has a transponder
	Hull        *Hull        // nil if it is a point
	Strata      truth.Strata // those that come of what it is, and not of where it is

	before, now plane.Motion
	courseRate  float64 // radians a second
	exists      bool
	moored      bool
	helm        helm
	plan        *plan        // its lookout's, if it has one
	transponder *transponder // nil if it is dark
}

// helm decides where a vessel goes.
type helm interface {
	// steer returns the motion at a whole second. It is called for each in turn.
	steer(nowMs int64) (motion plane.Motion, moored, exists bool)
}

// New returns a scenario's world as it is at a whole second.
func New(s scenario.Scenario, seed uint64, nowMs int64) (*World, error) {
	w := &World{NowMs: nowMs - 1000, seed: seed, zones: s.Zones, hulls: s.Hulls, darkShare: s.Fleet.DarkShare, sizelessShare: s.Fleet.SizelessShare, strips: map[int][]*Vessel{}}
	if s.Recorded.Bounds == nil {
		w.launchFleet(s)
	} else if err := w.replay(s, seed); err != nil {
		return nil, err
	}
	w.addQuiet(s.Quiet)
	w.addTraffic(s.Traffic)
	w.gather(s.Gatherings)
	w.deceive(s.Deceits, seed)
	w.stage(s.Incidents)
	if w.lookout = s.Fleet.Lookout && w.Sea != nil; w.lookout {
		w.NowMs -= 1000 * settleS
	}
	for w.NowMs < nowMs {
		w.Step()
	}
	return w, nil
}

// nextStream returns the random numbers of the next vessel to be added.
func (w *World) nextStream() chance.Stream { return chance.New(w.seed, "vessel", len(w.vessels)) }

// add returns the new vessel, which is valid until the next is added.
func (w *World) add(h helm, c class, darkShare float64, random chance.Stream) *Vessel {
	v := Vessel{ID: int32(len(w.vessels)), helm: h}
	v.Particulars = c.particulars(random)
	v.Size = math.Log(float64(v.Particulars.LengthM))
	if !random.Happens(darkShare) {
		v.transponder = newTransponder(v.ID, c.smallCraft, random)
	}
	if w.hulls.Real {
		v.build(c, w.hulls, chance.New(w.seed, "hull", int(v.ID)))
	}
	if chance.New(w.seed, "sizeless", int(v.ID)).Happens(w.sizelessShare) {
		v.withholdSize()
	}
	w.vessels = append(w.vessels, v)
	return &w.vessels[v.ID]
}

// Step moves everything on by a second.
func (w *World) Step() {
	if w.NowMs += 1000; w.lookout {
		w.keepLookout()
	}
	for strip, vessels := range w.strips {
		w.strips[strip] = vessels[:0]
	}
	for i := range w.vessels {
		v := &w.vessels[i]
		existed := v.exists
		v.before = v.now
		if v.now, v.moored, v.exists = v.helm.steer(w.NowMs); !v.exists {
			continue
		}
		if !existed {
			v.before = plane.Motion{Position: v.now.Position.Minus(v.now.Velocity), Velocity: v.now.Velocity}
		}
		v.followCourse()
		if v.Hull != nil {
			v.turnHull(existed)
		}
		if v.transponder != nil {
			v.transponder.run(v, w.NowMs)
		}
		strip := stripOf(v.now.Position.X)
		w.strips[strip] = append(w.strips[strip], v)
	}
}

func stripOf(x float64) int { return int(math.Floor(x / stripM)) }

// Vessel returns the vessel with an ID.
func (w *World) Vessel(id int32) *Vessel { return &w.vessels[id] }

// Each yields the vessels that exist, in order of ID.
func (w *World) Each(yield func(*Vessel) bool) {
	for i := range w.vessels {
		if w.vessels[i].exists && !yield(&w.vessels[i]) {
			return
		}
	}
}

// Near yields the vessels within range of a point, in an order that depends on the world alone.
func (w *World) Near(centre plane.Vector, rangeM float64) iter.Seq[*Vessel] {
	return func(yield func(*Vessel) bool) {
		for strip := stripOf(centre.X - rangeM); strip <= stripOf(centre.X+rangeM); strip++ {
			for _, v := range w.strips[strip] {
				if d := v.now.Position.Minus(centre); d.Dot(d) <= rangeM*rangeM && !yield(v) {
					return
				}
			}
		}
	}
}

// Ago returns the vessel's motion up to a second before World.NowMs.
func (v *Vessel) Ago(ms int64) plane.Motion {
	back := float64(ms) / 1000
	change := v.now.Velocity.Minus(v.before.Velocity)
	chord := v.now.Position.Minus(v.before.Position)
	return plane.Motion{
		Position: v.now.Position.Minus(chord.Times(back)).Minus(change.Times(back * (1 - back) / 2)),
		Velocity: v.now.Velocity.Minus(change.Times(back)),
	}
}

// followCourse smooths the change of course over a few seconds, so that a wave is not taken for a turn.
func (v *Vessel) followCourse() {
	const slowestMps, gain = 0.5, 0.25 // at less speed a course means little
	a, b := v.before.Velocity, v.now.Velocity
	v.courseRate *= 1 - gain
	if square := b.Dot(b); square > slowestMps*slowestMps {
		v.courseRate += gain * a.Right().Dot(b) / square
	}
}

func (v *Vessel) turning() bool { return math.Abs(v.courseRate) >= plane.Radian }

// Truth returns the state of each vessel that exists.
func (w *World) Truth() []truth.Vessel {
	states := make([]truth.Vessel, 0, len(w.vessels))
	for i := range w.vessels {
		if w.vessels[i].exists {
			states = append(states, w.truthOf(&w.vessels[i]))
		}
	}
	return states
}

func (w *World) truthOf(v *Vessel) truth.Vessel {
	lat, lon, scale := w.Chart.Place(v.now.Position)
	state := truth.Vessel{ID: v.ID, Lat: lat, Lon: lon, Ve: scale * v.now.Velocity.X, Vn: scale * v.now.Velocity.Y, Strata: v.Strata}
	if v.Hull != nil {
		state.Hull = v.Hull.truth()
	}
	mark := func(stratum truth.Strata, holds bool) {
		if holds {
			state.Strata |= stratum
		}
	}
	mark(truth.InStrait, w.Strait.Contains(lat, lon))
	mark(truth.Turning, v.turning())
	mark(truth.Moored, v.moored)
	mark(truth.Dark, v.transponder == nil || v.transponder.mishap.silences(w.NowMs))
	if t := v.transponder; t != nil {
		state.MMSI = t.mmsiAt(w.NowMs)
		state.SpoofedM = v.Message.SpoofedM
		mark(truth.Spoofing, state.SpoofedM > 0)
		mark(truth.SharedMMSI, t.sharesAt(w.NowMs))
	}
	return state
}

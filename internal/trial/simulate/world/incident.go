package world

import (
	"fmt"
	"math"

	"coastpic/api"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// The navigational statuses that only incidents give.
const (
	aground      uint8 = 6
	beaconActive uint8 = 14
)

// mishap is what an incident does to a vessel's broadcasts.
type mishap struct {
	fromMs int64
	silent bool
	status api.Optional[uint8]
}

func (m mishap) silences(timeMs int64) bool { return m.silent && timeMs >= m.fromMs }

func (m mishap) alter(message *Message) {
	if m.status.Given && message.AtMs >= m.fromMs {
		message.Status = m.status
	}
}

// stage adds the incidents. Each has vessels of its own, so the rest of the run is as it would have been.
func (w *World) stage(incidents []scenario.Incident) {
	for _, incident := range incidents {
		for range incident.Count {
			random, first := w.nextStream(), len(w.vessels)
			atMs := int64(random.In(incident.AtS)) * 1000
			w.play(incident.Kind, atMs, random)
			staged := truth.Incident{Kind: incident.Kind, AtMs: atMs}
			for _, v := range w.vessels[first:] {
				staged.Vessels = append(staged.Vessels, v.ID)
			}
			w.Incidents = append(w.Incidents, staged)
		}
	}
}

func (w *World) play(kind truth.IncidentKind, atMs int64, random chance.Stream) {
	sea := w.wholeSea(random)
	x, _ := sea.anywhere()
	// Incidents keep to the side of the fairway, so that only a staged collision is sure to happen.
	place, along := w.Sea.fairway(0.8*x, random.Between(0.1, 0.2)), plane.Vector{X: random.Sign()}
	switch kind {
	case truth.Beacon:
		w.launchBeacon(place, atMs, random)
	case truth.Grounding:
		ship := w.add(script{at: place, atMs: atMs, before: along.Times(4), brakingS: 20}, cargo, 0, random)
		ship.transponder.mishap = mishap{fromMs: atMs, status: api.Some(aground)}
	case truth.SwitchOff:
		c, voyage := shipyard{world: w}.occupation(sea, sea)
		w.add(newPilot(c, voyage, random), c, 0, random).transponder.mishap = mishap{fromMs: atMs, silent: true}
	case truth.Sinking:
		w.add(sinking{newPilot(fishing, sea.roaming(span{200, 900}), random), atMs}, fishing, w.darkShare, random)
	case truth.Dragging:
		ship := w.add(script{at: place, atMs: atMs, after: along.Times(random.Between(1, 1.4))}, ferry, 0, random)
		ship.transponder.mishap = mishap{fromMs: math.MinInt64, status: api.Some(atAnchor)}
	case truth.Rendezvous:
		const brakingS, apartM = 60, 50
		w.add(script{at: place, atMs: atMs, before: along.Times(4), brakingS: brakingS}, fishing, 0, random)
		beside := place.Plus(along.Right().Times(apartM))
		w.add(script{at: beside, atMs: atMs, before: along.Times(-6), brakingS: brakingS}, fishing, 1, w.nextStream())
	case truth.Collision:
		crossing := plane.Heading(along.Bearing() + random.Sign()*random.Between(170, 176)*plane.Radian)
		w.add(script{at: place, atMs: atMs, before: along.Times(6), after: along.Times(6)}, tanker, 0, random)
		w.add(script{at: place, atMs: atMs, before: crossing.Times(5), after: crossing.Times(5)}, tanker, 0, w.nextStream())
	}
}

func (w *World) launchBeacon(place plane.Vector, atMs int64, random chance.Stream) {
	beacon := w.add(script{at: place, atMs: atMs, after: random.Scatter(0.3), appears: true}, yacht, 0, random)
	beacon.Hull, beacon.Particulars, beacon.Strata = nil, nil, truth.Stealthy
	t := beacon.transponder
	t.mmsi = []uint32{970, 972, 974}[random.IntN(3)]*1_000_000 + t.mmsi%1_000_000
	t.classB, t.mishap = false, mishap{fromMs: math.MinInt64, status: api.Some(beaconActive)}
}

// script is the helm of a vessel that is at a set place at a set time, with one velocity before and another after.
type script struct {
	at            plane.Vector
	atMs          int64
	before, after plane.Vector
	brakingS      float64 // it slows evenly to a stop over this long
	appears       bool    // it does not exist before
}

func (s script) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	toGoS := float64(s.atMs-nowMs) / 1000
	switch {
	case toGoS <= 0:
		const fadingS = 400 // so that it stops short of the shore in a run without end
		kept := math.Exp(toGoS / fadingS)
		return plane.Motion{Position: s.at.Plus(s.after.Times(fadingS * (1 - kept))), Velocity: s.after.Times(kept)}, false, true
	case toGoS < s.brakingS:
		velocity := s.before.Times(toGoS / s.brakingS)
		return plane.Motion{Position: s.at.Minus(velocity.Times(toGoS / 2)), Velocity: velocity}, false, true
	}
	return plane.Motion{Position: s.at.Minus(s.before.Times(toGoS - s.brakingS/2)), Velocity: s.before}, false, !s.appears
}

// sinking is the helm of a vessel that is gone from some time.
type sinking struct {
	helm
	atMs int64
}

func (s sinking) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	motion, moored, _ = s.helm.steer(nowMs)
	return motion, moored, nowMs < s.atMs
}

func (w *World) zoneCentre(z scenario.Zones, i int) plane.Vector {
	return w.Sea.fairway(w.Sea.lengthM*((float64(i)+0.5)/float64(z.Count)-0.5), z.Across)
}

// Zones lays a scenario's zones evenly along the fairway.
func (w *World) Zones(z scenario.Zones) (zones []api.Zone) {
	for i := range z.Count {
		centre := w.zoneCentre(z, i)
		zone := api.Zone{ID: fmt.Sprintf("zone-%d", i+1), Name: fmt.Sprintf("Restricted area %d", i+1)}
		for _, corner := range []plane.Vector{{X: -1, Y: -1}, {X: 1, Y: -1}, {X: 1, Y: 1}, {X: -1, Y: 1}} {
			lat, lon, _ := w.Chart.Place(centre.Plus(corner.Times(z.SideM / 2)))
			zone.Polygon = append(zone.Polygon, [2]float64{lon, lat})
		}
		zones = append(zones, zone)
	}
	return zones
}

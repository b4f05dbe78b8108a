package tracker

import (
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// Receiver keeps each vessel's latest broadcast, and reckons on from it.
type Receiver struct {
	// ByMMSI makes it keep one track for each MMSI, which jumps between the vessels that share one.
	ByMMSI bool
	// OnMessage makes it report a track only once for each broadcast.
	OnMessage    bool
	ProcessNoise float64 // a factor on the usual

	contacts []contact
	indexOf  map[uint64]int
}

type contact struct {
	id       uint64
	vessel   *world.Vessel
	message  world.Message
	reported bool
}

// Hear takes in a vessel's latest broadcast.
func (r *Receiver) Hear(v *world.Vessel) {
	heard := contact{id: uint64(v.Message.MMSI), vessel: v, message: v.Message}
	if !r.ByMMSI {
		heard.id |= uint64(v.ID) << 32
	}
	if i, known := r.indexOf[heard.id]; known {
		r.contacts[i] = heard
		return
	}
	if r.indexOf == nil {
		r.indexOf = map[uint64]int{}
	}
	r.indexOf[heard.id] = len(r.contacts)
	r.contacts = append(r.contacts, heard)
}

// Tracks appends the tracks, predicted to a time, and forgets the vessels that have fallen silent.
func (r *Receiver) Tracks(tracks []Track, timeMs int64) []Track {
	for i := 0; i < len(r.contacts); {
		c := &r.contacts[i]
		if timeMs-c.message.AtMs > patienceMs(c.message) {
			r.forget(i)
			continue
		}
		if !r.OnMessage || !c.reported {
			tracks = append(tracks, r.reckon(c, timeMs))
		}
		c.reported = true
		i++
	}
	return tracks
}

// patienceMs allows for one lost message at the slowest rate that the vessel may be using.
func patienceMs(m world.Message) int64 {
	if m.Moored {
		return 400_000
	}
	return 70_000
}

func (r *Receiver) forget(i int) {
	last := len(r.contacts) - 1
	r.indexOf[r.contacts[last].id] = i
	delete(r.indexOf, r.contacts[i].id)
	r.contacts[i], r.contacts = r.contacts[last], r.contacts[:last]
}

func (r *Receiver) reckon(c *contact, timeMs int64) Track {
	const existence = 0.99
	swingM, swingMps := 4.0, 0.07 // in a minute
	if c.message.Anchored {
		swingM, swingMps = 12, 0.2
	}
	e := plane.Estimate{Motion: c.message.Motion, Cov: plane.Blocks{
		PP: plane.Round(world.FixSigmaM * world.FixSigmaM),
		VV: plane.Round(world.FixSigmaMps * world.FixSigmaMps),
	}}
	ageS := seconds(timeMs - c.message.AtMs)
	if c.message.Moored {
		// It stays about where it was, whatever velocity the fix happened to show.
		e.Velocity = plane.Vector{}
		e.Cov.PP = e.Cov.PP.Plus(plane.Round(swingM * swingM * ageS / 60))
		e.Cov.VV = plane.Round(swingMps * swingMps)
	} else {
		e.Predict(ageS, processNoise(e.Velocity).Times(r.ProcessNoise*reckoning(ageS)))
	}
	antenna := c.vessel.Antenna()
	return Track{
		Estimate: e, ID: c.id, Existence: existence, SeenMs: c.message.AtMs,
		Identity: Identity{c.message.MMSI, c.vessel.Particulars, c.message.HeadingDeg, c.message.Status},
		Origin: truth.Origin{
			Vessel: c.vessel.ID, OffsetM: [2]float64{antenna.X, antenna.Y},
			Spoofed: c.message.SpoofedM > 0, DisplacedM: c.message.SpoofedM,
		},
	}
}

// reckoning is a factor on the process noise. A turn is sustained, so its error grows faster with
// the age of a fix than white acceleration's does.
func reckoning(ageS float64) float64 { return min(0.3+ageS/12, 2) }

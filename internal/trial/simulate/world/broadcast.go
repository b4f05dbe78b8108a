package world

import (
	"math"

	"coastpic/api"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

// The errors of a satellite fix, on each axis.
const (
	FixSigmaM      = 4.0
	FixSigmaMps    = 0.1
	fixErrorLastsS = 60.0
)

// Message is one broadcast. Every receiver that hears it gets the same errors.
type Message struct {
	plane.Motion
	AtMs     int64
	MMSI     uint32 // 0 if the vessel has never broadcast
	Moored   bool
	SpoofedM float64 // how far its position was moved

	// These come only from real hulls.
	Anchored   bool
	HeadingDeg api.Optional[float64]
	Status     api.Optional[uint8]
}

// transponder sends a vessel's broadcasts.
type transponder struct {
	random   chance.Stream
	mmsi     uint32
	classB   bool
	lastMs   int64 // the next message is due one interval after this
	fixError plane.Vector

	spoofs     []spoof
	sharing    scenario.Spell
	sharedMMSI uint32
	mishap     mishap
}

func newTransponder(vessel int32, smallCraft bool, random chance.Stream) *transponder {
	const classBShare = 0.6 // of small craft
	countries := []uint32{211, 219, 227, 232, 235, 244, 257, 311, 538, 636}
	// A multiplier prime to a million gives each vessel its own number, in no visible order.
	number := uint32((int64(vessel)*7919 + 104729) % 1_000_000)
	return &transponder{
		random:   random,
		mmsi:     countries[random.IntN(len(countries))]*1_000_000 + number,
		classB:   smallCraft && random.Happens(classBShare),
		fixError: random.Scatter(FixSigmaM),
	}
}

// run broadcasts, if a message falls due in the second up to now.
func (t *transponder) run(v *Vessel, nowMs int64) {
	const shortestGapMs = 2000
	intervalMs := t.intervalMs(v)
	switch {
	case t.mishap.silences(nowMs):
	case v.Message.MMSI == 0: // as if it had been on the air for long, at some phase of its interval
		t.send(v, nowMs, 0)
		t.lastMs -= t.random.Int64N(intervalMs)
	case t.lastMs+intervalMs <= nowMs || v.Message.Moored != v.moored:
		if agoMs := t.random.Int64N(1000); nowMs-v.Message.AtMs >= shortestGapMs {
			t.send(v, nowMs, agoMs)
		}
	}
}

// intervalMs follows the reporting rates of ITU-R M.1371.
func (t *transponder) intervalMs(v *Vessel) int64 {
	knots := v.now.Velocity.Length() / knotMps
	switch {
	case v.moored || t.classB && knots < 2:
		return 180_000
	case t.classB:
		return 30_000
	case knots > 23 || knots > 14 && v.turning():
		return 2000
	case knots > 14:
		return 6000
	case v.turning():
		return 3333
	}
	return 10_000
}

func (t *transponder) send(v *Vessel, nowMs, agoMs int64) {
	atMs := nowMs - agoMs
	kept := math.Exp(-math.Abs(float64(atMs-v.Message.AtMs)) / 1000 / fixErrorLastsS)
	t.fixError = t.fixError.Times(kept).Plus(t.random.Scatter(FixSigmaM * math.Sqrt(1-kept*kept)))
	m := Message{Motion: v.Ago(agoMs), AtMs: atMs, MMSI: t.mmsiAt(atMs), Moored: v.moored}
	displacement := t.displacement(m.Position, atMs)
	if v.Hull != nil {
		v.fromAntenna(&m)
	}
	m.Position = m.Position.Plus(t.fixError)
	m.Velocity = m.Velocity.Plus(t.random.Scatter(FixSigmaMps))
	m.Position, m.SpoofedM = m.Position.Plus(displacement), displacement.Length()
	t.mishap.alter(&m)
	v.Message, t.lastMs = m, atMs
}

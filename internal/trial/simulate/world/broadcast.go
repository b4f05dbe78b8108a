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
	AtMs    int64
	MMSI    uint32 // 0 if the vessel has never broadcast
	Moored  bool
	Spoofed bool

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

	lie        scenario.Spell
	spoofM     plane.Vector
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
	m := Message{Motion: v.Ago(agoMs), AtMs: atMs, MMSI: t.mmsiAt(atMs), Moored: v.moored, Spoofed: t.spoofsAt(atMs)}
	if v.Hull != nil {
		v.fromAntenna(&m)
	}
	m.Position = m.Position.Plus(t.fixError)
	m.Velocity = m.Velocity.Plus(t.random.Scatter(FixSigmaMps))
	if m.Spoofed {
		m.Position = m.Position.Plus(t.spoofM)
	}
	t.mishap.alter(&m)
	v.Message, t.lastMs = m, atMs
}

func (t *transponder) liesAt(timeMs int64) bool {
	return max(timeMs, 0) >= t.lie.FromS*1000 && (t.lie.UntilS == 0 || timeMs < t.lie.UntilS*1000)
}

func (t *transponder) spoofsAt(timeMs int64) bool {
	return t.spoofM != plane.Vector{} && t.liesAt(timeMs)
}

func (t *transponder) sharesAt(timeMs int64) bool { return t.sharedMMSI != 0 && t.liesAt(timeMs) }

func (t *transponder) mmsiAt(timeMs int64) uint32 {
	if t.sharesAt(timeMs) {
		return t.sharedMMSI
	}
	return t.mmsi
}

// deceive picks the vessels that lie, for as long as there are honest ones left to pick.
func (w *World) deceive(deceits []scenario.Deceit, seed uint64) {
	random := chance.New(seed, "deceit", 0)
	var honest []*transponder
	for _, i := range random.Perm(len(w.vessels)) {
		if t := w.vessels[i].transponder; t != nil {
			honest = append(honest, t)
		}
	}
	for _, deceit := range deceits {
		for range min(deceit.Spoofers, len(honest)) {
			honest[0].lie, honest[0].spoofM = deceit.Spell, random.Direction().Times(random.In(deceit.OffsetM))
			honest = honest[1:]
		}
		for range min(deceit.SharedMMSIs, len(honest)/2) {
			for _, t := range honest[:2] {
				t.lie, t.sharedMMSI = deceit.Spell, honest[0].mmsi
			}
			honest = honest[2:]
		}
	}
}

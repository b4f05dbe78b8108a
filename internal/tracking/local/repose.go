package local

import (
	"unsafe"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// Rest spares a vessel the rules, and never its local tracks their checks: every report goes into its history, and into its site's pools.
// A copy or a slip shows only in an unbroken history, and may be in any few of a site's tracks. See journal/rest.md.

// repose is what a local track needs while its vessel rests.
type repose struct {
	Owned bool // no earlier memory shares its history
	Plain bool // its history has nothing pending
	// Stirred means that it has said something new of its vessel, which the rules have yet to see.
	Stirred bool
	// The rest is as when the rules last saw it.
	Ended, Overdue bool
	Sharp          bool       // it claims so much more than the rest that it would take the weight
	Dragged        bool       // it is current, and far off the vessel that it is held on
	Say            float32    // in its vessel's consensus
	ExtraM2        float32    // that they added to its variance of position
	ShiftM         [2]float32 // by which they moved it, east and north
}

// IsPlain reports whether a local track's history has nothing pending. An echo that slides, or lies off its vessel, may be being pulled away,
// and only its slip will say that it is the one at fault.
func (t *Track) IsPlain() bool {
	const sigmas = 2
	h, withinM := t.History, sigmas*float64(t.Slip.startM)
	if t.Report.MMSI == 0 && max(gaussian.Length2(h.Slip.smoothM), gaussian.Length2(h.Offset)) > withinM*withinM {
		return false
	}
	return h.Slip.StuckMs == 0 && h.Idleness.forMs == 0 && h.Leap == Leap{} && h.Creep.Plainly == 0 && h.Creep.FirstM == [2]float32{}
}

// PrefetchPending asks memory for what IsPlain reads.
func (t *Track) PrefetchPending() {
	const mmsiAt = unsafe.Offsetof(scan.Reading{}.MMSI)
	prefetch.Part(t.History, 0, unsafe.Offsetof(History{}.Claims))
	prefetch.Part(t.Report, mmsiAt, mmsiAt+unsafe.Sizeof(t.Report.MMSI))
}

// Stir wakes a local track's vessel, and lets this step change its history.
func (t *Track) Stir() {
	t.Own()
	t.Stirred, t.Plain = true, false
}

// SlowTurnMs is the longest that any radar is expected to take to turn.
const SlowTurnMs = 5000

// IsOverdue reports whether a local track has gone without news for long enough to count against its vessel.
func (t *Track) IsOverdue(nowMs int64) bool {
	if t.Report.Sender() != 0 {
		return nowMs-t.MeasuredMs() > PatienceMs(t.Report.BroadcastGapMs())
	}
	return t.CoastedMs() > SlowTurnMs
}

// LieAs notes what the rules have made of a local track.
func (t *Track) LieAs(source *scene.Source, g *scene.Group) {
	t.Asleep, t.Stirred, t.Say = false, false, source.Say
	t.Sharp = !source.Hearsay && 2*source.Area*source.Area < g.Cov.PositionDet()
}

// Roughly returns about the covariance of a local track's place at a time.
func (t *Track) Roughly(timeMs int64) gaussian.Plane {
	seconds, cov := float64(timeMs-t.TimeMs)/1000, (*gaussian.Matrix)(&t.Report.Cov)
	return cov.Position().Plus(seconds, gaussian.Round(cov[gaussian.EU]+cov[gaussian.NV])).Plus(float64(seconds*seconds), cov.Speed())
}

package tracking

import (
	"math/bits"
	"unsafe"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
)

// A strand's history is its own witness, which a vessel that several feeds bear out has no need of. And a site's pools need only
// some dozens of its tracks. So the other strands of such vessels take their reports lightly: only their clocks go on.

// repose is what a strand needs while its vessel rests.
type repose struct {
	lot   uint8 // it is in each sample up to this level
	owned bool  // no earlier memory shares its history
	plain bool  // its history has nothing pending, and may stand still
	// stirred means that it has said something new of its vessel, which the rules have yet to see.
	stirred bool
	// The rest is as when the rules last saw it.
	ended, overdue bool
	sharp          bool       // it claims so much more than the rest that it would take the weight
	dragged        bool       // it is current, and far off the vessel that it is held on
	say            float32    // in its vessel's consensus
	extraM2        float32    // that they added to its variance of position
	shiftM         [2]float32 // by which they moved it, east and north
}

// lotOf draws a strand's lot. Each level has half the strands of the one below.
func lotOf(seed ID) uint8 { return uint8(bits.LeadingZeros64(uint64(seed) * 0x9e3779b97f4a7c15)) }

// sampleLevel returns the level of the sample that a site's pools go by, which has at least half of enoughToPool. One that shows any sign
// of a loop, or of claiming too much, is not sampled. One that blends tracks may be in a faint loop, which takes many to measure.
func (s *site) sampleLevel(described *coast.Site) uint8 {
	const timesForBlends = 8
	switch {
	case s.surprise.factor != 0 || s.slippage.distrust != 0 || s.usualLag() != 0:
		return 0
	case described.Kind != coast.AIS && s.mayBlend() >= 0.5:
		return uint8(bits.Len(uint(len(s.strands) / (timesForBlends * enoughToPool))))
	}
	return uint8(bits.Len(uint(len(s.strands) / enoughToPool)))
}

// mayTakeLightly reports whether a strand's history can pass over its next report, which has its label and lies on its course.
func (s *stitcher) mayTakeLightly(t *strand, h *heard) bool {
	if t.lot >= s.level || !t.plain || t.astray || !s.outlines[t.vessel].isLight() {
		return false
	}
	r := h.report
	switch {
	case r.isStuckAt(t.report), h.batch.TimeMs-t.measuredMs() > movingBroadcastMs && r.claimedM2() < t.report.claimedM2():
		return false
	case r.changeMps(t.report) > roundingMps:
		return true
	case r.MMSI != 0:
		return r.isStill() || r.claimedM2() > t.report.claimedM2()
	}
	return r.claimedM2() > t.report.claimedM2() && h.batch.TimeMs-t.updatedMs < slowTurnMs
}

// isPlain reports whether a strand's history has nothing pending. An echo that slides, or lies off its vessel, may be being pulled away,
// and only its slip will say that it is the one at fault.
func (t *strand) isPlain() bool {
	const sigmas = 2
	h, withinM := t.history, sigmas*float64(t.slip.startM)
	if t.report.MMSI == 0 && max(length2(h.slip.smoothM), length2(h.offset)) > withinM*withinM {
		return false
	}
	return h.slip.stuckMs == 0 && h.idleness.forMs == 0 && h.leap == leap{} && h.creep.plainly == 0 && h.creep.firstM == [2]float32{}
}

// prefetchPending asks memory for what isPlain reads.
func (t *strand) prefetchPending() {
	const mmsiAt = unsafe.Offsetof(Reading{}.MMSI)
	prefetch.Part(t.history, 0, unsafe.Offsetof(history{}.claims))
	prefetch.Part(t.report, mmsiAt, mmsiAt+unsafe.Sizeof(t.report.MMSI))
}

// catchUp mends a history that has stood still. Its velocities would have a gap, so they start afresh.
func (t *strand) catchUp() {
	t.claims.noteClaim(t.report, float64(t.timeMs-t.throughMs)/1000, t.timeMs-t.sinceMs)
	c := &t.copying
	c.wandered = t.hasWandered()
	c.recent, c.isNew, c.restartedMs, t.throughMs = [recentMarks]velocityMark{}, false, t.timeMs, t.timeMs
}

// stir wakes a strand's vessel, and lets this step change its history.
func (t *strand) stir() {
	t.own()
	t.stirred, t.plain = true, false
}

// saysMore reports whether a strand's next report says anything new of its vessel besides where that is.
func (t *strand) saysMore(h *heard, v *vessel) bool {
	r, was, particulars := h.report, t.report, h.batch.particularsOf(h.report)
	// A relay's track has the MMSI only now and then, which says nothing of a vessel that receivers hear.
	flickers := func() bool {
		return r.MMSI+was.MMSI == v.mmsi && v.heardFromMs != 0 && !v.dark && !was.Status.Given && !r.Status.Given
	}
	if r.MMSI != was.MMSI && !flickers() || r.Status != was.Status || r.viaAIS != was.viaAIS {
		return true
	}
	if particulars == nil || particulars == t.particulars || t.particulars != nil && *particulars == *t.particulars {
		return false
	}
	return v.particulars == nil || *particulars != *v.particulars
}

// isOverdue reports whether a strand has gone without news for long enough to count against its vessel.
func (t *strand) isOverdue(nowMs int64) bool {
	if t.report.sender() != 0 {
		return nowMs-t.measuredMs() > patienceMs(t.report.broadcastGapMs())
	}
	return t.coastedMs() > slowTurnMs
}

// noteEstimate notes how the rules take a strand's report. It is done as that is predicted, while it is in the cache.
func (t *strand) noteEstimate(e *estimate, standing scene.Standing, nowMs int64) {
	cov := t.roughly(nowMs)
	t.ended, t.overdue, t.shiftM = standing == scene.Ended, t.isOverdue(nowMs), [2]float32{float32(e.shiftM[0]), float32(e.shiftM[1])}
	t.extraM2 = float32(max(0, (e.cov[gaussian.EE]+e.cov[gaussian.NN]-cov.EE-cov.NN)/2))
}

// lieAs notes what the rules have made of a strand.
func (t *strand) lieAs(source *scene.Source, g *scene.Group) {
	t.asleep, t.stirred, t.say = false, false, source.Say
	t.sharp = !source.Hearsay && 2*source.Area*source.Area < g.Cov.PositionDet()
}

// roughly returns about the covariance of a strand's place at a time.
func (t *strand) roughly(timeMs int64) gaussian.Plane {
	seconds, cov := float64(timeMs-t.timeMs)/1000, (*gaussian.Matrix)(&t.report.Cov)
	return cov.Position().Plus(seconds, gaussian.Round(cov[gaussian.EU]+cov[gaussian.NV])).Plus(float64(seconds*seconds), cov.Speed())
}

func (r *repose) code(c *codec) {
	c.flags(&r.plain, &r.stirred, &r.ended, &r.overdue, &r.dragged, &r.sharp)
	c.smallFloats(&r.say, &r.extraM2, &r.shiftM[0], &r.shiftM[1])
}

package region

import (
	"slices"

	"coastpic/internal/tracking"
)

// Cuts lie on a fixed grid of the log's time. A picture's version and revision therefore depend on
// its place in the grid alone, and a final's digest does not depend on how its reports arrived.
//
// From revision 0 to the final, one second's cuts are evenly spaced, so no late report waits longer than any
// other. And so the cuts of the open seconds come one after another, and need not queue. See journal/revisions.md.
const (
	// GraceMs after t, revision 0 of t is cut.
	GraceMs = 100
	// FinalRevision is the revision of every final. It is cut half a second after the last report for
	// it could be accepted, which is the time that copies have to reach a neighbour's log.
	FinalRevision = LateAfterMs / 1000
	finalPhaseMs  = 500
	// Each revision is cut a second and staggerMs after the one before, if there is anything new for it.
	staggerMs = (finalPhaseMs - GraceMs) / FinalRevision

	versionsPerSecond = 16
	maxTimeMs         = 1 << 47 // keeps versions exact in JSON
)

// CutMs is the time at which a revision of a second is cut.
func CutMs(timeMs int64, revision int) int64 {
	return timeMs + GraceMs + int64(revision)*(1000+staggerMs)
}

// cutAt is the inverse of CutMs.
func cutAt(cutMs int64) (timeMs int64, revision int) {
	revision = int(cutMs%1000-GraceMs) / staggerMs
	return cutMs - CutMs(0, revision), revision
}

// Version is the version of a revision of a second. It rises in the order of the cuts.
func Version(timeMs int64, revision int) int64 {
	return CutMs(timeMs, revision)/1000*versionsPerSecond + int64(revision)
}

// NextCutMs is the first time after the clock at which a revision 0 or a final falls due. A record must be logged then.
func NextCutMs(clockMs int64) int64 {
	second := clockMs - clockMs%1000
	switch {
	case clockMs < second+GraceMs:
		return second + GraceMs
	case clockMs < second+finalPhaseMs:
		return second + finalPhaseMs
	}
	return second + 1000 + GraceMs
}

// nextOnGridMs is NextCutMs for every revision.
func nextOnGridMs(clockMs int64) int64 {
	if sinceMs := clockMs%1000 - GraceMs; 0 <= sinceMs && sinceMs < finalPhaseMs-GraceMs {
		return clockMs - sinceMs%staggerMs + staggerMs
	}
	return NextCutMs(clockMs)
}

// lastFinalMs is the newest second that is final at a time.
func lastFinalMs(clockMs int64) int64 {
	return (clockMs+1000-finalPhaseMs)/1000*1000 - 1000 - LateAfterMs
}

// cutDue makes the cuts up to the clock.
func (r *Region) cutDue() (cuts []*Cut) {
	// A region whose log does not yet say where it lies has no pictures.
	if r.nextCutMs == 0 || r.nextCutMs <= r.clockMs && r.index >= len(r.layout.Regions) {
		r.skipTo(r.clockMs)
	}
	for ; r.nextCutMs <= r.clockMs; r.nextCutMs = nextOnGridMs(r.nextCutMs) {
		// Once every track has died, the seconds of a long silence are all empty, and are not cut.
		const longSilenceMs = 60_000
		if r.clockMs-r.nextCutMs > longSilenceMs && r.finalMs > r.newestMs+tracking.ForgetAfterMs {
			r.skipTo(r.clockMs - longSilenceMs/2)
		}
		if timeMs, revision := cutAt(r.nextCutMs); revision == FinalRevision {
			cuts = r.close(cuts, timeMs)
		} else if revision == 0 || revises(r.batches, timeMs, revision) {
			cuts = append(cuts, r.cut(timeMs, revision))
		}
	}
	return cuts
}

func (r *Region) skipTo(clockMs int64) {
	r.nextCutMs, r.finalMs = nextOnGridMs(clockMs), lastFinalMs(clockMs)
	r.dropFinal()
}

// revises reports whether a report has come for a second since its last place in the grid.
func revises(batches []acceptedBatch, timeMs int64, revision int) bool {
	for _, b := range slices.Backward(batches) {
		if b.acceptedMs < CutMs(timeMs, revision-1) {
			break
		}
		if b.TimeMs <= timeMs {
			return true
		}
	}
	return false
}

// AwaitsRevision reports whether a revision will be cut once the log's clock has moved from one time to another.
func (a *Accepted) AwaitsRevision(clockMs, laterMs int64) bool {
	for cutMs := nextOnGridMs(clockMs); cutMs <= laterMs; cutMs = nextOnGridMs(cutMs) {
		if timeMs, revision := cutAt(cutMs); 0 < revision && revision < FinalRevision && revises(a.batches, timeMs, revision) {
			return true
		}
	}
	return false
}

// close appends a second's final, and lets go of what only open seconds need.
func (r *Region) close(cuts []*Cut, timeMs int64) []*Cut {
	// A region resumed from a checkpoint has this final already.
	if timeMs > r.finalMs {
		final := r.cut(timeMs, FinalRevision)
		r.finalMs, r.memory, cuts = timeMs, final.memoryAfter(), append(cuts, final)
	}
	r.dropFinal()
	r.ledger.forgetBefore(timeMs + LateAfterMs - rememberMs)
	return cuts
}

func (r *Region) dropFinal() {
	r.batches = slices.DeleteFunc(slices.Clone(r.batches), func(b acceptedBatch) bool { return b.TimeMs <= r.finalMs })
	r.handovers = slices.DeleteFunc(slices.Clone(r.handovers), func(h *Handover) bool { return h.TimeMs <= r.finalMs })
}

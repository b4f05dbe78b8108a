package region

import (
	"math"
	"slices"

	"coastpic/internal/tracking"
)

// Cuts lie on a fixed grid of the log's time. A picture's version and revision therefore depend on
// its place in the grid alone, and a final's digest does not depend on how its reports arrived.
const (
	// GraceMs after t, revision 0 of t is cut.
	GraceMs = 100
	// Revision k of t is cut k seconds and waveMs after t, if there is anything new for it.
	waveMs = 500
	// FinalRevision is the revision of every final. It is cut half a second after the last report for
	// it could be accepted, which is the time that copies have to reach a neighbour's log.
	FinalRevision = LateAfterMs / 1000

	versionsPerSecond = 16
	maxTimeMs         = 1 << 47 // keeps versions exact in JSON
)

// CutMs is the time at which a revision of a second is cut.
func CutMs(timeMs int64, revision int) int64 {
	if revision == 0 {
		return timeMs + GraceMs
	}
	return timeMs + int64(revision)*1000 + waveMs
}

// Version is the version of a revision of a second. It rises in the order of the cuts: within one
// wave, the oldest second is first.
func Version(timeMs int64, revision int) int64 {
	first := CutMs(timeMs, revision) / 1000 * versionsPerSecond
	if revision == 0 {
		return first
	}
	return first + 1 + FinalRevision - int64(revision)
}

// NextCutMs is the first time after the clock at which a cut falls due. A record must be logged then.
func NextCutMs(clockMs int64) int64 {
	second := clockMs - clockMs%1000
	switch {
	case clockMs < second+GraceMs:
		return second + GraceMs
	case clockMs < second+waveMs:
		return second + waveMs
	}
	return second + 1000 + GraceMs
}

// lastFinalMs is the newest second that is final at a time.
func lastFinalMs(clockMs int64) int64 {
	return (clockMs+1000-waveMs)/1000*1000 - 1000 - LateAfterMs
}

// cutDue makes the cuts up to the clock.
func (r *Region) cutDue() (cuts []*Cut) {
	// A region whose log does not yet say where it lies has no pictures.
	if r.nextCutMs == 0 || r.nextCutMs <= r.clockMs && r.index >= len(r.layout.Regions) {
		r.skipTo(r.clockMs)
	}
	for ; r.nextCutMs <= r.clockMs; r.nextCutMs = NextCutMs(r.nextCutMs) {
		// Once every track has died, the seconds of a long silence are all empty, and are not cut.
		const longSilenceMs = 60_000
		if r.clockMs-r.nextCutMs > longSilenceMs && r.finalMs > r.newestMs+tracking.ForgetAfterMs {
			r.skipTo(r.clockMs - longSilenceMs/2)
		}
		if second := r.nextCutMs - r.nextCutMs%1000; r.nextCutMs == second+GraceMs {
			cuts = append(cuts, r.cut(second, 0))
		} else {
			cuts = r.wave(cuts, second)
		}
	}
	return cuts
}

func (r *Region) skipTo(clockMs int64) {
	r.nextCutMs, r.finalMs = NextCutMs(clockMs), lastFinalMs(clockMs)
	r.dropFinal()
}

// wave appends the final that is due in a second, and a revision of each open second that a report
// has come for since its last cut.
func (r *Region) wave(cuts []*Cut, secondMs int64) []*Cut {
	// The oldest times among the reports accepted since the last wave, and since the revision 0 before it.
	sinceWave, sinceGrace := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, b := range slices.Backward(r.batches) {
		if b.acceptedMs < secondMs-1000+GraceMs {
			break
		}
		if sinceGrace = min(sinceGrace, b.TimeMs); b.acceptedMs >= secondMs-1000+waveMs {
			sinceWave = sinceGrace
		}
	}
	// A region resumed from a checkpoint has this final already.
	if timeMs := secondMs - LateAfterMs; timeMs > r.finalMs {
		final := r.cut(timeMs, FinalRevision)
		r.finalMs, r.memory, cuts = timeMs, final.memoryAfter(), append(cuts, final)
	}
	r.dropFinal()
	r.ledger.forgetBefore(secondMs - rememberMs)
	for revision := FinalRevision - 1; revision > 0; revision-- {
		if timeMs := secondMs - int64(revision)*1000; sinceWave <= timeMs || revision == 1 && sinceGrace <= timeMs {
			cuts = append(cuts, r.cut(timeMs, revision))
		}
	}
	return cuts
}

func (r *Region) dropFinal() {
	r.batches = slices.DeleteFunc(slices.Clone(r.batches), func(b acceptedBatch) bool { return b.TimeMs <= r.finalMs })
	r.handovers = slices.DeleteFunc(slices.Clone(r.handovers), func(h *Handover) bool { return h.TimeMs <= r.finalMs })
}

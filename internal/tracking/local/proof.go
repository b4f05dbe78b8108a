package local

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/scan"
)

// Without seen_ms, a measured track and a coasted one can give the same reports. So there are two clocks, and neither has to be right.
// The hopeful one (CoastedMs) decides whether a track is hidden, and takes any sign of an echo. The wary one (provenMs) is published as
// seen_ms, from which the lost alert counts, and takes only proof. Between the two, the vessel is both shown and searched for.

const (
	// A track that is only guessed to coast is hidden once it has had no echo for this long.
	guessedForMs = 120_000
	// Echoes that are further apart than this, with predictions between them, may be clutter, and prove nothing.
	rareEchoesMs = 10_000
	// One such echo can narrow a track again and again for this long, as relays hand it round.
	roundTheLoopMs = 4000
	// An echo that its site doubts proves a ship afloat once it has kept its label for this long.
	provenAfterMs = 30_000
)

// SureFrom is the existence from which a vessel is sure.
const SureFrom = 0.9

// noteProof moves both clocks on to a report. It is called once UpdatedMs has been, and before the report is the local track's.
func (t *Track) noteProof(r *scan.Reading, timeMs int64, site *coast.Site, reckoned bool) {
	if t.Report != nil && t.onlyRepeats(r) {
		if t.echoMs == t.TimeMs { // so that the next look of a slow radar proves as much as if nothing had come between
			t.echoMs = timeMs
		}
		return
	}
	if t.Report != nil && r.Existence >= SureFrom && isNextLookAfter(r, t.Report) { // however slowly its radar turns
		t.perhapsMeasuredMs = timeMs
	}
	if t.Report == nil || r.SeenMs != 0 || r.MMSI != 0 {
		t.provenMs, t.echoMs, t.afterGap = timeMs, timeMs, false
		return
	}
	steered := r.ChangeMps(t.Report) > scan.RoundingMps
	if !reckoned || steered && timeMs-t.UpdatedMs < guessedForMs {
		t.perhapsMeasuredMs = timeMs
	}
	// No prediction narrows an ellipse, however it is steered or rounded. A longer range may widen a measured one, but ends a gap only with a correction.
	unbroken := t.echoMs == t.TimeMs || timeMs-t.echoMs <= rareEchoesMs
	growth, handedRound := r.ClaimedM2()/t.Report.ClaimedM2()-1, steered && reckoned && t.UpdatedMs < timeMs
	const plainly = 0.1 // of the sigma of speed
	_, sigmaMps := r.Sigmas()
	corrected := r.ChangeMps(t.Report) > plainly*sigmaMps
	if handedRound || growth > 0 && (!unbroken && !corrected || growth > growthByRange(r, timeMs-t.TimeMs, site)) {
		return
	}
	if t.afterGap && timeMs-t.echoMs < roundTheLoopMs {
		return
	}
	t.echoMs, t.afterGap = timeMs, !unbroken
	if unbroken {
		t.provenMs = timeMs
	}
}

// onlyRepeats reports whether a track under way that used to move is sent again unchanged, as by a hung tracker, whatever its
// seen_ms says. One with an MMSI may be a fix, and first has the time until the next is due.
func (t *Track) onlyRepeats(r *scan.Reading) bool {
	if t.Plain {
		return false
	}
	overdue := t.Slip.StuckMs > 0 && r.MMSI == 0 || t.Slip.StuckMs > scan.MovingBroadcastMs
	return overdue && t.Slip.HasMoved() && r.ChangeMps(t.Report) == 0 && r.ClaimedM2() == t.Report.ClaimedM2()
}

// growthByRange returns the largest share by which a measured variance grows in some time, as its vessel draws away.
func growthByRange(r *scan.Reading, gapMs int64, site *coast.Site) float64 {
	power := 2.5 // a radar's variance grows as the square of the range, and a camera's as its fourth power. This leaves some room
	if site.Kind == coast.Camera {
		power = 5
	}
	_, sigmaMps := r.Sigmas()
	return power * float64(gapMs) / 1000 * (math.Sqrt(r.Speed2()) + sigmaMps) / rangeM(r, site)
}

// Proofs are when a vessel's sound local tracks last proved that they had measured it, and when one did that is no clutter.
type Proofs struct{ ProvenMs, SurelyMs int64 }

// Proof returns when a local track last proved that it had measured its vessel, and whether it is surely no clutter.
func (t *Track) Proof() (provenMs int64, surely bool) {
	lasted := t.TimeMs-max(t.SinceMs, t.RelabelledMs) >= provenAfterMs
	return min(t.SeenMs(), t.provenMs), t.Report.MMSI != 0 || t.Report.Existence >= SureFrom || lasted
}

// SeenMs is when the local track's sensor last measured its vessel.
func (t *Track) SeenMs() int64 {
	if t.Report.SeenMs != 0 {
		return min(t.Report.SeenMs, t.TimeMs)
	}
	return t.TimeMs
}

// NoteProof takes in what Track.Proof says of one of the vessel's local tracks.
func (p *Proofs) NoteProof(provenMs int64, surely bool) {
	p.ProvenMs = max(p.ProvenMs, provenMs)
	if surely {
		p.SurelyMs = max(p.SurelyMs, provenMs)
	}
}

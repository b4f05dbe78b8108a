package score

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// Two kinds of vessel-second are left out of the figures that have limits. Each has a stratum of its own, and so has
// the run with nothing left out, so that an excuse hides nothing.

// excuse puts the vessel in the stratum of its excuse, if it has one.
func (v *vessel) excuse(timeMs int64) {
	v.strata[NewFault] = v.lyingSinceMs != 0 && timeMs-v.lyingSinceMs < graceMs ||
		slices.ContainsFunc(v.reports, func(r *report) bool { return r.label.site.isNewlyWrong(timeMs) })
	v.strata[Undetectable] = !v.strata[NewFault] && v.isOwnedUpTo((*track).hidesALie)
	v.strata[Strict] = !v.strata[NewFault] && !v.isOwnedUpTo(func(t *track) bool { return !t.sample.isInside() })
}

func (v *vessel) isExcused() bool { return v.strata[NewFault] || v.strata[Undetectable] }

// isNewlyWrong reports whether the site has just begun a kind of fault for the first time. One that comes again should be expected.
func (s *site) isNewlyWrong(timeMs int64) bool {
	return slices.ContainsFunc(s.truth.Faults, func(f truth.Fault) bool {
		if f.Kind.IsAttack() || timeMs < f.FromMs || timeMs >= f.FromMs+graceMs {
			return false
		}
		return !slices.ContainsFunc(s.truth.Faults, func(earlier truth.Fault) bool { return earlier.Kind == f.Kind && earlier.FromMs < f.FromMs })
	})
}

// isOwnedUpTo reports whether no tracker could place a spoofing vessel, and the picture says as much.
// A lie that began after the truth was heard is never such a case, since the broadcast has leapt or slid.
func (v *vessel) isOwnedUpTo(needsFlag func(*track) bool) bool {
	if !v.truth.Strata.Has(truth.Spoofing) || v.heardTrue || len(v.tracks) == 0 {
		return false
	}
	var owed api.Flags
	switch {
	case v.truth.Strata.Has(truth.Unwitnessed):
		owed = Warnings | api.Unconfirmed
	case !slices.ContainsFunc(v.reports, func(r *report) bool { return !r.spoofed }): // no ellipse can find what no site sees
		owed = Warnings
	default:
		return false
	}
	return !slices.ContainsFunc(v.tracks, func(t *track) bool { return t.Flags&owed == 0 && needsFlag(t) })
}

// hidesALie reports whether a spoofing vessel's track would need a flag. One that has no false report is outside its ellipse one second
// in a hundred, as any honest track is, and that says nothing of how the false one is shown.
func (t *track) hidesALie() bool {
	if slices.ContainsFunc(t.reports, func(r *report) bool { return r == nil || r.spoofed }) {
		return !t.sample.isInside()
	}
	return t.sample.isGross()
}

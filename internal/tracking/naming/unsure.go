package naming

import (
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// Two dark boats that have lain in one echo send the same reports whichever of them leaves it. And a dark track that begins as its
// site returns may be any vessel that went missing. No odds can settle either, so such tracks are flagged `reacquired`.

// afterOutageMs is how long after a site's return its new dark tracks are flagged.
const afterOutageMs = 60_000

func isUnsure(r *state.Reacquisition, nowMs int64) bool {
	return r.UnsureMs != 0 && nowMs-r.UnsureMs <= doubtListedMs
}

// doubtLeavers flags each dark vessel that has just come out of a track in which two had met, and that track. Each lists the other.
// One that is hidden as it leaves counts once it is shown with a missing id.
func (l *gapList) doubtLeavers(vessels []state.Vessel, nowMs int64) {
	mayBeEither := func(v *state.Vessel) bool {
		return v.Shown && v.ID != 0 && v.MMSI == 0 && v.WholeID == 0 && !v.SplitOff
	}
	hasMet := func(v *state.Vessel) bool { return v.MetMs != 0 && nowMs-v.MetMs <= doubtListedMs }
	hasLeft := func(v *state.Vessel) bool {
		return v.RenamedMs == nowMs || v.UnsureMs < v.RenamedMs && l.of(v.ID) != nil
	}
	leavers := map[trackid.ID][]*state.Vessel{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return hasLeft(v) && mayBeEither(v) }) {
		for _, origin := range vessels[g].Was {
			if origin != 0 {
				leavers[origin] = append(leavers[origin], &vessels[g])
			}
		}
	}
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return len(leavers) > 0 && mayBeEither(v) && leavers[v.ID] != nil }) {
		left := &vessels[g]
		for _, v := range leavers[left.ID] {
			if v != left && (hasMet(left) || hasMet(v)) {
				mayBe(v, left, nowMs)
				mayBe(left, v, nowMs)
			}
		}
	}
}

// mayBe lists the former ids too, since `was` soon drops them.
func mayBe(v *state.Vessel, other *state.Vessel, nowMs int64) {
	v.UnsureMs = nowMs
	for _, id := range slices.Concat([]trackid.ID{other.ID}, other.Was[:], v.Was[:]) {
		if id != 0 {
			noteCandidates(&v.Reacquisition, nowMs, state.Candidate{ID: id, Odds: leastOdds})
		}
	}
}

// doubtNewcomers flags the dark vessels that have got new ids as one of their sites returned, while some vessels are missing.
func doubtNewcomers(newcomers []returner, vessels []state.Vessel, sites local.Sites, nowMs int64) {
	for _, r := range newcomers {
		v := &vessels[r.group]
		hasReturned := func(m state.SiteLabel) bool {
			resumedMs := sites[m.Site].ResumedMs
			return resumedMs != 0 && resumedMs <= v.NamedMs+scan.SecondMs && v.NamedMs-resumedMs <= afterOutageMs
		}
		if v.MMSI == 0 && v.UnsureMs == 0 && slices.ContainsFunc(r.marks, hasReturned) {
			v.UnsureMs = nowMs
		}
	}
}

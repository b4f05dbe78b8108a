package tracking

import (
	"slices"
)

// Two dark boats that have lain in one echo send the same reports whichever of them leaves it. And a dark track that begins as its
// site returns may be any vessel that went missing. No odds can settle either, so such tracks are flagged `reacquired`.

// afterOutageMs is how long after a site's return its new dark tracks are flagged.
const afterOutageMs = 60_000

func (r *reacquisition) isUnsure(nowMs int64) bool {
	return r.unsureMs != 0 && nowMs-r.unsureMs <= doubtListedMs
}

// UnsureMs returns when the track with some id last may have changed places with another, or 0. Its flag may have been up before.
func (s *Step) UnsureMs(id string) int64 {
	v := s.shownAs(parseID(id))
	if v == nil {
		return 0
	}
	return v.unsureMs
}

// doubtLeavers flags each dark vessel that has just come out of a track in which two had met, and that track. Each lists the other.
// One that is hidden as it leaves counts once it is shown with a missing id.
func (l *gapList) doubtLeavers(vessels []vessel, nowMs int64) {
	mayBeEither := func(v *vessel) bool { return v.shown && v.id != 0 && v.mmsi == 0 && v.wholeID == 0 && !v.splitOff }
	hasMet := func(v *vessel) bool { return v.metMs != 0 && nowMs-v.metMs <= doubtListedMs }
	hasLeft := func(v *vessel) bool { return v.renamedMs == nowMs || v.unsureMs < v.renamedMs && l.of(v.id) != nil }
	leavers := map[ID][]*vessel{}
	for _, g := range where(vessels, func(v *vessel, _ int32) bool { return hasLeft(v) && mayBeEither(v) }) {
		for _, origin := range vessels[g].was {
			if origin != 0 {
				leavers[origin] = append(leavers[origin], &vessels[g])
			}
		}
	}
	for _, g := range where(vessels, func(v *vessel, _ int32) bool { return len(leavers) > 0 && mayBeEither(v) && leavers[v.id] != nil }) {
		left := &vessels[g]
		for _, v := range leavers[left.id] {
			if v != left && (hasMet(left) || hasMet(v)) {
				v.mayBe(left, nowMs)
				left.mayBe(v, nowMs)
			}
		}
	}
}

// mayBe lists the former ids too, since `was` soon drops them.
func (v *vessel) mayBe(other *vessel, nowMs int64) {
	v.unsureMs = nowMs
	for _, id := range slices.Concat([]ID{other.id}, other.was[:], v.was[:]) {
		if id != 0 {
			v.noteCandidates(nowMs, candidate{id, leastOdds})
		}
	}
}

// doubtNewcomers flags the dark vessels that have got new ids as one of their sites returned, while some vessels are missing.
func doubtNewcomers(newcomers []returner, vessels []vessel, sites siteList, nowMs int64) {
	for _, r := range newcomers {
		v := &vessels[r.group]
		hasReturned := func(m mark) bool {
			resumedMs := sites[m.site].resumedMs
			return resumedMs != 0 && resumedMs <= v.namedMs+secondMs && v.namedMs-resumedMs <= afterOutageMs
		}
		if v.mmsi == 0 && v.unsureMs == 0 && slices.ContainsFunc(r.marks, hasReturned) {
			v.unsureMs = nowMs
		}
	}
}

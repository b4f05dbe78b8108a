package tracking

import (
	"math"

	"coastpic/internal/tracking/scene"
)

// A newcomer is a young dark track that one feed alone reports. Most false tracks are newcomers, and their sites are often sure of them.
// So a newcomer's published existence is no more than the share of its site's newcomers that have lasted. That is only a guess
// about this one, so showing it and alerting on it go by the figure without that cap. See journal/newcomers.md.

const (
	// A track is a newcomer up to the first age, and has lasted from the second.
	newcomerMs, lastedMs = 40_000, 60_000
	// The vessels that a site reports in so long after a start or a silence were there before. That they last says nothing of later tracks.
	openingMs = 10_000
)

// survival sums the seconds for which a site's local tracks were shown as newcomers, by what became of them.
type survival struct {
	lastedS, endedS, pendingS float64
	openedMs                  int64 // the second of its first scan, or of the first after its last silence
}

// share returns that of the seconds whose tracks lasted. A site with no record may have much clutter.
func (u *survival) share() float64 {
	const usual, priorS, least = 0.25, 10, 0.05
	return max(least, (u.lastedS+usual*priorS)/(u.lastedS+u.endedS+priorS))
}

// follow takes in one more second of a site's tracks.
func (u *survival) follow(number int, vessels []vessel, s *scene.Scene, own *site, nowMs int64) {
	const keep = 1 - 1.0/600 // clutter changes with the weather
	if u.openedMs == 0 && own.newestMs != 0 || own.resumedMs > u.openedMs {
		u.openedMs = max(nowMs, own.resumedMs)
	}
	addedS, lastedS, pendingS := 0, 0, 0
	for k, i := range s.Sites[number].Sources {
		t := &own.strands[k]
		young := t.timeMs-t.sinceMs < lastedMs
		if !young && t.newcomerS == 0 {
			continue
		}
		switch v := &vessels[s.Sources[i].Group]; {
		case s.Sources[i].Standing == scene.Ended, !young && !v.shown:
			t.newcomerS = 0
		case !young && u.openedWith(t):
			addedS, t.newcomerS = addedS-int(t.newcomerS), 0
		case !young:
			lastedS, t.newcomerS = lastedS+int(t.newcomerS), 0
		case v.shown && v.isNewcomer(nowMs) && t.newcomerS < math.MaxUint8:
			addedS, t.newcomerS = addedS+1, t.newcomerS+1
		}
		pendingS += int(t.newcomerS)
	}
	endedS := max(0, u.pendingS+float64(addedS-lastedS-pendingS))
	u.lastedS, u.endedS, u.pendingS = float64(keep*u.lastedS)+float64(lastedS), float64(keep*u.endedS)+endedS, float64(pendingS)
}

func (v *vessel) isNewcomer(nowMs int64) bool {
	return v.dark && v.feeds < corroborated && nowMs-v.foundedMs < newcomerMs && !v.inDistress()
}

func (u *survival) openedWith(t *strand) bool { return t.sinceMs-u.openedMs < openingMs }

// mostExistence returns the cap on the existence that a vessel's track states. The best of its sites' records counts, so none has a veto.
func (p *painter) mostExistence(v *vessel) (most float64) {
	if !v.isNewcomer(p.timeMs) {
		return 1
	}
	for k := range p.inputs {
		site := int(p.inputs[k].site)
		most = max(most, p.now.known.site(site, &p.now.Sites[site]).survival.share())
	}
	return rounded(most, existenceParts)
}

// An existence is stated in so many parts of 1, and is never the whole.
const existenceParts = 1e4

func (v *vessel) statedExistence() float64 {
	return min(math.Round(v.existence*existenceParts), existenceParts-1) / existenceParts
}

// Belief returns the existence of the track with some id before a newcomer's cap, or 0 if the step shows none.
func (s *Step) Belief(id string) float64 {
	v := s.shownAs(parseID(id))
	if v == nil {
		return 0
	}
	return v.statedExistence()
}

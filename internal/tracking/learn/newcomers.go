package learn

import (
	"math"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A newcomer is a young dark track that one feed alone reports. Most false tracks are newcomers, and their sites are often sure of them.
// So a newcomer's published existence is no more than the share of its site's newcomers that have lasted. That is only a guess
// about this one, so showing it and alerting on it go by the figure without that cap. See journal/newcomers.md.

// The vessels that a site reports in so long after a start or a silence were there before. That they last says nothing of later tracks.
const openingMs = 10_000

// followSurvival takes in one more second of a site's tracks.
func followSurvival(u *state.Survival, number int, vessels []state.Vessel, s *scene.Scene, own *local.Site, nowMs int64) {
	const keep = 1 - 1.0/600 // clutter changes with the weather
	if u.OpenedMs == 0 && own.NewestMs != 0 || own.ResumedMs > u.OpenedMs {
		u.OpenedMs = max(nowMs, own.ResumedMs)
	}
	addedS, lastedS, pendingS := 0, 0, 0
	for k, i := range s.Sites[number].Sources {
		t := &own.Tracks[k]
		young := t.TimeMs-t.SinceMs < state.LastedMs
		if !young && t.NewcomerS == 0 {
			continue
		}
		switch v := &vessels[s.Sources[i].Group]; {
		case s.Sources[i].Standing == scene.Ended, !young && !v.Shown:
			t.NewcomerS = 0
		case !young && openedWith(u, t):
			addedS, t.NewcomerS = addedS-int(t.NewcomerS), 0
		case !young:
			lastedS, t.NewcomerS = lastedS+int(t.NewcomerS), 0
		case v.Shown && v.IsNewcomer(nowMs) && t.NewcomerS < math.MaxUint8:
			addedS, t.NewcomerS = addedS+1, t.NewcomerS+1
		}
		pendingS += int(t.NewcomerS)
	}
	endedS := max(0, u.PendingS+float64(addedS-lastedS-pendingS))
	u.LastedS, u.EndedS, u.PendingS = float64(keep*u.LastedS)+float64(lastedS), float64(keep*u.EndedS)+endedS, float64(pendingS)
}

func openedWith(u *state.Survival, t *local.Track) bool { return t.SinceMs-u.OpenedMs < openingMs }

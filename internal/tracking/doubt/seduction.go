package doubt

import (
	"math"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A local track is seduced when it is drawn off its vessel, by a jammer, a hostile site or a neighbour's echoes. It may then fit
// another vessel well, and nothing in that second tells it from a sound one. Its past does: other feeds still hold the vessel
// that it left. See journal/false-broadcasts.md.

// setAsideSeduced brings the seductions of a group's local tracks up to date, and takes the weight from those that are seduced.
func (q *inquiry) setAsideSeduced(g int32, sites local.Sites) {
	const firstS, anotherS = 5, 120 // of being borne out, before a local track is held to a vessel
	whole := q.hostOrSelf(g)
	borneOut := q.vessels[whole].Feeds >= max(state.Corroborated, q.vessels[whole].Silence)
	var seduced scene.Group
	for _, i := range q.Groups[g].Members {
		source := &q.Sources[i]
		t := sites.TrackOf(source)
		if !source.Hearsay && source.TenureS < anotherS && sites[source.Site].Drags(q.now.TimeMs) {
			t.Astray = true
		}
		if t.HeldOn == g || source.Hearsay {
			t.HoldOn(t.HeldOn)
			continue
		}
		if t.HeldOn == whole {
			t.BorneOutS = 0
		} else if borneOut {
			t.BorneOutS += q.now.StepS(int(g))
		}
		slides := source.InCrowd && source.Mixing > 0 // an honest tracker then passes from boat to boat
		if t.BorneOutS >= anotherS || borneOut && (slides || t.BorneOutS >= firstS && t.HeldOn == scene.None) {
			t.HoldOn(whole)
		}
		if t.HeldOn != scene.None && q.isSeduced(t, source) {
			seduced.Members = append(seduced.Members, i)
		}
	}
	// Feeds that have left together are the vessel. It was its group that went off, as after a false fix.
	together := len(seduced.Members) > 1 && q.Feeds(&seduced) >= state.Corroborated+1
	for _, i := range seduced.Members {
		if t := sites.TrackOf(&q.Sources[i]); together {
			t.HoldOn(whole)
		} else {
			t.Astray = true
		}
	}
}

func (q *inquiry) hostOrSelf(g int32) int32 {
	if host := q.vessels[g].Host; host != scene.None {
		return host
	}
	return g
}

// isSeduced holds a source against the vessel that it has left, and brings HeldOn and BackM up to date.
func (q *inquiry) isSeduced(s *local.Track, source *scene.Source) bool {
	const gate, settledS = 25, 20
	s.HeldOn, s.BackM = q.hostOrSelf(s.HeldOn), [2]float32{}
	v, group := &q.vessels[s.HeldOn], &q.Groups[s.HeldOn]
	back, clearM := group.From(&source.Point, source.Scale), plainlyApartM+float64(v.Hull.LengthM/2)
	switch apartM := math.Sqrt(back.LengthM2()); {
	case group.Voices == 0, group.Standing == scene.Ended, apartM > local.JumpM:
		s.HeldOn = scene.None
		return false
	case apartM < clearM, v.Feeds < state.Corroborated, source.Cov.Position().Plus(1, group.Cov.Position()).Distance(back.E, back.N) < gate:
		return false
	case !q.Reports(group, source.Site):
		s.BackM = [2]float32{float32(back.E), float32(back.N)}
	case source.TenureS >= settledS && q.vessels[source.Group].IsBorneOut(): // as a craft is that has left a ship's side
		s.HoldOn(source.Group)
		return false
	}
	return true
}

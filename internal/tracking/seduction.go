package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
)

// A local track is seduced when it is drawn off its vessel, by a jammer, a hostile site or a neighbour's echoes. It may then fit
// another vessel well, and nothing in that second tells it from a sound one. Its past does: other feeds still hold the vessel
// that it left. See journal/false-broadcasts.md.

// seduction is what a strand remembers of the vessel that other feeds bore it out on.
type seduction struct {
	backM [2]float32 // the way to it, east and north, while the strand is taken to be seduced
	// borneOutS counts the seconds for which it has since been borne out on other vessels.
	borneOutS uint8
}

func (t *strand) holdOn(g int32) { t.heldOn, t.seduction = g, seduction{} }

// setAsideSeduced brings the seductions of a group's strands up to date, and takes the weight from those that are seduced.
func (q *inquiry) setAsideSeduced(g int32, sites siteList) {
	const firstS, anotherS = 5, 120 // of being borne out, before a strand is held to a vessel
	whole := q.hostOrSelf(g)
	borneOut := q.vessels[whole].feeds >= max(corroborated, q.vessels[whole].silence)
	var seduced scene.Group
	for _, i := range q.Groups[g].Members {
		source := &q.Sources[i]
		t := sites.strandOf(source)
		if !source.Hearsay && source.TenureS < anotherS && sites[source.Site].drags(q.now.TimeMs) {
			t.astray = true
		}
		if t.heldOn == g || source.Hearsay {
			t.holdOn(t.heldOn)
			continue
		}
		if t.heldOn == whole {
			t.borneOutS = 0
		} else if borneOut {
			t.borneOutS += q.now.stepS(int(g))
		}
		slides := source.InCrowd && source.Mixing > 0 // an honest tracker then passes from boat to boat
		if t.borneOutS >= anotherS || borneOut && (slides || t.borneOutS >= firstS && t.heldOn == none) {
			t.holdOn(whole)
		}
		if t.heldOn != none && q.isSeduced(t, source) {
			seduced.Members = append(seduced.Members, i)
		}
	}
	// Feeds that have left together are the vessel. It was its group that went off, as after a false fix.
	together := len(seduced.Members) > 1 && q.Feeds(&seduced) >= corroborated+1
	for _, i := range seduced.Members {
		if t := sites.strandOf(&q.Sources[i]); together {
			t.holdOn(whole)
		} else {
			t.astray = true
		}
	}
}

func (q *inquiry) hostOrSelf(g int32) int32 {
	if host := q.vessels[g].host; host != none {
		return host
	}
	return g
}

// isSeduced holds a source against the vessel that it has left, and brings heldOn and backM up to date.
func (q *inquiry) isSeduced(s *strand, source *scene.Source) bool {
	const gate, settledS = 25, 20
	s.heldOn, s.backM = q.hostOrSelf(s.heldOn), [2]float32{}
	v, group := &q.vessels[s.heldOn], &q.Groups[s.heldOn]
	back, clearM := group.From(&source.Point, source.Scale), plainlyApartM+float64(v.hull.LengthM/2)
	switch apartM := math.Sqrt(back.LengthM2()); {
	case group.Voices == 0, group.Standing == scene.Ended, apartM > jumpM:
		s.heldOn = none
		return false
	case apartM < clearM, v.feeds < corroborated, source.Cov.Position().Plus(1, group.Cov.Position()).Distance(back.E, back.N) < gate:
		return false
	case !q.Reports(group, source.Site):
		s.backM = [2]float32{float32(back.E), float32(back.N)}
	case source.TenureS >= settledS && q.vessels[source.Group].isBorneOut(): // as a craft is that has left a ship's side
		s.holdOn(source.Group)
		return false
	}
	return true
}

// doubtOfSeduced returns what to add to an input that may be seduced, and is fused for want of a better. It reaches the vessel
// that it left. If its site drags tracks it may have left any, as far as other feeds miss this one.
func (p *painter) doubtOfSeduced(in *input, v *vessel) gaussian.Plane {
	spread := gaussian.Plane{}.Plus(eitherWay, gaussian.Outer(float64(in.backM[0]), float64(in.backM[1])))
	if p.mayBeDragged(in) {
		return spread.Plus(v.shareUnseen(), gaussian.Round(draggedFarM*draggedFarM))
	}
	return spread
}

func (p *painter) mayBeDragged(in *input) bool {
	return in.astray && !in.broadcast && p.memory.sites[in.site].drags(p.now.TimeMs)
}

// restsOnDragged reports whether a track has had to fuse an input that may be dragged.
func (p *painter) restsOnDragged() bool {
	for k := range p.inputs {
		if in := &p.inputs[k]; in.fused != none && p.mayBeDragged(in) {
			return true
		}
	}
	return false
}

const draggedFarM = 300

func (s *seduction) isDraggedFar() bool {
	return length2(s.backM) > draggedFarM*draggedFarM
}

// noteDragged takes in how many of a site's tracks are dragged far. An honest tracker loses one now and then, and soon starts another.
func (s *site) noteDragged(count int, nowMs int64) {
	const several, oneIn = 2, 200
	if count >= several+len(s.strands)/oneIn {
		s.draggedMs = nowMs
	}
}

// drags reports whether a site has lately had several tracks dragged. One that it starts again has no past, so none is trusted soon.
func (s *site) drags(nowMs int64) bool {
	const latelyMs = 120_000
	return nowMs-s.draggedMs < latelyMs
}

package detect

import (
	"coastpic/api"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

// Nearly every vessel is of no concern to any detector. One pass on all the cores finds the few that may be, and only those are held
// to the rules, one after another. A vessel that passes a screen does not doze.

type concern int

const (
	mayCall concern = iota
	maySwitchOff
	maySpoof
	mayMeet
	mayDrag
	mayBeLost
	mayHaveCrossed
	concerns
)

// screens pass every vessel for which a detector could do anything. They only read, and ask no other vessel whether it isDoubtful.
var screens = [concerns]func(*scene, int) bool{
	mayCall: (*scene).showsACall, maySwitchOff: (*scene).fellSilent, maySpoof: (*scene).isOpenToSuspicion, mayMeet: (*scene).hasStopped,
	mayDrag: (*scene).hasLeftItsAnchor, mayBeLost: (*scene).isOverdue, mayHaveCrossed: (*scene).isOutOfAGap,
}

func (s *scene) screen() {
	for k := range s.conditions.All {
		if about := &s.conditions.All[k].Subject; about.Kind == api.AlertLost {
			if i, shown := s.Place(about.Tracks[0]); shown {
				s.Edit(i)
			}
		}
	}
	awake := s.Awake()
	for _, found := range fleet.InBatches(len(awake), func(first, end int) (found [concerns][]int) {
		for k := first; k < end; k++ {
			i := s.PrefetchAfter(awake[k:end])
			s.Glances[i].Doubtful = s.mayBeNoVessel(i)
			s.settle(i)
			for c, passes := range screens {
				if passes(s, i) {
					found[c], s.Vessels[i].Doze = append(found[c], i), fleet.Doze{}
				}
			}
		}
		return found
	}) {
		for c := range found {
			s.concerned[c] = append(s.concerned[c], found[c]...)
		}
	}
}

// DozeS is the time between turns. It is well within straightMs, and no more than an entry's alert outlasts its cause.
const DozeS = 15

// settle lets a vessel doze if only news could bring it before a detector.
func (s *scene) settle(i int) {
	const steadyMps = 0.25
	t, v := &s.Tracks[i], s.Vessels[i]
	v.Doze = fleet.Doze{}
	switch {
	case v.SeenMs-v.Sighted.TimeMs <= reckonedMs, v.Faded != nil: // it could be missed, or fall silent
	case !fleet.IsPlain(t), !v.IsNamed(), plane.HasAidsMMSI(t), s.inherited != nil:
	case v.Foreign, v.ChangesHands, v.ShownAs != "", len(v.WasShown) > 0, v.Missed != nil, v.Swallowed != nil:
	case v.MadeGood.Minus(s.Glances[i].Velocity).Length() > steadyMps, v.IsInACrowd(s.TimeMs):
	default:
		v.Doze = fleet.Doze{UntilMs: s.TimeMs + 1000*(DozeS-(s.TimeMs/1000+int64(t.MMSI))%DozeS), News: fleet.NewsIn(t)}
	}
}

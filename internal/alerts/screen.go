package alerts

import "coastpic/api"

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
	for k := range s.conditions.all {
		if about := &s.conditions.all[k].Subject; about.Kind == api.AlertLost {
			if i, shown := s.place(about.Tracks[0]); shown {
				s.edit(i)
			}
		}
	}
	awake := s.awake()
	for _, found := range inBatches(len(awake), func(first, end int) (found [concerns][]int) {
		for k := first; k < end; k++ {
			i := s.prefetchAfter(awake[k:end])
			s.glances[i].doubtful = s.mayBeNoVessel(i)
			s.settle(i)
			for c, passes := range screens {
				if passes(s, i) {
					found[c], s.vessels[i].Doze = append(found[c], i), doze{}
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

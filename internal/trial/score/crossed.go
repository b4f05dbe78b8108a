package score

import "coastpic/internal/trial/score/reference"

// markCrossed finds the missed vessels that an operator would see all the same. Two neighbours' tracks can each lie well, while
// their sources are so crossed that both go to one vessel. That still counts as a miss and a double; this only says how many are such.
func (g *grader) markCrossed() {
	for _, v := range g.present {
		spare := len(v.tracks) - 1
		for _, t := range v.tracks {
			if spare > 0 && g.standsIn(t) {
				spare--
			}
		}
	}
}

// standsIn marks one vessel that has no track, is among this one's sources, and lies in its 99% ellipse without the extent.
func (g *grader) standsIn(t *track) bool {
	bare := t.WithoutExtent()
	for _, r := range t.reports {
		if r == nil {
			continue
		}
		if v := g.vessel(r.vessel); v != nil && len(v.tracks) == 0 && !v.crossed {
			offset := v.plane.Place(&bare)
			if nees, _ := offset.NEES(); nees <= reference.ChiSquare99 {
				v.crossed = true
				return true
			}
		}
	}
	return false
}

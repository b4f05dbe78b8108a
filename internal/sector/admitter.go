package sector

import "slices"

// Each cut that has not been computed pins its reports, so a sector whose steps are too slow must stop reading its log.
// Verdicts and letters depend on no step, and must go on. A copy gives them meanwhile.

// Admitter returns a copy that gives the same verdicts, receipts and letters, but no cuts. Its memory does not grow.
func (s *Sector) Admitter() *Sector {
	admitter := s.Clone()
	admitter.FinalsOnly, admitter.admitsOnly = true, true
	admitter.dropSteps()
	return admitter
}

// AdmitsOnly reports whether the sector is an Admitter.
func (s *Sector) AdmitsOnly() bool { return s.admitsOnly }

// dropSteps lets go of every link, and of all that only a step would read.
func (s *Sector) dropSteps() {
	s.dropFinals()
	s.live, s.veterans, s.overtaking.tentative = liveStep{timeMs: s.live.timeMs}, nil, nil
	s.changeReserve(func(b *basis) { *b = basis{basisState: b.basisState} })
	s.watch = watch{heardMs: s.watch.heardMs}
	s.post.held, s.placed = nil, nil
}

// LeaveFinals makes a sector that PutsFinalsOff cut no more of them, so that its memory does not grow however far behind they are.
// Its live cuts stay the same, but it must get no record after the one that ends the overtaking.
func (s *Sector) LeaveFinals() { s.liveOnly = true }

// LiveOnly reports whether the sector has left its finals.
func (s *Sector) LiveOnly() bool { return s.liveOnly }

func (s *Sector) dropFinals() {
	s.final = finalStep{timeMs: s.final.timeMs, heardMs: s.final.heardMs}
	s.post.waiting, s.post.notices, s.post.skipLack = nil, nil, nil
	s.post.held = slices.DeleteFunc(s.post.held, func(c *Cut) bool { return c.Final })
}

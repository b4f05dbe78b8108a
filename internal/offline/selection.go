package offline

import (
	"slices"
)

// selection passes on, in the order of their cuts, the pictures that `coastpic fuse` writes: those
// of every second from the first scan to the last, for each region once it has had a track or a bearing.
//
// A stream cannot always tell at once, and then a picture waits, with all behind it. An empty
// revision 0 may wait for its final, since late reports can still give it tracks. A second beyond the
// last scan waits for a later scan, which at worst takes until its tracks have died.
type selection struct {
	run       *Run
	write     func(Sealed) error
	hasTracks map[string]bool // by region: in any picture so far
	waiting   []Sealed
}

func (s *selection) add(r Result) error {
	p := sealed(r)
	if len(r.Picture.Tracks)+len(r.Picture.Bearings) > 0 {
		s.hasTracks[p.region] = true
	}
	if len(s.waiting) == 0 && s.wanted(p) {
		return s.write(p)
	}
	s.waiting = append(s.waiting, p.shrunk())
	if r.Picture.Final {
		// Judging these here, and not when their turn comes, keeps a final with its revision 0.
		if !s.started(p) {
			s.waiting = slices.DeleteFunc(s.waiting, func(q Sealed) bool { return q.region == p.region && q.timeMs <= p.timeMs })
		}
	}
	for len(s.waiting) > 0 && s.wanted(s.waiting[0]) {
		if err := s.write(s.waiting[0]); err != nil {
			return err
		}
		s.waiting[0], s.waiting = Sealed{}, s.waiting[1:]
	}
	return nil
}

func (s *selection) started(p Sealed) bool {
	return s.hasTracks[p.region] && p.timeMs >= s.run.firstScanMs
}

func (s *selection) wanted(p Sealed) bool {
	return s.started(p) && p.timeMs <= s.run.LastSecondMs()
}

func (s *selection) finish() error {
	for _, p := range s.waiting {
		if !s.wanted(p) {
			continue
		}
		if err := s.write(p); err != nil {
			return err
		}
	}
	return nil
}

package offline

import (
	"slices"

	"coastpic/api"
)

// selection passes on, in the order of their cuts, the pictures that `coastpic fuse` writes: both
// revision 0 and the final of each region and second, up to the last scan, if either has tracks.
//
// A picture waits, with all behind it, while that is undecided: an empty revision 0 for its final,
// which is 11 s at most, and a second beyond the last scan for a later scan, while its tracks coast.
type selection struct {
	write   func(*api.Picture) error
	waiting []*choice
	open    map[regionSecond]*choice // each revision 0 whose final is yet to come
}

type regionSecond struct {
	region string
	timeMs int64
}

type choice struct {
	picture         *api.Picture
	wanted, decided bool
}

func (s *selection) add(p *api.Picture, lastSecondMs int64) error {
	key, c := regionSecond{p.Region, p.TimeMs}, &choice{picture: p, wanted: len(p.Tracks) > 0}
	c.decided = c.wanted || p.Final
	if !p.Final {
		s.open[key] = c
	} else if first := s.open[key]; first != nil {
		c.wanted = c.wanted || first.wanted
		first.wanted, first.decided = c.wanted, true
		delete(s.open, key)
	}
	s.waiting = append(s.waiting, c)
	for len(s.waiting) > 0 {
		first := s.waiting[0]
		// A jump of the clock may leave a revision 0 without a final.
		if abandoned := p.TimeMs-first.picture.TimeMs > 2*openMs; !first.decided && !abandoned ||
			first.wanted && first.picture.TimeMs > lastSecondMs {
			s.waiting = slices.DeleteFunc(s.waiting, func(c *choice) bool { return c.decided && !c.wanted })
			break
		}
		if err := s.release(lastSecondMs); err != nil {
			return err
		}
	}
	return nil
}

// release writes or drops the first picture that waits.
func (s *selection) release(lastSecondMs int64) error {
	first := s.waiting[0]
	p := first.picture
	s.waiting[0], s.waiting, first.picture = nil, s.waiting[1:], nil
	if !first.decided {
		delete(s.open, regionSecond{p.Region, p.TimeMs})
	}
	if first.wanted && p.TimeMs <= lastSecondMs {
		return s.write(p)
	}
	return nil
}

func (s *selection) finish(lastSecondMs int64) error {
	for len(s.waiting) > 0 {
		if err := s.release(lastSecondMs); err != nil {
			return err
		}
	}
	return nil
}

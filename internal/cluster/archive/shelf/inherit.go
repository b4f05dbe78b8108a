package shelf

import "iter"

// Inherit makes the stretches of another shelf that start before a time this one's too. They stay where they are.
// It must come before any other use.
func (s *Shelf) Inherit(from *Shelf, untilMs int64) { s.parent, s.ownFromMs = from, untilMs }

// keeper returns the shelf in whose directory a stretch belongs.
func (s *Shelf) keeper(startMs int64) *Shelf {
	if s.parent != nil && startMs < s.ownFromMs {
		return s.parent.keeper(startMs)
	}
	return s
}

// From lists the stretches that start at ms or later, oldest first.
func (s *Shelf) From(ms int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		if s.keeper(ms) != s {
			for startMs := range s.parent.From(ms) {
				if startMs >= s.ownFromMs {
					break
				}
				if !yield(startMs) {
					return
				}
			}
		}
		s.walk(ms, +1)(yield)
	}
}

// BackFrom lists the stretches that start at ms or earlier, newest first.
func (s *Shelf) BackFrom(ms int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for startMs := range s.walk(ms, -1) {
			if !yield(startMs) {
				return
			}
		}
		if s.parent != nil {
			s.parent.BackFrom(min(ms, s.ownFromMs-1))(yield)
		}
	}
}

package shelf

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

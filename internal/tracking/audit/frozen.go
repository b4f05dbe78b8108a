package audit

// Motion notices a tracker that has hung, and sends its last tracks again under new times.
type Motion struct {
	Positions uint64 // a hash of its newest scan's
	StillFor  int    // the scans in a row that have repeated the one before, with vessels under way
	HasMoved  bool
	// Frozen means that its reports say nothing about now, and are left out.
	Frozen bool
}

// Note takes in a new scan: a hash of its positions, and how many of its vessels claim to be under
// way. A site is only called frozen on a coast where tracks are known to move.
func (m *Motion) Note(positions uint64, underWay int, tracksMove bool) {
	const enoughVessels, enoughScans = 3, 4
	switch {
	case positions != m.Positions:
		m.HasMoved = m.HasMoved || m.Positions != 0 && underWay >= enoughVessels
		m.Positions, m.StillFor = positions, 0
	case underWay >= enoughVessels:
		m.StillFor++
	}
	m.Frozen = m.StillFor >= enoughScans && tracksMove
}

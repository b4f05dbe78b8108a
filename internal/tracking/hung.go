package tracking

// hasHung reports whether a site's scans have stopped bringing news. It would not see a vessel come, turn or go.
func (s *site) hasHung() bool {
	return s.motion.frozen || s.hasAlwaysHung() || s.motion.idleMs > staleMs/2
}

// HasHung reports that of a site, by its place in the step's sites.
func (s *Step) HasHung(site int) bool {
	return site < len(s.memory.sites) && s.memory.sites[site].hasHung()
}

package tracking

// LooksOf returns how many looks at vessels a site's field of view rests on.
func (m *Memory) LooksOf(site int) (looks float32) {
	for _, rings := range m.known.sites[site].field {
		for _, tally := range rings {
			looks += tally.Looks
		}
	}
	return looks
}

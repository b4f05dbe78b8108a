package tracking

// LooksOf returns how many looks at vessels a site's field of view rests on.
func LooksOf(m *Memory, site int) (looks float32) {
	for _, rings := range m.Knowledge.Sites[site].Field {
		for _, tally := range rings {
			looks += tally.Looks
		}
	}
	return looks
}

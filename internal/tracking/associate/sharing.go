package associate

// ResetSharing forgets which sites have one feed. The scene's sites must be in place.
func (s *Scene) ResetSharing() {
	s.sharing = append(s.sharing[:0], make([]bool, len(s.Sites)*len(s.Sites))...)
	for site := range s.Sites {
		s.SetSharing(site, site)
	}
}

// SetSharing notes that two sites seem to have one feed, so that they count once in a vote.
func (s *Scene) SetSharing(a, b int) {
	s.sharing[a*len(s.Sites)+b], s.sharing[b*len(s.Sites)+a] = true, true
}

// SitesShare reports whether two sites are the same, or seem to have one feed.
func (s *Scene) SitesShare(a, b int32) bool { return s.sharing[int(a)*len(s.Sites)+int(b)] }

// Shares reports whether two sources are likely to rest on the same evidence.
func (s *Scene) Shares(a, b *Source) bool {
	return s.SitesShare(a.Site, b.Site) || a.Broadcast && b.Broadcast
}

// Corroborated reports whether some current sources come from two feeds. Copies of a false track agree perfectly.
func (s *Scene) Corroborated(members []int32) bool {
	first := int32(None)
	for _, i := range members {
		switch source := &s.Sources[i]; {
		case !source.Current || source.Stray:
		case first == None:
			first = i
		case !s.Shares(source, &s.Sources[first]) && s.distance(i, first) > copyDistance:
			return true
		}
	}
	return false
}

package associate

// The likeness of two sites is 1 if they say the same, and 0 if they differ as independent ones do.
// It keeps copies from outvoting originals, and steers weights. No covariance ever depends on it.
const (
	// SameFeed is the likeness of sites that have one input, or nearly.
	SameFeed = 0.65
	// From this likeness on, one site may be passing on some of another's tracks.
	relatedFeed = 0.25
)

// ResetLikeness takes all sites to be unlike. The scene's sites must be in place.
func (s *Scene) ResetLikeness() {
	s.likeness = append(s.likeness[:0], make([]float32, len(s.Sites)*len(s.Sites))...)
	for site := range s.Sites {
		s.NoteLikeness(site, site, 1)
	}
}

// NoteLikeness raises the likeness of two sites.
func (s *Scene) NoteLikeness(a, b int, likeness float64) {
	ab, ba := &s.likeness[a*len(s.Sites)+b], &s.likeness[b*len(s.Sites)+a]
	*ab = max(*ab, float32(likeness))
	*ba = *ab
}

// Likeness returns a site's likeness to each site.
func (s *Scene) Likeness(site int32) []float32 {
	return s.likeness[int(site)*len(s.Sites):][:len(s.Sites)]
}

// SitesShare reports whether two sites are the same, or seem to have one feed.
func (s *Scene) SitesShare(a, b int32) bool { return s.Likeness(a)[b] >= SameFeed }

// SitesRelate reports whether two sites are the same, or one may be passing on some of the other's tracks.
func (s *Scene) SitesRelate(a, b int32) bool { return s.Likeness(a)[b] >= relatedFeed }

// Shares reports whether two sources are likely to rest on the same evidence.
func (s *Scene) Shares(a, b *Source) bool {
	return s.SitesShare(a.Site, b.Site) || a.Broadcast && b.Broadcast
}

// Corroborated reports whether one of some current sources is unrelated to most of the others. A
// false track is relayed as readily as a true one.
func (s *Scene) Corroborated(members []int32) bool {
	voters := make([]int32, 0, maxVoters)
	for _, i := range members[:min(len(members), maxVoters)] {
		if s.Sources[i].Current && !s.Sources[i].Stray {
			voters = append(voters, i)
		}
	}
	for _, i := range voters {
		// It needs more than two in three of the others, so the count can stop as soon as that is settled.
		others, related, unrelated, a := len(voters)-1, 0, 0, s.Sources[i]
		for _, j := range voters {
			if b := s.Sources[j]; i == j {
				continue
			} else if s.SitesRelate(a.Site, b.Site) || a.Broadcast && b.Broadcast || s.closerThan(i, j, copyDistance) {
				if related++; 3*related >= others {
					break
				}
			} else if unrelated++; 3*unrelated > 2*others {
				return true
			}
		}
	}
	return false
}

package calls

import "slices"

// An operator dismisses a call whose sites have all been quarantined or removed since. If a sound site then gives the same, that is news.

// CallSource is a site that has given a standing call, and the last step that read it from there.
type CallSource struct {
	Site   string `json:"site"`
	CameMs int64  `json:"came_ms"`
}

// LastsMs is how long a call stands without a repeat.
func (c Call) LastsMs() int64 {
	if c.Kind == "" {
		return DistressEndsAfterMs
	}
	return CallLastsMs
}

// noteSource takes the site of a repeat. One that only a track gives has none.
func (s *StandingCall) noteSource(site string, nowMs int64) {
	if site != "" {
		isStale := func(from CallSource) bool { return from.Site == site || nowMs-from.CameMs > s.LastsMs() }
		s.Sources = append(slices.DeleteFunc(slices.Clone(s.Sources), isStale), CallSource{site, nowMs})
	}
}

// CameFrom reports whether a site has passed the call on.
func (s StandingCall) CameFrom(site string) bool {
	return site != "" && (s.Site == site || slices.ContainsFunc(s.Sources, func(from CallSource) bool { return from.Site == site }))
}

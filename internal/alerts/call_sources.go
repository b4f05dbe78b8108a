package alerts

import (
	"slices"

	"coastpic/api"
)

// An operator dismisses a call whose sites have all been quarantined or removed since. If a sound site then gives the same, that is news.

// callSource is a site that has given a standing call, and the last step that read it from there.
type callSource struct {
	Site   string `json:"site"`
	CameMs int64  `json:"came_ms"`
}

// lastsMs is how long a call stands without a repeat.
func (c Call) lastsMs() int64 {
	if c.Kind == "" {
		return endAfterMs[api.AlertDistress]
	}
	return CallLastsMs
}

// noteSource takes the site of a repeat. One that only a track gives has none.
func (s *standingCall) noteSource(site string, nowMs int64) {
	if site != "" {
		isStale := func(from callSource) bool { return from.Site == site || nowMs-from.CameMs > s.lastsMs() }
		s.Sources = append(slices.DeleteFunc(slices.Clone(s.Sources), isStale), callSource{site, nowMs})
	}
}

func (s standingCall) cameFrom(site string) bool {
	return site != "" && (s.Site == site || slices.ContainsFunc(s.Sources, func(from callSource) bool { return from.Site == site }))
}

// discredit marks a condition's calls that no sound site bears out any longer. It follows dropLapsed, which leaves it a set of its own.
func (d *distress) discredit(c *condition) {
	isExcluded := func(from callSource) bool { return d.sensors.isExcluded(from.Site) }
	for i := range c.Calls {
		s := &c.Calls[i]
		vouches := func(from callSource) bool { return !isExcluded(from) && d.timeMs-from.CameMs <= s.vouchedMs() }
		if !s.Discredited && !s.Quarantined && !s.isCancellation() && slices.ContainsFunc(s.Sources, isExcluded) && !slices.ContainsFunc(s.Sources, vouches) {
			s.Discredited, c.CeasedMs[gravity(s.kind())] = true, d.timeMs
		}
	}
}

// confirm makes news of the discredited calls that a sound site has just repeated. It follows take, which leaves a set of its own.
// The caller was last heard quietMs before.
func (d *distress) confirm(c *condition, call Call, track int, quietMs int64) {
	for i := range c.Calls {
		s := &c.Calls[i]
		if s.Quarantined || !s.says(call) {
			continue
		}
		leftOver := quietMs <= s.vouchedMs() && slices.ContainsFunc(s.Sources, func(from callSource) bool { return d.sensors.isReceiver(from.Site) })
		sites := d.sitesBehind(call, track, leftOver)
		if len(sites) == 0 {
			continue
		}
		renewed := s.Discredited
		if renewed {
			s.Discredited, s.Untold, s.Sources = false, true, nil
		}
		if renewed && s.Kind != "" && call.Kind != "" {
			s.renewal = new(call.public())
		}
		for _, site := range sites {
			if renewed || call.Site == "" { // take has noted a report's
				s.noteSource(site, d.timeMs)
			}
		}
	}
}

// sitesBehind returns the sound sites that may have given a call. Only a track tells of a loss of command, and not which of its sites did.
// A radar counts only if the track has no receiver, and its status cannot be left over from one.
func (d *distress) sitesBehind(call Call, track int, leftOver bool) (sites []string) {
	if call.kind() == api.AdriftCall && track != noTrack {
		sources := d.tracks[track].Sources
		heard := leftOver || slices.ContainsFunc(sources, func(s api.Source) bool { return d.sensors.isReceiver(s.Site) })
		for _, source := range sources {
			if !heard || d.sensors.isReceiver(source.Site) {
				sites = append(sites, source.Site)
			}
		}
	} else if call.Site != "" && !call.Quarantined {
		sites = []string{call.Site}
	}
	return slices.DeleteFunc(sites, d.sensors.isExcluded)
}

// vouchedMs is how long a source bears a call out. The sites of a track do so only while that shows it.
func (c Call) vouchedMs() int64 {
	const flickerMs = 5000
	if c.kind() == api.AdriftCall {
		return flickerMs
	}
	return c.lastsMs()
}

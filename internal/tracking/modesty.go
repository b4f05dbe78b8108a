package tracking

import "coastpic/internal/tracking/scene"

// An echo of low existence may be clutter, and so must not carry a sunk ship on. But some radars are never sure of a new track.
// An existence is therefore judged against what its site gives to plain vessels, if it has next to no other such tracks.

// modesty is a site's tracks that are not sure and have young labels, as fading sums over the seconds in which it had any.
type modesty struct {
	tracks, onVessels float64
	existence         float64 // of those on vessels
}

// note takes in one second of a site's sources.
func (m *modesty) note(site int, vessels []vessel, s *scene.Scene, sites siteList, nowMs int64) {
	const keep, provenMs = 0.98, 30_000
	var now modesty
	for k, i := range s.Sites[site].Sources {
		source, t := &s.Sources[i], &sites[site].strands[k]
		if source.Standing != scene.Current || source.MMSI != 0 || t.report.Existence >= sureFrom || t.timeMs-max(t.sinceMs, t.relabelledMs) >= provenMs {
			continue
		}
		now.tracks++
		if v := &vessels[source.Group]; v.mmsi != 0 && !v.onClutter || v.mmsi == 0 && nowMs-v.foundedMs >= provenMs {
			now.onVessels, now.existence = now.onVessels+1, now.existence+t.report.Existence
		}
	}
	if now.tracks > 0 {
		*m = modesty{float64(keep*m.tracks) + now.tracks, float64(keep*m.onVessels) + now.onVessels, float64(keep*m.existence) + now.existence}
	}
}

// doubts reports whether the site itself takes a report for possible clutter.
func (m *modesty) doubts(r *Reading) bool {
	const fewest, nearlyAll, slack = 10, 0.9, 0.05
	usual := m.onVessels >= max(fewest, nearlyAll*m.tracks) && (r.Existence+slack)*m.onVessels >= m.existence
	return r.Existence < sureFrom && !usual
}

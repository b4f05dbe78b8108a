package draw

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A local track remembers only its last change of label, so it is not always plain which local track an earlier report belongs to.
// But no report may count twice, in whichever areas of a picture are drawn.

// holders lists the places of the local tracks that have had each of a site's keys, for the keys that have changed hands.
type holders map[scan.Key][]int32

// holdersOf returns each site's holders, since some time.
func holdersOf(sites local.Sites, sinceMs int64) []holders {
	all := make([]holders, len(sites))
	for number := range sites {
		tracks, byKey := sites[number].Tracks, holders{}
		for k := range tracks {
			t := &tracks[k]
			if t.RelabelledMs > sinceMs {
				byKey[t.FormerKey] = append(byKey[t.FormerKey], int32(k))
			}
			if _, listed := byKey[t.Key]; t.Superseded && !listed {
				byKey[t.Key] = nil
			}
		}
		for key := range byKey {
			for k, _ := sites[number].Find(key); k < len(tracks) && tracks[k].Key == key; k++ {
				byKey[key] = append(byKey[key], int32(k))
			}
		}
		all[number] = byKey
	}
	return all
}

// ownerOf returns the place of the local track that owns the report that one has been set back to, or none. A report goes to the
// local track whose label it is still the newest of, or else to one that is shown and may have had it. It is known since when a
// local track has had its present label, and not its former one.
func (s *Step) ownerOf(site int32, then *local.Track) int32 {
	const mostHolders = 16 // beyond which the report is left to the label's present local track
	list, owner := s.holders()[site][then.Key], int32(scene.None)
	if k, found := s.memory.Sites[site].Find(then.Key); found && (len(list) == 0 || len(list) > mostHolders) {
		list = []int32{int32(k)}
	}
	for _, k := range list[:min(len(list), mostHolders)] {
		switch t := &s.memory.Sites[site].Tracks[k]; {
		case !t.Had(then.Key, then.TimeMs):
		case t.RelabelledMs > then.TimeMs && !mayFollow(s.now, t, then): // it may have had a third label then
		case t.TimeMs == then.TimeMs && !t.Superseded:
			return k
		case !isListed(s.memory, t):
		case owner == scene.None, t.RelabelledMs <= then.TimeMs && s.memory.Sites[site].Tracks[owner].RelabelledMs > then.TimeMs:
			owner = k
		}
	}
	return owner
}

// isListed reports whether a local track is among the members of a vessel that is shown.
func isListed(m *state.Memory, t *local.Track) bool {
	v := m.Vessels[t.Vessel]
	return v.Shown || v.Host != scene.None && m.Vessels[v.Host].Shown
}

// mayFollow reports whether a local track's report lies about where an earlier one was heading.
func mayFollow(now *state.Moment, t, earlier *local.Track) bool {
	const slackM2 = 100 * 100
	variance := max(t.Report.Cov[gaussian.EE], t.Report.Cov[gaussian.NN]) + max(earlier.Report.Cov[gaussian.EE], earlier.Report.Cov[gaussian.NN])
	return apartM2(now, t, earlier) < slackM2+float64(local.LabelGate*variance)
}

// apartM2 is the square of the distance between two local tracks' reports, at the time of the earlier.
func apartM2(now *state.Moment, t, earlier *local.Track) float64 {
	from, to := now.PointOf(earlier.Report, earlier.TimeMs, earlier.TimeMs), now.PointOf(t.Report, t.TimeMs, earlier.TimeMs)
	return from.From(&to, geo.ScaleAt(to.Lat)).LengthM2()
}

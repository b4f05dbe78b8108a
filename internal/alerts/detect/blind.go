package detect

import (
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

const (
	// outageMs of silence is more than a link's usual hiccup.
	outageMs = 30_000
	// leastUnseen is the share of a silent site's waters that must be out of every other's range.
	leastUnseen = 0.25
)

// detectBlindness finds water that only silent sites watched. When most of the sites are silent the
// cause is common, and there is one alert for them all.
func detectBlindness(s *scene) {
	var silent, out []int
	expected := 0
	for i, site := range s.sensors.Sites {
		quietMs := s.quietMs(i)
		if site.Guest || site.Removed || !site.Watches() || site.Excluded && s.sensors.All[i].HeardMs == 0 && quietMs < outageMs {
			continue
		}
		expected++
		if site.Excluded || site.MayHaveHung || quietMs > fleet.SilentMs {
			silent = append(silent, i)
		}
		if quietMs >= outageMs || site.MayHaveHung {
			out = append(out, i)
		}
	}
	switch {
	case len(out) == 0:
	case len(silent) > 1 && 2*len(silent) > expected:
		s.holdBlackout(silent, expected)
	default:
		for _, i := range out {
			s.checkWaters(i)
		}
	}
}

var blackout = conditions.Subject{Kind: api.AlertBlind}

func blindAt(site string) conditions.Subject {
	return conditions.Subject{Kind: api.AlertBlind, Place: site}
}

// quietMs is how long a site has been silent. One that has never been heard counts from when it was first expected,
// unless this watch has taken over an alert that says it was silent before.
func (s *scene) quietMs(place int) int64 {
	site, id := &s.sensors.All[place], s.sensors.Sites[place].ID
	if site.HeardMs != 0 {
		return s.TimeMs - site.HeardMs
	}
	if s.conditions.NamesSite(blindAt(id), id) || s.conditions.NamesSite(blackout, id) {
		return max(s.TimeMs-site.AwaitedMs, outageMs)
	}
	return s.TimeMs - site.AwaitedMs
}

// holdBlackout puts its alert at the first silent mast at which no zone mutes it.
func (s *scene) holdBlackout(silent []int, expected int) {
	describe := func() api.Alert {
		alert := reason(api.Warning, "%d of %d sites are silent or left out. The picture cannot be relied on.", len(silent), expected)
		for _, i := range silent {
			alert.Sites = append(alert.Sites, s.sensors.Sites[i].ID)
		}
		return alert
	}
	for _, i := range silent {
		s.hold(blackout, 0, s.sensors.Sites[i].Mast(), describe)
	}
}

func (s *scene) checkWaters(place int) {
	site := &s.sensors.Sites[place]
	waters := s.sensors.WaterPoints(place)
	known := len(waters)
	unseen := slices.DeleteFunc(waters, func(p plane.Point) bool { return s.sensors.Covering(p, site.Kind) > 0 })
	share := float64(len(unseen)) / float64(known)
	if share < leastUnseen {
		return
	}
	s.hold(blindAt(site.ID), 0, site.Mast(), func() api.Alert {
		what := fmt.Sprintf("has been silent for %d s", s.quietMs(place)/1000)
		if site.MayHaveHung && s.quietMs(place) < outageMs {
			what = "may have hung: only its tracks with an MMSI still move, and those may be fixes that it passes on"
		}
		if site.Hung {
			what = "seems to have hung: its scans bring no news"
		}
		if site.Excluded {
			what = "has been taken out of the picture by an administrator"
		}
		alert := reason(api.Caution, "%s %s. About %.0f%% of its waters are out of the range of any site like it.", site.ID, what, 100*share)
		alert.Sites = []string{site.ID}
		return alert
	})
}

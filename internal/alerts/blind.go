package alerts

import (
	"fmt"
	"slices"

	"coastpic/api"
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
	heard := 0
	for i, site := range s.sensors.all {
		if site.HeardMs == 0 || s.sensors.sites[i].Guest {
			continue
		}
		heard++
		if site.WorkingMs == 0 {
			silent = append(silent, i)
		}
		if s.timeMs-site.HeardMs >= outageMs {
			out = append(out, i)
		}
	}
	switch {
	case len(out) == 0:
	case len(silent) > 1 && 2*len(silent) > heard:
		s.holdBlackout(silent, heard)
	default:
		for _, i := range out {
			s.checkWaters(i)
		}
	}
}

func (s *scene) holdBlackout(silent []int, heard int) {
	s.hold(subject{Kind: api.AlertBlind}, 0, s.sensors.sites[silent[0]].mast(), func() api.Alert {
		alert := reason(api.Warning, "%d of %d sites are silent or left out. The picture cannot be relied on.", len(silent), heard)
		for _, i := range silent {
			alert.Sites = append(alert.Sites, s.sensors.sites[i].ID)
		}
		return alert
	})
}

func (s *scene) checkWaters(place int) {
	site := &s.sensors.sites[place]
	waters := s.sensors.waters(place)
	known := len(waters)
	unseen := slices.DeleteFunc(waters, func(p point) bool { return s.sensors.covering(p, site.Kind) > 0 })
	share := float64(len(unseen)) / float64(known)
	if share < leastUnseen {
		return
	}
	s.hold(subject{Kind: api.AlertBlind, Place: site.ID}, 0, site.mast(), func() api.Alert {
		what := fmt.Sprintf("has been silent for %d s", (s.timeMs-s.sensors.all[place].HeardMs)/1000)
		if site.Excluded {
			what = "has been taken out of the picture by an administrator"
		}
		alert := reason(api.Caution, "%s %s. About %.0f%% of its waters are out of the range of any site like it.", site.ID, what, 100*share)
		alert.Sites = []string{site.ID}
		return alert
	})
}

package tracking

import (
	"math"
	"slices"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// When a link or the cluster is down for longer than a vessel coasts, its track ends. But its sites go
// on following it, and come back with the same labels. So its name is kept for them to claim.

// SilencedTrack is a vessel whose track ended because nothing came from its sites.
type SilencedTrack struct {
	Name
	Labels  []SiteLabel
	EndedMs int64
	Point   gaussian.Point // where it was then
}

// silenceMs is the longest silence that names and courses outlast.
const silenceMs = 90_000

// revive gives the names of silenced tracks to the new vessels that have their labels.
func (s *step) revive() {
	if len(s.before.Silenced) == 0 {
		return
	}
	bearers := s.bearers()
	for _, track := range s.before.Silenced {
		if bearers[track.ID] != nil || s.TimeMs-track.EndedMs > silenceMs {
			continue
		}
		g := s.recognise(track.Labels)
		if g == associate.None || !s.couldHaveReached(g, &track) {
			s.silenced = append(s.silenced, track)
			continue
		}
		if v := &s.vessels[g]; v.BornMs > track.EndedMs-coastMs {
			if v.Confirmed {
				v.addFormer(v.ID, s.TimeMs)
			}
			v.Name = track.Name
		}
	}
}

// couldHaveReached is strict, since a site that has restarted gives its labels to other vessels.
func (s *step) couldHaveReached(g int32, track *SilencedTrack) bool {
	const reachM, driftSpeed = 50, 0.5
	group, seconds := &s.scene.Groups[g], float64(s.TimeMs-track.EndedMs)/1000
	heading := track.Point
	heading.Advance(seconds, geo.ScaleAt(heading.Lat))
	offCourseM := float64((driftSpeed + float64(math.Sqrt(heading.Speed2())/2)) * (seconds + coastMs/1000))
	d := group.From(&heading, group.Scale)
	return !leapt(&heading, &group.Point) && math.Sqrt(d.LengthM2()) < reachM+offCourseM+float64(3*group.Cov.SigmaM())
}

// noteSilenced keeps the name of a vessel that has just ended, if any of its sites has been silent since it last reported it.
func (s *step) noteSilenced(g int32) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	silent := func(i int32) bool {
		return s.sites[s.sources[i].Site].NewestMs-s.sources[i].timeMs <= scanSlackMs
	}
	// However young it is, a neighbour that has its course will give it this name again.
	known := v.established() || v.Course.ID == v.ID
	if !v.Confirmed || !known || !slices.ContainsFunc(group.Members, silent) {
		return
	}
	track := SilencedTrack{Name: v.Name, EndedMs: s.TimeMs, Point: group.Point}
	for _, i := range group.Members {
		track.Labels = append(track.Labels, s.siteLabel(i))
	}
	s.silenced = append(s.silenced, track)
}

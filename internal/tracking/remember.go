package tracking

import (
	"math"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
)

// remember returns the memory that follows a final second.
func (s *step) remember() *Memory {
	s.learnClutter()
	next := &Memory{TimeMs: s.TimeMs, Tracks: make([]TrackMemory, 0, len(s.vessels)), Meridian: s.meridian}
	places := make([]int32, len(s.vessels))
	// Neighbours are kept together, so that the next step's searches stay in the cache.
	for _, g := range s.scene.ByPlace() {
		v, group := &s.vessels[g], &s.scene.Groups[g]
		if places[g] = associate.None; v.dead {
			s.noteSilenced(g)
			continue
		}
		v.Point = group.Point
		v.SigmaM = group.Cov.SigmaM()
		v.SigmaSpeed = math.Sqrt(group.Cov[gaussian.UU] + group.Cov[gaussian.VV])
		places[g] = int32(len(next.Tracks))
		next.Tracks = append(next.Tracks, v.TrackMemory)
	}
	next.Silenced = s.silenced
	doublings := s.scene.Doublings()
	for place, site := range s.sites {
		if len(site.Labels) > 0 {
			site.Doubling = doublings[place]
		}
		site.Labels = s.rememberLabels(place, places)
		next.Sites = append(next.Sites, site)
	}
	return next
}

func (s *step) rememberLabels(place int, places []int32) []LabelMemory {
	labels, first := s.sites[place].Labels, s.scene.Sites[place].First
	kept := make([]LabelMemory, 0, len(labels))
	for k, label := range labels {
		i := first + int32(k)
		label.Link = s.sources[i].Link
		v := &s.vessels[label.Group]
		if v.dead || !s.counts(v, i) {
			continue
		}
		label.Group = places[label.Group]
		if v.founded {
			label.SinceMs = s.TimeMs + 1 // so that it would found its next track under another id
		}
		// A report shares its memory with its whole scan, which should not outlive its second or two.
		if (s.TimeMs-label.TimeMs)/1000 == 2 {
			report := *label.Report
			label.Report = &report
		}
		kept = append(kept, label)
	}
	return kept
}

// learnClutter follows the fate of each track that begins with one feed: it is real once another
// reports it or it has lasted, and was clutter if it dies before that. Every site that reported it
// takes the blame or the credit, since a relay passes clutter on.
//
// A track that its site was sure of to the end may have been a real glimpse, so those count against a
// site only when they go on second after second.
func (s *step) learnClutter() {
	const rate, glimpseRate = 0.2, 0.02
	glimpsed := make([]bool, len(s.sites))
	for g := range s.vessels {
		v := &s.vessels[g]
		if !v.Unproven || !v.dead && v.Lone && s.TimeMs-v.BornMs < loneEstablishedMs {
			continue
		}
		v.Unproven = false
		if v.founded && !v.dead {
			continue // it was never one feed's alone
		}
		for _, i := range s.scene.Groups[g].Members {
			source := s.sources[i]
			switch site := &s.sites[source.Site]; {
			case !v.dead && s.labelOf(source).SinceMs < v.BornMs+probationMs:
				site.Clutter -= float64(rate * site.Clutter)
			case v.dead && source.existence < sureExistence:
				site.Clutter += float64(rate * (1 - site.Clutter))
			case v.dead && !glimpsed[source.Site]:
				site.Clutter, glimpsed[source.Site] = site.Clutter+float64(glimpseRate*(1-site.Clutter)), true
			}
		}
	}
}

package local

import (
	"cmp"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/scan"
)

// MostLitter bounds what a site leaves behind if its labels are new in every scan, which no other limit counts: broadcasts whose
// MMSI has a newer local track, and would be kept for minutes, and single reports of a site that scans every second.
// One with ManyTracks keeps only so many of those.
const MostLitter = 4000

// Litter returns the places of those local tracks.
func (s *Site) Litter(described *coast.Site) (places []int) {
	if len(s.Tracks) < ManyTracks {
		return nil
	}
	newest := s.newestByMMSI()
	for k := range s.Tracks {
		t := &s.Tracks[k]
		if t.Asleep {
			continue
		}
		isLitter := t.SinceMs == t.TimeMs && s.GapMs <= scan.SteadyGapMs
		if t.Report.IsBroadcast(described) {
			isLitter = !t.Superseded && newest[t.Report.MMSI] != t
		}
		if isLitter {
			places = append(places, k)
		}
	}
	return places
}

// IsLittered reports whether the site has reached that bound. The local tracks of its last second may still be continued.
func (s *Site) IsLittered(described *coast.Site) bool {
	old := 0
	for _, k := range s.Litter(described) {
		if s.Tracks[k].TimeMs <= s.NewestMs-scan.SecondMs {
			old++
		}
	}
	return old >= MostLitter
}

// newestByMMSI leaves out the local tracks that are asleep. Each is all that a site has of its vessel.
func (s *Site) newestByMMSI() map[uint32]*Track {
	newest := map[uint32]*Track{}
	for k := range s.Tracks {
		if t := &s.Tracks[k]; !t.Asleep && (newest[t.Report.MMSI] == nil || t.TimeMs > newest[t.Report.MMSI].TimeMs) {
			newest[t.Report.MMSI] = t
		}
	}
	return newest
}

// Uncounted returns the places of the local tracks that no limit counts: all but a receiver's newest of each MMSI.
func (s *Site) Uncounted(described *coast.Site) (places []int) {
	newest := s.newestByMMSI()
	for k := range s.Tracks {
		if t := &s.Tracks[k]; !t.Asleep && (described.Kind != coast.AIS || t.Report.MMSI == 0 || newest[t.Report.MMSI] != t) {
			places = append(places, k)
		}
	}
	return places
}

// IsOverfull reports whether the site has reached the bound from which such local tracks are forgotten.
func (s *Site) IsOverfull(described *coast.Site) bool {
	return len(s.Tracks) >= MostTracksOf(described) && len(s.Uncounted(described)) > 0
}

// Labels swap between close vessels, change, and are reused. But a tracker moves far less from one report to the
// next than its own ellipse. So each site's new reports are matched to its earlier ones, with the label only a prior.
// Distances here are squared, in the two reports' own covariances.
const (
	// A report leaves the local track of its label for one that it is this many times closer to, the site's jitter included.
	LabelPrior = 5
	// It can continue a local track of another label within this many jitters.
	RelabelJitters = 20
	// It can continue the local track of its own label within this distance, or that many jitters.
	LabelGate = 30.0
	// Beyond that, it continues a current local track that moves alike within this range: a site's error has jumped.
	JumpM = 2000.0

	FirstJitter = 0.5
	LeastJitter = 0.1
	MostJitter  = 100.0
)

// UsualTracksOfSite bounds the local tracks of a site with the default limits. Those cannot count the tracks of a site that keeps changing
// its labels. Beyond it, such local tracks without a new report are forgotten, and then the oldest; and the site is suspect.
const UsualTracksOfSite = 75_000

// MostTracksOf returns the bound on a site's local tracks.
func MostTracksOf(described *coast.Site) int {
	return cmp.Or(described.MostTracks, UsualTracksOfSite)
}

// ManyTracks is the number of local tracks from which a site's one-off reports are forgotten as soon as they have ended.
// They would not be shown any more.
const ManyTracks = 24_000

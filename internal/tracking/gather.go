package tracking

import (
	"cmp"
	"slices"
	"sort"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/parallel"
)

// firstSharpestM2 is the least position variance that each kind of site is believed to have, until the
// audit has seen what it usually claims. A good radar or satellite fix is within a few metres.
var firstSharpestM2 = map[coast.Kind]float64{coast.Radar: 2.5 * 2.5, coast.Camera: 1.5 * 1.5, coast.AIS: 2 * 2}

// gather sets the step's sites to the memory's, with each label's newest report among the batches.
// The result does not depend on how the reports were batched or ordered.
func (s *step) gather() {
	batches := slices.Clone(s.Batches)
	slices.SortFunc(batches, func(a, b *Batch) int { return cmp.Or(a.Site-b.Site, cmp.Compare(a.TimeMs, b.TimeMs)) })
	var own [][]*Batch // beside the sites
	for known := s.before.Sites; len(known) > 0 || len(batches) > 0; {
		var site SiteMemory
		if len(known) > 0 && (len(batches) == 0 || known[0].Site <= batches[0].Site) {
			site, known = known[0], known[1:]
		} else {
			site = SiteMemory{Site: batches[0].Site, Doubling: associate.InitialDoubling}
			site.Audit.SharpestM2 = firstSharpestM2[s.Sites[site.Site].Kind]
		}
		count := 0
		for count < len(batches) && batches[count].Site == site.Site {
			count++
		}
		s.sites, own, batches = append(s.sites, site), append(own, batches[:count]), batches[count:]
	}
	s.hearings = padded(s.hearings, max(len(s.hearings), len(s.sites)))
	parallel.Each(len(s.sites), sitesPerTask, func(place int) { s.hearings[place].hear(&s.sites[place], own[place]) })

	// A memory's labels are never changed, so each site gets new ones from the step's.
	ends := make([]int, len(s.sites)+1)
	for place := range s.sites {
		ends[place+1] = ends[place] + len(s.hearings[place].heard)
	}
	s.labels = slices.Grow(s.labels[:0], ends[len(s.sites)])[:ends[len(s.sites)]]
	parallel.Each(len(s.sites), sitesPerTask, func(place int) {
		labels := slices.Clip(s.labels[ends[place]:ends[place+1]])
		for k := range labels {
			s.hearings[place].heard[k].write(&labels[k], s.sites[place].Labels, own[place])
		}
		s.sites[place].Labels = labels
	})
}

const sitesPerTask = 4

// usualGap follows a longer gap at once, and a shorter one slowly.
func usualGap(beforeMs int32, nowMs int64) int32 { return max(int32(nowMs), beforeMs*3/4) }

const (
	usualGapMs, slowestScanMs = 1000, 12_000
	// A transponder sends every 30 s or sooner under way, and every 3 minutes when moored (ITU-R M.1371).
	movingBroadcastMs, mooredBroadcastMs = 30_000, 180_000
	mooredSpeed2                         = 1.5 * 1.5
)

// mostlySteady reports whether a fair share of the site's labels have been coming every second for a while.
func (s *SiteMemory) mostlySteady() bool {
	const whileMs = 4000
	steady := 0
	for k := range s.Labels {
		if l := &s.Labels[k]; l.GapMs < 3*usualGapMs/2 && l.TimeMs-l.SinceMs >= whileMs {
			steady++
		}
	}
	return 3*steady > len(s.Labels)
}

// expectedGapMs is how long the label may go between reports. A receiver that passes on each message
// as it comes is as slow as the transponders; one that reports every second is held to that.
func (l *LabelMemory) expectedGapMs(site *SiteMemory, passesMessages bool) int64 {
	gapMs := int64(l.GapMs)
	if !passesMessages || l.Report.MMSI == 0 {
		return max(cmp.Or(gapMs, int64(site.GapMs)), usualGapMs)
	}
	if l.Report.moored() {
		return mooredBroadcastMs
	}
	return max(gapMs, movingBroadcastMs)
}

func findSite(sites []SiteMemory, site int) (place int, found bool) {
	return slices.BinarySearchFunc(sites, site, func(m SiteMemory, site int) int { return m.Site - site })
}

func findLabel(sites []SiteMemory, label SiteLabel) (place, at int, found bool) {
	if place, found = findSite(sites, label.Site); !found {
		return 0, 0, false
	}
	labels := sites[place].Labels
	at, found = sort.Find(len(labels), func(k int) int { return cmp.Compare(label.Key, labels[k].Key) })
	return place, at, found
}

func (r *Reading) moored() bool {
	return r.MMSI != 0 && float64(r.Ve*r.Ve)+float64(r.Vn*r.Vn) < mooredSpeed2
}

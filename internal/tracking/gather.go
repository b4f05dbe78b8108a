package tracking

import (
	"cmp"
	"slices"
	"sort"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
)

// firstSharpestM2 is the least position variance that each kind of site is believed to have, until the
// audit has seen what it usually claims. A good radar or satellite fix is within a few metres.
var firstSharpestM2 = map[coast.Kind]float64{coast.Radar: 2.5 * 2.5, coast.Camera: 1.5 * 1.5, coast.AIS: 2 * 2}

// gather sets the step's sites to the memory's, with each label's newest report among the batches.
// The result does not depend on how the reports were batched or ordered.
func (s *step) gather() {
	batches := slices.Clone(s.Batches)
	slices.SortFunc(batches, func(a, b *Batch) int { return cmp.Or(a.Site-b.Site, cmp.Compare(a.TimeMs, b.TimeMs)) })
	s.labels = s.labels[:0]
	for known := s.before.Sites; len(known) > 0 || len(batches) > 0; {
		var site SiteMemory
		if len(known) > 0 && (len(batches) == 0 || known[0].Site <= batches[0].Site) {
			site, known = known[0], known[1:]
		} else {
			site = SiteMemory{Site: batches[0].Site, Doubling: associate.InitialDoubling}
			site.Audit.SharpestM2 = firstSharpestM2[s.Layout.Coast.Sites[site.Site].Kind]
		}
		own := 0
		for own < len(batches) && batches[own].Site == site.Site {
			own++
		}
		// A memory's labels are never changed, so the site's new ones go at the end of the step's.
		first := len(s.labels)
		s.labels = s.hearing.hear(s.labels, &site, batches[:own])
		site.Labels = slices.Clip(s.labels[first:])
		s.sites, batches = append(s.sites, site), batches[own:]
	}
}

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
	if r := l.Report; float64(r.Ve*r.Ve)+float64(r.Vn*r.Vn) < mooredSpeed2 {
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

// forgetUnheard drops the labels that were last heard beyond the margin, as half of them are once a
// region has been split. Left to coast, they would be shown again here if one of them were reused.
func (s *step) forgetUnheard() {
	region := &s.Layout.Regions[s.Region]
	if region.Bounds == region.FirstBounds {
		return
	}
	for place := range s.sites {
		site := &s.sites[place]
		site.Labels = slices.DeleteFunc(site.Labels, func(l LabelMemory) bool { return !region.Hears(l.Report.Lat, l.Report.Lon) })
	}
}

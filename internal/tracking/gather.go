package tracking

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
)

// Batch is accepted reports of one site at one time, in order of key. It is never changed once made.
type Batch struct {
	Site    int
	TimeMs  int64
	Keys    []Key
	Reports []*api.Report
}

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
		// A memory's labels are never changed, so the site works on a copy at the end of the step's.
		const room = 2
		s.labels = slices.Grow(s.labels, room*len(site.Labels))
		site.Labels = append(s.labels[len(s.labels):], site.Labels...)
		site.hear(batches[:own])
		s.labels = s.labels[:min(len(s.labels)+len(site.Labels), cap(s.labels))]
		s.sites, batches = append(s.sites, site), batches[own:]
	}
}

// hear brings the site's labels up to date with some batches, which are in order of time.
func (s *SiteMemory) hear(batches []*Batch) {
	var fresh []LabelMemory
	for b, batch := range batches {
		if s.NewestMs != 0 && s.NewestMs != batch.TimeMs {
			s.GapMs = usualGap(s.GapMs, min(batch.TimeMs-s.NewestMs, slowestScanMs))
		}
		s.NewestMs = batch.TimeMs
		labels, at := s.Labels, 0
		for k, key := range batch.Keys {
			if at < len(labels) && labels[at].Key < key {
				at = seek(labels, at+1, key)
			}
			if at < len(labels) && labels[at].Key == key {
				labels[at].hear(batch.Reports[k], batch.TimeMs)
				at++
			} else {
				fresh = append(fresh, LabelMemory{
					Key: key, Report: batch.Reports[k], TimeMs: batch.TimeMs, SinceMs: batch.TimeMs,
					Link: associate.Link{Group: associate.None},
				})
			}
		}
		// The parts of one scan are taken in together, or a scan in many parts would be quadratic.
		if len(fresh) > 0 && (b+1 == len(batches) || batches[b+1].TimeMs != batch.TimeMs) {
			s.insert(fresh)
			fresh = fresh[:0]
		}
	}
}

func (s *SiteMemory) insert(fresh []LabelMemory) {
	slices.SortFunc(fresh, func(a, b LabelMemory) int { return cmp.Compare(a.Key, b.Key) })
	old := len(s.Labels)
	s.Labels = append(s.Labels, fresh...)
	for to := len(s.Labels) - 1; len(fresh) > 0; to-- {
		if last := len(fresh) - 1; old > 0 && s.Labels[old-1].Key > fresh[last].Key {
			old--
			s.Labels[to] = s.Labels[old]
		} else {
			s.Labels[to], fresh = fresh[last], fresh[:last]
		}
	}
}

// seek returns the first place, from at on, whose key is not below the given one.
func seek(labels []LabelMemory, at int, key Key) int {
	if at >= len(labels) || labels[at].Key >= key {
		return at
	}
	further, _ := slices.BinarySearchFunc(labels[at:], key, func(l LabelMemory, key Key) int { return cmp.Compare(l.Key, key) })
	return at + further
}

func (l *LabelMemory) hear(report *api.Report, timeMs int64) {
	l.GapMs = usualGap(l.GapMs, min(timeMs-l.TimeMs, mooredBroadcastMs))
	l.Report, l.TimeMs = report, timeMs
}

// usualGap follows a longer gap at once, and a shorter one slowly.
func usualGap(beforeMs int32, nowMs int64) int32 { return max(int32(nowMs), beforeMs*3/4) }

const (
	usualGapMs, slowestScanMs = 1000, 12_000
	// A transponder sends every 10 s or sooner under way, and every 3 minutes when moored (ITU-R M.1371).
	movingBroadcastMs, mooredBroadcastMs = 10_000, 180_000
	mooredSpeed2                         = 1.5 * 1.5
)

// expectedGapMs is how long the label may go between reports. A receiver that passes on each message
// as it comes is slow to repeat itself; one that reports every second is held to that.
func (l *LabelMemory) expectedGapMs(site *SiteMemory, kind coast.Kind) int64 {
	gapMs, broadcast := int64(l.GapMs), kind == coast.AIS && l.Report.MMSI != 0
	if !broadcast && gapMs == 0 {
		gapMs = int64(site.GapMs)
	}
	if !broadcast || gapMs > 0 && gapMs < 3*usualGapMs/2 {
		return max(gapMs, usualGapMs)
	}
	if r := l.Report; float64(r.Ve*r.Ve)+float64(r.Vn*r.Vn) < mooredSpeed2 {
		return mooredBroadcastMs
	}
	return max(gapMs, movingBroadcastMs)
}

// Find returns a site's report with a label and a time, from a memory or the batches after it, or nil.
func Find(memory *Memory, batches []*Batch, site int, label string, timeMs int64) *api.Report {
	key := KeyOf(label)
	for _, b := range batches {
		if b.Site == site && b.TimeMs == timeMs {
			if at, found := slices.BinarySearch(b.Keys, key); found {
				return b.Reports[at]
			}
		}
	}
	if place, at, found := findLabel(memory.Sites, SiteLabel{site, key}); found && memory.Sites[place].Labels[at].TimeMs == timeMs {
		return memory.Sites[place].Labels[at].Report
	}
	return nil
}

func findSite(sites []SiteMemory, site int) (place int, found bool) {
	return slices.BinarySearchFunc(sites, site, func(m SiteMemory, site int) int { return m.Site - site })
}

func findLabel(sites []SiteMemory, label SiteLabel) (place, at int, found bool) {
	if place, found = findSite(sites, label.Site); !found {
		return 0, 0, false
	}
	labels := sites[place].Labels
	at = seek(labels, 0, label.Key)
	return place, at, at < len(labels) && labels[at].Key == label.Key
}

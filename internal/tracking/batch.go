package tracking

import (
	"slices"
	"strings"

	"coastpic/api"
)

// Batch is accepted reports of one site at one time, in order of key. It is never changed once made.
//
// A coast holds a million and a half open reports. Kept as they were decoded, with their strings,
// they were most of the garbage collector's work; so the numbers lie apart, where it need not look.
type Batch struct {
	Site   int
	TimeMs int64
	Keys   []Key

	readings []Reading
	// These are beside the keys, but only as far as the last report that needs them.
	longLabels  []string
	particulars []*api.Particulars
}

// Reading is the numbers of a report.
type Reading struct {
	api.State
	Existence float64
	MMSI      uint32
}

// NewBatch returns an empty batch with room for some reports.
func NewBatch(site int, timeMs int64, room int) *Batch {
	return &Batch{Site: site, TimeMs: timeMs, Keys: make([]Key, 0, room), readings: make([]Reading, 0, room)}
}

// Add appends a report whose key is greater than any so far. Its particulars, which may be nil, are
// given apart, so that the caller can share one copy among many reports.
func (b *Batch) Add(key Key, report *api.Report, particulars *api.Particulars) {
	if key.hashed() {
		b.longLabels = append(padded(b.longLabels, len(b.Keys)), strings.Clone(report.Label))
	}
	if particulars != nil {
		b.particulars = append(padded(slices.Grow(b.particulars, cap(b.Keys)-len(b.particulars)), len(b.Keys)), particulars)
	}
	b.Keys, b.readings = append(b.Keys, key), slices.Grow(b.readings, 1)[:len(b.readings)+1]
	reading := &b.readings[len(b.readings)-1]
	reading.State, reading.Existence, reading.MMSI = report.State, report.Existence, report.MMSI
}

func padded[T any](list []T, length int) []T { return append(list, make([]T, length-len(list))...) }

func (b *Batch) label(k int) string {
	if b.Keys[k].hashed() {
		return b.longLabels[k]
	}
	return b.Keys[k].label()
}

func (b *Batch) particularsOf(k int) *api.Particulars {
	if k < len(b.particulars) {
		return b.particulars[k]
	}
	return nil
}

// KeysWhere returns the keys of the reports that lie in some area.
func (b *Batch) KeysWhere(within func(lat, lon float64) bool) (keys []Key) {
	for k := range b.readings {
		if within(b.readings[k].Lat, b.readings[k].Lon) {
			keys = append(keys, b.Keys[k])
		}
	}
	return keys
}

// Report returns the report with a key, as it was sent.
func (b *Batch) Report(key Key) (api.Report, bool) {
	k, found := slices.BinarySearch(b.Keys, key)
	if !found {
		return api.Report{}, false
	}
	return b.readings[k].report(b.label(k), b.particularsOf(k)), true
}

func (r *Reading) report(label string, particulars *api.Particulars) api.Report {
	return api.Report{Label: label, State: r.State, Existence: r.Existence, MMSI: r.MMSI, Particulars: particulars}
}

// Find returns a site's report with a label and a time, from a memory or the batches after it.
func Find(memory *Memory, batches []*Batch, site int, label string, timeMs int64) (api.Report, bool) {
	key := KeyOf(label)
	for _, b := range batches {
		if b.Site == site && b.TimeMs == timeMs {
			if report, found := b.Report(key); found {
				return report, true
			}
		}
	}
	if place, at, found := findLabel(memory.Sites, SiteLabel{site, key}); found {
		if known := &memory.Sites[place].Labels[at]; known.TimeMs == timeMs {
			return known.Report.report(label, known.Particulars), true
		}
	}
	return api.Report{}, false
}

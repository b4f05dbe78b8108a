package scan

import (
	"iter"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/parked"
)

// Batch is accepted reports of one site at one time, in order of key. It is never changed once made.
//
// A coast holds a million and a half open reports. Kept as they were decoded, with their strings,
// they were most of the garbage collector's work; so the numbers lie apart, where it need not look.
type Batch struct {
	Site   int
	TimeMs int64
	Keys   []Key

	readings   *parked.Slice[Reading]
	packed     *packedBatch    // or nil
	longLabels []string        // beside the keys, but only as far as the last report that needs it
	letters    strings.Builder // of the long labels
	anyViaAIS  bool            // is false only if none of its reports is
	// directory reaches as far as its reports need.
	directory []*api.Particulars
}

// NewBatch returns an empty batch with room for some reports.
func NewBatch(site int, timeMs int64, room int) *Batch {
	return &Batch{Site: site, TimeMs: timeMs, Keys: make([]Key, 0, room), readings: parked.Of(make([]Reading, 0, room))}
}

// Add appends a report whose key is greater than any so far. All of a batch's reports need the same directory.
func (b *Batch) Add(key Key, report *api.Report, directory *ParticularsPool) {
	reading := b.readings.Extend()
	reading.State, reading.Existence, reading.MMSI = report.State, report.Existence, report.MMSI
	reading.HeadingDeg, reading.Status, reading.SeenMs = report.HeadingDeg, report.Status, report.SeenMs
	reading.entry, reading.ViaAIS = b.addTexts(key, report, directory)
}

// addTexts is the part of Add that is not about numbers.
func (b *Batch) addTexts(key Key, report *api.Report, directory *ParticularsPool) (entry uint32, viaAIS bool) {
	if key.Hashed() {
		b.addLongLabel(report.Label)
	}
	entry, viaAIS = directory.enter(report), report.IsViaAIS()
	if int(entry) > len(b.directory) {
		b.directory = directory.entries
	}
	b.Keys, b.anyViaAIS = append(b.Keys, key), b.anyViaAIS || viaAIS
	return entry, viaAIS
}

// MayHaveViaAIS is false only if none of the reports is api.ViaAIS.
func (b *Batch) MayHaveViaAIS() bool { return b.anyViaAIS }

// AllReadings returns the reports' numbers, beside the keys.
func (b *Batch) AllReadings() []Reading { return b.readings.Get() }

// Reading returns the numbers of the report at some place among the keys.
func (b *Batch) Reading(k int) *Reading { return &b.readings.Get()[k] }

func (b *Batch) addLongLabel(label string) {
	if b.longLabels == nil {
		b.longLabels = make([]string, 0, cap(b.Keys))
		b.letters.Grow(len(label) * (cap(b.Keys) - len(b.Keys)))
	}
	start := b.letters.Len()
	b.letters.WriteString(label)
	b.longLabels = append(padded(b.longLabels, len(b.Keys)), b.letters.String()[start:])
}

func padded[T any](list []T, length int) []T { return append(list, make([]T, length-len(list))...) }

// LongLabel returns the label at some place among the keys, or "" if its key spells it.
func (b *Batch) LongLabel(k int) string {
	if k >= len(b.longLabels) {
		return ""
	}
	return b.longLabels[k]
}

// ParticularsOf returns those of one of the batch's readings, or nil.
func (b *Batch) ParticularsOf(r *Reading) *api.Particulars {
	if b.directory == nil || r.entry == 0 {
		return nil
	}
	return b.directory[r.entry-1]
}

// States yields each report's key and state.
func (b *Batch) States() iter.Seq2[Key, *api.State] {
	return func(yield func(Key, *api.State) bool) {
		for k, key := range b.Keys {
			if !yield(key, &b.Reading(k).State) {
				return
			}
		}
	}
}

// Part returns a batch with only some of the reports, and the keys of the rest.
func (b *Batch) Part(wanted func(*api.State) bool) (part *Batch, rest []Key) {
	part = &Batch{Site: b.Site, TimeMs: b.TimeMs, readings: parked.Of[Reading](nil), directory: b.directory, anyViaAIS: b.anyViaAIS}
	for k, key := range b.Keys {
		if !wanted(&b.Reading(k).State) {
			rest = append(rest, key)
			continue
		}
		if key.Hashed() {
			part.longLabels = append(padded(part.longLabels, len(part.Keys)), b.longLabels[k])
		}
		part.Keys = append(part.Keys, key)
		*part.readings.Extend() = *b.Reading(k)
	}
	return part, rest
}

// Report returns the report with a key, as it was sent.
func (b *Batch) Report(key Key) (api.Report, bool) {
	k, found := slices.BinarySearch(b.Keys, key)
	if !found {
		return api.Report{}, false
	}
	return b.Reading(k).Report(key.Label(b.LongLabel(k)), b.ParticularsOf(b.Reading(k))), true
}

// Of returns the batch as that of a site with another number.
func (b *Batch) Of(site int) *Batch {
	if b.Site == site {
		return b
	}
	return &Batch{
		Site: site, TimeMs: b.TimeMs, Keys: b.Keys,
		readings: b.readings, packed: b.packed, longLabels: b.longLabels, directory: b.directory, anyViaAIS: b.anyViaAIS,
	}
}

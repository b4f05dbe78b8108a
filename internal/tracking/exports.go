package tracking

import (
	"coastpic/api"
	"coastpic/internal/tracking/draw"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// The rest of the program knows the tracker only by this package. These names are declared, and explained, in those below it.

type (
	// Second is what a step reads, besides the memories.
	Second = state.Second
	// Memory is all that carries over from one second to the next. Its fields are the tracker's own.
	Memory = state.Memory
	// Step is one second of one memory. It draws the pictures.
	Step = draw.Step
	// Area is a part of the sea that a step can redraw.
	Area = draw.Area

	// Batch is accepted reports of one site at one time.
	Batch = scan.Batch
	// Reading is the numbers of a report.
	Reading = scan.Reading
	// Key stands for a label within its site.
	Key = scan.Key
	// ParticularsPool keeps one copy of each vessel's particulars, for all batches.
	ParticularsPool = scan.ParticularsPool

	// Label is a site's name for one of its tracks.
	Label = state.Label
	// Name is an id to take over from another fusion.
	Name = state.Name
	// Renaming says that a vessel has also been shown under another id.
	Renaming = state.Renaming
	// Departure says that some of a site's labels have reports in another fusion's waters.
	Departure = state.Departure
	// Mark is what a site's home says of one fix of an MMSI.
	Mark = state.Mark
	// Past is a broadcast's newest fix, with the far leaps that led to it.
	Past = state.Past
	// FarLeap is a step of a broadcast that no vessel could have sailed.
	FarLeap = state.FarLeap
	// Silence is the last fix of a broadcast that is no longer heard.
	Silence = state.Silence
	// Distrust is what stood against a broadcast when it was last heard.
	Distrust = state.Distrust
	// Lesson is what a memory has learned of one site, or one broadcast.
	Lesson = state.Lesson

	// Ruling is an operator's word that two sets of reports are of one vessel, or of two.
	Ruling = state.Ruling
	// Sequel is what is known of a ruled label from outside the memory.
	Sequel = state.Sequel
	// Merge is what has become of the two vessels of an operator's merge.
	Merge = state.Merge
	// Side is one of those vessels.
	Side = state.Side
	// Merges are by their acts' ids.
	Merges = state.Merges
)

const (
	// LongestSilenceMs is the longest that a vessel is shown after a report.
	LongestSilenceMs = scan.LongestSilenceMs
	// ForgetAfterMs is the longest that anything is remembered after a report.
	ForgetAfterMs = scan.ForgetAfterMs
	// UsualTracksOfSite bounds the local tracks of a site with the default limits.
	UsualTracksOfSite = local.UsualTracksOfSite
)

// KeyOf returns a label's key.
func KeyOf(label string) Key { return scan.KeyOf(label) }

// NewBatch returns an empty batch with room for some reports.
func NewBatch(site int, timeMs int64, room int) *Batch { return scan.NewBatch(site, timeMs, room) }

// IsWorthPacking reports whether some bytes of columns are far smaller than so many readings.
func IsWorthPacking(columnBytes, readings int) bool {
	return scan.IsWorthPacking(columnBytes, readings)
}

// NewPackedBatch returns a batch that unpacks its readings from its scan's columns when they are needed.
func NewPackedBatch(site int, of *api.Scan, packed []byte, count int, each func(k int) (Key, int), pool *ParticularsPool) *Batch {
	return scan.NewPackedBatch(site, of, packed, count, each, pool)
}

// PastOf returns a report as the first fix of its MMSI.
func PastOf(key Key, report *api.State, timeMs int64) Past { return state.PastOf(key, report, timeMs) }

// AnotherID returns a new id for a vessel that may not keep the one that it has.
func AnotherID(id string, mint uint64, timeMs int64) string {
	return trackid.AnotherID(id, mint, timeMs)
}

// Predicted returns a report as fusion saw it at a picture's time, given its entry among the sources.
func Predicted(report *api.Report, source api.Source, timeMs int64) api.State {
	return predict.Predicted(report, source, timeMs)
}

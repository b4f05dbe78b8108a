// Package region is one region of the coast as a pure function of its log.
//
// Records go in, in the log's order, and verdicts and cuts come out. Time is the running maximum of
// the records' stamps; nothing here reads a clock, so every replica, and every later replay, decides
// the same. Admission is cheap and happens at once. A cut only fixes what a picture is made from,
// and the picture is computed when somebody asks, so an acknowledgement never waits for fusion.
package region

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// Region applies a log's records. It is for one goroutine; its cuts are for any.
type Region struct {
	// Foreign is set by a replay of records that were logged under other rules, and so perhaps other seams.
	Foreign bool

	layout *coast.Layout // with the splits that the log has told of
	index  int

	clockMs   int64
	nextCutMs int64 // every cut before this time has been made; 0 before the first record
	ledger    ledger
	// newestMs is the time of the newest report that has been accepted.
	newestMs  int64
	directory tracking.Directory

	// The memory of the last final second, and what has been accepted for the seconds after it.
	// Cuts share the lists, so these are only ever appended to or replaced.
	finalMs   int64
	memory    func() *tracking.Memory
	batches   []acceptedBatch
	serial    int64
	handovers []*Handover

	open []*Fate // of the finals that the log has yet to settle, oldest first
}

type acceptedBatch struct {
	*tracking.Batch
	acceptedMs int64
	serial     int64 // counts the batches since the Region was made
	isCopy     bool
}

// New returns a region whose log is empty. Here, as in Resume and Restart, the layout is the coast's
// before any split, and the region may be one that a split is yet to make.
func New(layout *coast.Layout, region int) *Region {
	return &Region{layout: layout, index: region, memory: func() *tracking.Memory { return &tracking.Memory{} }}
}

// ClockMs is the log's clock.
func (r *Region) ClockMs() int64 { return r.clockMs }

// Apply takes the log's next record. It returns a verdict for each report of the record's scan, and
// the cuts that fell due before the record, in order of version. The region keeps a handover,
// which must not be changed afterwards.
func (r *Region) Apply(stampMs int64, record Record) (verdicts []api.Verdict, cuts []*Cut) {
	r.clockMs = max(r.clockMs, min(stampMs, maxTimeMs))
	cuts = r.cutDue()
	switch {
	case record.Scan != nil:
		verdicts = r.admit(record.Scan, record.Copy)
	case record.Handover != nil:
		r.takeHandover(record.Handover)
	case record.Settlement != nil:
		r.takeSettlement(record.Settlement)
	case record.Splits != nil:
		r.takeSplits(record)
	}
	return verdicts, cuts
}

func (r *Region) takeHandover(h *Handover) {
	repeats := func(other *Handover) bool {
		return other.From == h.From && other.To == h.To && other.TimeMs == h.TimeMs
	}
	if h.TimeMs > r.finalMs && !slices.ContainsFunc(r.handovers, repeats) {
		r.handovers = append(r.handovers, h)
	}
}

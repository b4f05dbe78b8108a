package region

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// The gateway that logs a report at home copies it to the neighbours, but it may die or give up first.
// What a region owes its neighbours follows from its own log, so any of its replicas can make that good.

// Debt is the accepted reports of one scan that a neighbour must hear.
type Debt struct {
	Site   string
	TimeMs int64
	Keys   []tracking.Key

	acceptedMs int64
	batch      *tracking.Batch
}

// Accepted is what a region has accepted for the seconds that are open. It is safe on any goroutine.
type Accepted struct {
	layout  *coast.Layout
	region  int
	batches []acceptedBatch
}

// Accepted returns what has been accepted so far.
func (r *Region) Accepted() *Accepted { return &Accepted{r.layout, r.index, r.batches} }

// Debts returns, by neighbour, the debts for what was accepted after one mark and by a time, and the
// next mark. The first is 0.
func (a *Accepted) Debts(mark, byMs int64) (debts map[int][]Debt, next int64) {
	debts = map[int][]Debt{}
	for _, b := range a.batches {
		if b.serial <= mark || b.acceptedMs > byMs {
			continue
		}
		if mark = b.serial; b.isCopy || a.region >= len(a.layout.Regions) {
			continue
		}
		layout := a.layout.At(b.TimeMs)
		for _, to := range layout.Regions[a.region].Neighbours() {
			if keys := b.KeysWhere(layout.Regions[to].Hears); len(keys) > 0 {
				debts[to] = append(debts[to], Debt{layout.Coast.Sites[b.Site].ID, b.TimeMs, keys, b.acceptedMs, b.Batch})
			}
		}
	}
	return debts, mark
}

// AcceptedMs is when the reports were logged at home.
func (d *Debt) AcceptedMs() int64 { return d.acceptedMs }

// ClosesMs is when the neighbour cuts the final that the reports are for, and so stops taking them.
func (d *Debt) ClosesMs() int64 { return CutMs((d.TimeMs+999)/1000*1000, FinalRevision) }

// Copy returns the record that pays the debt.
func (d *Debt) Copy() Record {
	scan := &api.Scan{Site: d.Site, TimeMs: d.TimeMs, Tracks: make([]api.Report, len(d.Keys))}
	for i, key := range d.Keys {
		scan.Tracks[i], _ = d.batch.Report(key)
	}
	return Record{Scan: scan, Copy: true}
}

// Lacks returns the places of the debts that this region has not been paid in full. It is safe on any goroutine.
func (r *Region) Lacks(debts []Debt) (unpaid []int) {
	for i, debt := range debts {
		held := r.ledger.accepted(debt.Site, debt.TimeMs)
		if slices.ContainsFunc(debt.Keys, func(key tracking.Key) bool { _, found := held.find(key); return !found }) {
			unpaid = append(unpaid, i)
		}
	}
	return unpaid
}

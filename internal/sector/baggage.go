package sector

import (
	"sync/atomic"

	"coastpic/internal/tracking"
	"coastpic/internal/tracking/parked"
)

// Baggage is the bulk of what a final holds until it is computed. It pins no step.
type Baggage struct {
	DueMs int64

	batches []*tracking.Batch
	live    *atomic.Pointer[parked.Slice[byte]] // see packedMemory; nil unless the final keeps one
}

// Baggage is for a final, and for the sector's own goroutine. It leaves out the mail that has yet to come.
func (c *Cut) Baggage() Baggage { return Baggage{c.DueMs(), c.input.Batches, c.after.packedLive} }

// Bytes is the size of the reports that can be parked.
func (b Baggage) Bytes() (bytes int) {
	for _, batch := range b.batches {
		bytes += batch.Bytes()
	}
	return bytes
}

// Park moves the baggage out of the heap. Whatever needs a part of it brings that back.
func (b Baggage) Park(store parked.Store) error {
	for _, batch := range b.batches {
		if err := batch.Park(store); err != nil {
			return err
		}
	}
	if b.live == nil || b.live.Load() == nil {
		return nil
	}
	return b.live.Load().Park(store)
}

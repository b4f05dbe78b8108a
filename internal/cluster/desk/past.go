package desk

import (
	"context"

	"coastpic/internal/alerts"
)

// The watch's book is bounded, but it is in every checkpoint. So what it has dropped is found by
// having history recompute a second at which it had not.

const (
	// mostBooks are read for one question.
	mostBooks = 16
	// settledMs after a range, nearly all of its alerts have ended.
	settledMs = 600_000
)

// reachBack returns a memory whose book has the times that a question is about. If it cannot have
// them all, completeFromMs says from when it does.
func (d *Desk) reachBack(ctx context.Context, index int, newest *alerts.Memory, q question) (_ *alerts.Memory, completeFromMs int64, err error) {
	if q.isRange() {
		return d.extend(ctx, index, newest, q)
	}
	if q.AtMs > newest.DroppedMs || newest.DroppedMs == 0 {
		return newest, 0, nil
	}
	then, err := d.memoryAt(ctx, index, q.AtMs)
	if then == nil {
		return newest, newest.DroppedMs + 1, err
	}
	return then, 0, nil
}

func (d *Desk) extend(ctx context.Context, index int, newest *alerts.Memory, q question) (_ *alerts.Memory, completeFromMs int64, err error) {
	extended := *newest
	timeMs := min(q.ToMs, newest.TimeMs) + settledMs
	for range mostBooks {
		if extended.DroppedMs < max(q.FromMs, 1) {
			return &extended, 0, nil
		}
		timeMs = min(timeMs-1000, extended.DroppedMs)
		older, err := d.memoryAt(ctx, index, timeMs)
		if older == nil {
			return &extended, extended.DroppedMs + 1, err
		}
		extended.Book = extended.Extended(older.Book)
	}
	return &extended, extended.DroppedMs + 1, nil
}

// memoryAt returns the watch's memory at a time or just after, or nil if history lacks it.
func (d *Desk) memoryAt(ctx context.Context, index int, timeMs int64) (*alerts.Memory, error) {
	for secondMs := (timeMs + 999) / 1000 * 1000; ; secondMs += 1000 { // a gap in the log has a step only at its end
		cut, err := d.node.Past(ctx, index, secondMs)
		if cut == nil {
			return nil, err
		}
		if cut.Watched() {
			memory, _ := cut.Watch()
			return memory, nil
		}
	}
}

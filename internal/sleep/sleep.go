// Package sleep waits for a time, unless a context ends first. Each function reports whether the
// context is still alive, so that it can be the condition of a loop.
package sleep

import (
	"context"
	"time"
)

// For waits for a duration.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// Tick is for what is done again and again. It waits until the clock reads a multiple of the period, so that all such
// loops wake the process once, together. Waking is most of what an idle node costs (journal/transport.md).
func Tick(ctx context.Context, period time.Duration) bool { return For(ctx, ToNext(period)) }

// ToNext returns the time until the clock next reads a multiple of a period.
func ToNext(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%period
}

// Until waits until this machine's clock reads a time.
func Until(ctx context.Context, timeMs int64) bool {
	return For(ctx, time.Until(time.UnixMilli(timeMs)))
}

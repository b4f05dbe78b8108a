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

// Until waits until this machine's clock reads a time.
func Until(ctx context.Context, timeMs int64) bool {
	return For(ctx, time.Until(time.UnixMilli(timeMs)))
}

package process

import (
	"cmp"
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// Go begins a collection when the heap has grown, which is nearly always during a step. It then takes the step's cores, makes
// each pointer that the step copies dearer, and counts the step's scratch as alive. So a node collects in the last lull between two
// steps before the room is used up. A node that is behind has no lulls, and is left to Go.

const (
	// A smaller heap is marked too quickly to delay a picture.
	leastWorthBytes = 256 << 20
	// Go may begin once this much of the room is used.
	earliestStartPercent = 70
	// Beside a passing peak, this much is left all the same.
	leastRoomPercent = 20
)

// lulls is the room that the pacer means, and whether collections are keeping to it in the lulls.
type lulls struct {
	goalBytes atomic.Int64
	inUse     atomic.Bool

	setting sync.Mutex // of Go's percentage
	trigger []byte
}

func (l *lulls) setPercent(percent int) {
	l.setting.Lock()
	defer l.setting.Unlock()
	debug.SetGCPercent(percent)
}

// beginCollection leaves no room for one allocation. runtime.GC would then sweep the heap itself, with a turn of the scheduler for
// each span, which takes twice as long as the whole collection.
func (l *lulls) beginCollection() {
	const largeBytes = 2 << 20 // Go leaves 1 MiB of room all the same, until it has swept after the last collection
	l.setting.Lock()
	defer l.setting.Unlock()
	defer debug.SetGCPercent(debug.SetGCPercent(0))
	l.trigger = make([]byte, largeBytes)
}

// allow takes the room that is meant, and returns enough that Go does not begin before it is used.
// A checkpoint is alive for a moment only, so the goal goes by what has stayed alive.
func (l *lulls) allow(liveBytes, lastingBytes int64, roomPercent int) int {
	l.goalBytes.Store(max(lastingBytes*int64(100+roomPercent), liveBytes*(100+leastRoomPercent)) / 100)
	if l.inUse.Load() {
		return 100 * roomPercent / earliestStartPercent
	}
	return roomPercent
}

func (l *lulls) collect(ctx context.Context, awaitLull func(context.Context) bool) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var rate garbageRate
	var collections, collected int64 // and what had been allocated by the lull before the last of them
	for ctx.Err() == nil {
		isLull := awaitLull(ctx)
		metrics.Read(samples)
		allocated, liveBytes, count := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
		if count != collections {
			collections, collected = count, cmp.Or(rate.allocated, allocated)
		}
		heapBytes, nextBytes := liveBytes+allocated-collected, rate.note(allocated)
		l.inUse.Store(isLull && liveBytes > leastWorthBytes)
		if l.inUse.Load() && heapBytes+nextBytes > l.goalBytes.Load() {
			l.beginCollection()
		}
	}
}

// garbageRate is the mean of what has lately been allocated from one lull to the next.
type garbageRate struct{ allocated, meanBytes int64 }

func (g *garbageRate) note(allocated int64) (meanBytes int64) {
	if g.allocated != 0 {
		g.meanBytes += (allocated - g.allocated - g.meanBytes) / 4
	}
	g.allocated = allocated
	return g.meanBytes
}

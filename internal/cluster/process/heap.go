package process

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Left alone, Go lets the heap grow to twice what is alive. A fixed limit would hold it down, but a
// node that needed more than the limit would do little but collect. So the room for garbage shrinks
// as the heap nears its budget. Once that cannot be kept with the least room, it is given up, and the room is a fair one again.
const leastRoomPercent, fairRoomPercent, mostRoomPercent = 20, 40, 100

// The heaps that a node and `coastpic fuse` aim for.
const (
	NodeHeapBytes = 1550 << 20
	FuseHeapBytes = 1200 << 20
)

// A backlog makes the heap grow, and collecting it in so little room would take the cores that could end the backlog.
// That holds up to twice the budget, which a small machine still has.
const hurriedRoomPercent = 80

// PaceCollector holds the heap near a budget until ctx ends, unless GOGC or GOMEMLIMIT say otherwise.
// While hurried says so, time matters more than memory. What one client hoards earns no room, or it would take twice what it is allowed.
func PaceCollector(ctx context.Context, budgetBytes int64, hurried func() bool, hoardedBytes func() int) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	live, inForce := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, mostRoomPercent
	for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-ticks {
		metrics.Read(live)
		liveBytes := int64(live[0].Value.Uint64())
		percent := roomPercent(budgetBytes, liveBytes)
		if hoarded := min(int64(hoardedBytes()), liveBytes); hoarded > 0 {
			percent = min(percent, max(fairRoomPercent, int(mostRoomPercent*(liveBytes-hoarded)/liveBytes)))
		}
		if hurried() {
			percent = max(percent, min(hurriedRoomPercent, roomPercent(2*budgetBytes, liveBytes)))
		}
		if percent != inForce {
			debug.SetGCPercent(percent)
			inForce = percent
		}
	}
}

func roomPercent(budgetBytes, liveBytes int64) int {
	percent := 100 * (budgetBytes - liveBytes) / max(liveBytes, 1)
	if percent < leastRoomPercent { // it grows back as fast as it shrank
		return int(min(2*leastRoomPercent-percent, fairRoomPercent))
	}
	return int(min(percent, mostRoomPercent))
}

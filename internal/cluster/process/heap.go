package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"coastpic/internal/sleep"
)

// Left alone, Go lets the heap grow to twice what is alive. A fixed limit would hold it down, but a
// node that needed more than the limit would do little but collect. So the room for garbage shrinks
// as the heap nears its budget, and never below a share of what is alive.
const leastRoomPercent, mostRoomPercent = 30, 100

// The heaps that a node and `coastpic fuse` aim for.
const (
	NodeHeapBytes = 1450 << 20
	FuseHeapBytes = 800 << 20
)

// Overload makes the heap grow, and collecting it in so little room then takes the cores that would end the overload.
const (
	hurriedRoomPercent = 80
	hurryFor           = 5 * time.Second
)

var hurried atomic.Pointer[time.Time]

// Hurry says that, for the next few seconds, time matters more than memory.
func Hurry() { hurried.Store(new(time.Now())) }

// PaceCollector holds the heap near a budget until ctx ends, unless GOGC or GOMEMLIMIT say otherwise.
func PaceCollector(ctx context.Context, budgetBytes int64) { pace(ctx, budgetBytes, 0) }

// pace lets Go collect when the heap is some way past its room.
func pace(ctx context.Context, budgetBytes, pastBytes int64) {
	inForce := mostRoomPercent
	for ticks := time.Tick(100 * time.Millisecond); !leftToGo() && ctx.Err() == nil; <-ticks {
		h := readHeap()
		if percent := h.roomPercent(budgetBytes) + int(100*pastBytes/max(h.liveBytes, pastBytes, 1)); percent != inForce {
			debug.SetGCPercent(percent)
			inForce = percent
		}
	}
}

func leftToGo() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

// A collection takes every core for 50 ms, and left alone it begins when most is allocated: amid revision 0
// or the finals, whose consoles and sites then wait for both. Begun between them, and on all nodes
// together, it is in the way of fewer.
const (
	lullAt = 800 * time.Millisecond // past each second
	// Go still collects by itself if the heap gets this far past its room before a lull.
	overdueBytes = 180 << 20
)

// CollectInLulls is PaceCollector for a node.
func CollectInLulls(ctx context.Context, budgetBytes int64) {
	go pace(ctx, budgetBytes, overdueBytes)
	for before := readHeap(); !leftToGo() && sleep.For(ctx, time.Until(time.Now().Add(time.Second-lullAt).Truncate(time.Second).Add(lullAt))); {
		now := readHeap()
		if now.nearestLull(budgetBytes, now.allocatedBytes-before.allocatedBytes) {
			runtime.GC()
		}
		before = now
	}
}

type heap struct{ liveBytes, usedBytes, allocatedBytes int64 }

func readHeap() heap {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return heap{int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())}
}

// nearestLull reports whether the room will have run out before the time is half way to the next lull.
func (h heap) nearestLull(budgetBytes, bytesPerS int64) bool {
	return h.usedBytes+bytesPerS/2 > h.liveBytes+h.liveBytes*int64(h.roomPercent(budgetBytes))/100
}

func (h heap) roomPercent(budgetBytes int64) int {
	least := int64(leastRoomPercent)
	if since := hurried.Load(); since != nil && time.Since(*since) < hurryFor {
		least = hurriedRoomPercent
	}
	return int(min(max(100*(budgetBytes-h.liveBytes)/max(h.liveBytes, 1), least), mostRoomPercent))
}

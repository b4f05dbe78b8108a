// Package process fits Go's scheduler and garbage collector to a node's work. journal/speed-stalls.md
// and journal/speed-memory.md have the measurements.
package process

import (
	"runtime"

	"coastpic/internal/tracking/parallel"
)

// threadsPerCore leaves threads over when every pool is full.
const threadsPerCore = 3

// SpareThreads lets more goroutines run at once than there are cores.
//
// Fusion fills every core twice a second, on all nodes at the same moment. Go has no priorities, and
// with all of its threads busy it looks at the network only every 10 ms, so each of a record's dozen
// hops would queue behind fusion. With threads to spare the kernel decides, and it prefers one that
// has just woken.
func SpareThreads() {
	shortenSlices()
	runtime.GOMAXPROCS(threadsPerCore * parallel.Cores)
}

// UseCores holds the process to some of its cores. It must be called before any work begins.
func UseCores(most int) {
	parallel.Cores = min(parallel.Cores, most)
	runtime.GOMAXPROCS(parallel.Cores)
}

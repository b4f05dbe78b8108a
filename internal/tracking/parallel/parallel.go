// Package parallel spreads independent items of work over the cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Cores is read before a node raises GOMAXPROCS above the number that it really has.
var Cores = runtime.GOMAXPROCS(0)

// Ranges calls work on ranges that together cover [0, n), on as many cores as there is work for.
// Each item must be independent of the others, so that the result is the same on any machine.
func Ranges(n, grain int, work func(first, end int)) {
	var next atomic.Int64
	drain := func() {
		for {
			first := int(next.Add(int64(grain))) - grain
			if first >= n {
				return
			}
			work(first, min(first+grain, n))
		}
	}
	var others sync.WaitGroup
	for range min(Cores, n/grain/2) - 1 {
		others.Go(drain)
	}
	drain()
	others.Wait()
}

// Each is Ranges, one item at a time.
func Each(n, grain int, work func(i int)) {
	Ranges(n, grain, func(first, end int) {
		for i := first; i < end; i++ {
			work(i)
		}
	})
}

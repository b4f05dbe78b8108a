package tracking

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// cores is read before a node raises GOMAXPROCS above the number that it really has.
var cores = runtime.GOMAXPROCS(0)

// inParallel calls work on ranges that together cover [0, n), on as many cores as there is work for.
// Each item must be independent of the others, so that the result is the same on any machine.
func inParallel(n, grain int, work func(first, end int)) {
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
	for range min(cores, n/grain/2) - 1 {
		others.Go(drain)
	}
	drain()
	others.Wait()
}

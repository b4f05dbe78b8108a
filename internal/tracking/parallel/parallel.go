// Package parallel spreads independent items of work over the cores.
package parallel

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
)

// Cores is how many cores the process was given. Size pools of workers by it, since a node raises GOMAXPROCS above it.
var Cores = runtime.GOMAXPROCS(0)

// busy counts the goroutines at work here. Several pictures are often computed at once, and if each
// took every core they would finish no sooner, and leave a node no thread for its log.
var busy atomic.Int64

// Ranges calls work on ranges that together cover [0, n), on as many cores as are free and there is work for.
// Each item must be independent of the others, so that the result is the same on any machine.
func Ranges(n, grain int, work func(first, end int)) {
	var next atomic.Int64
	var failure atomic.Pointer[string]
	step := func() bool {
		defer catch(&failure)
		first := int(next.Add(int64(grain))) - grain
		if first < n {
			work(first, min(first+grain, n))
		}
		return first < n
	}
	var helpers sync.WaitGroup
	busy.Add(1)
	for wanted, more := min(Cores, n/grain/2)-1, true; more; more = step() {
		for ; wanted > 0 && takeCore(); wanted-- {
			helpers.Go(func() {
				defer busy.Add(-1)
				for step() {
					continue
				}
			})
		}
	}
	busy.Add(-1)
	helpers.Wait()
	if failure.Load() != nil {
		panic(*failure.Load())
	}
}

// catch keeps a panic for the goroutine that called Ranges, since on any other nobody could recover from it.
func catch(failure *atomic.Pointer[string]) {
	if value := recover(); value != nil {
		failure.CompareAndSwap(nil, new(fmt.Sprintf("%v\n%s", value, debug.Stack())))
	}
}

func takeCore() bool {
	now := busy.Load()
	return now < int64(Cores) && busy.CompareAndSwap(now, now+1)
}

// Each is Ranges, one item at a time.
func Each(n, grain int, work func(i int)) {
	Ranges(n, grain, func(first, end int) {
		for i := first; i < end; i++ {
			work(i)
		}
	})
}

// Batches returns what some work makes of each range of [0, n), in order. The ranges are the same on any number of cores.
func Batches[T any](n, grain int, work func(first, end int) T) []T {
	made := make([]T, (n+grain-1)/grain)
	Ranges(n, grain, func(first, end int) { made[first/grain] = work(first, end) })
	return made
}

// Gather joins what some work appends for each of [0, n), in order.
func Gather[T any](n, grain int, work func(found []T, i int) []T) []T {
	return slices.Concat(Batches(n, grain, func(first, end int) (found []T) {
		for i := first; i < end; i++ {
			found = work(found, i)
		}
		return found
	})...)
}

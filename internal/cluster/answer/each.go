package answer

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// Each does the parts of a request's work at once, and waits for them. A part's panic is raised again in the caller,
// where it fails the request. On a goroutine of its own it would end the node.
func Each(parts int, work func(part int)) {
	var working sync.WaitGroup
	var failure atomic.Pointer[string]
	for part := range parts {
		working.Go(func() {
			defer func() {
				if cause := recover(); cause != nil {
					failure.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
				}
			}()
			work(part)
		})
	}
	if working.Wait(); failure.Load() != nil {
		panic(*failure.Load())
	}
}

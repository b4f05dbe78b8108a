package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadersShareTheNextCrossingAndNeverOneThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b barrier
		var begun atomic.Int64
		cross := func(context.Context) error {
			begun.Add(1)
			time.Sleep(time.Second)
			return nil
		}
		var readers sync.WaitGroup
		for range 1000 {
			readers.Go(func() {
				before, came := begun.Load(), time.Now()
				if err := b.pass(t.Context(), cross); err != nil || begun.Load() == before || time.Since(came) > 2*time.Second {
					t.Errorf("%d crossings began in the %v for which a reader waited: %v", begun.Load()-before, time.Since(came), err)
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		readers.Wait()
	})
}

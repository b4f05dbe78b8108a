package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/region"
)

func TestAFullWindowTakesTheLeastServedSiteAndThenTheFreshest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		stays, blocks := &claim{site: "flood", reports: 1}, &claim{site: "flood", reports: widestWindow}
		_, _ = w.enter(t.Context(), stays), w.enter(t.Context(), blocks)
		order := make(chan int64, 3)
		for _, c := range []*claim{{site: "flood", timeMs: 9}, {site: "a", timeMs: 1}, {site: "b", timeMs: 2}} {
			c.reports = widestWindow
			go func() {
				_ = w.enter(t.Context(), c)
				order <- c.timeMs
				w.leave(c)
			}()
		}
		synctest.Wait()
		w.leave(blocks)
		if got := []int64{<-order, <-order, <-order}; !slices.Equal(got, []int64{2, 1, 9}) {
			t.Errorf("they went in the order %v", got)
		}
	})
}

func TestAWindowNarrowsWhileVerdictsAreSlowAndThenRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		pass := func(takes time.Duration) {
			time.Sleep(time.Millisecond)
			c := &claim{reports: narrowestWindow}
			_ = w.enter(t.Context(), c)
			time.Sleep(takes)
			w.leave(c)
		}
		for range 3 {
			pass(time.Second)
		}
		inside := &claim{reports: narrowestWindow}
		_ = w.enter(t.Context(), inside)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := w.enter(ctx, &claim{reports: 1}); !errors.Is(err, errOverloaded) {
			t.Errorf("a narrowed window took more: %v", err)
		}
		w.leave(inside)
		for range 300 {
			pass(time.Millisecond)
		}
		if w.width != widestWindow || w.used != 0 {
			t.Errorf("the window is %d wide, with %d inside", w.width, w.used)
		}
	})
}

// A slow disk delays every record alike, however many there are, so to narrow for it would only lose reports.
func TestALogThatIsSlowButKeepsUpLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs := &memoryLogs{before: func(region.Part) error { time.Sleep(700 * time.Millisecond); return nil }}
		g := New(logs, Limits{}, prometheus.NewRegistry())
		var refused atomic.Int64
		var scans sync.WaitGroup
		for range 100 { // 20,000 reports a second: one node's share of a strait
			time.Sleep(25 * time.Millisecond)
			scans.Go(func() {
				var ack api.Acknowledgement
				g.deliver(t.Context(), []region.Part{{Record: region.Record{Scan: crowd("west", 500)}}}, &ack)
				refused.Add(int64(ack.Counts.Retry))
			})
		}
		if scans.Wait(); refused.Load() != 0 {
			t.Errorf("%d of 50,000 reports were refused", refused.Load())
		}
	})
}

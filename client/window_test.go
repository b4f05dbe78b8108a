package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A scan of 20 kB is made each second for ten minutes. It counts if it has crossed the link within 10 s.
func TestTheWindowFitsTheLink(t *testing.T) {
	const seconds, ms = 600, time.Millisecond
	steady := func(roundTrip time.Duration) func(int) time.Duration {
		return func(int) time.Duration { return roundTrip }
	}
	for name, link := range map[string]struct {
		roundTrip      func(second int) time.Duration
		perScan, stall time.Duration
		leastPercent   int
	}{
		"quick":                      {steady(10 * ms), ms, 0, 100},
		"long":                       {steady(8000 * ms), ms, 0, 100},
		"from 1 to 8 s":              {func(second int) time.Duration { return time.Duration(1+second*5%8) * time.Second }, ms, 0, 100},
		"long, after a stall":        {steady(8000 * ms), ms, 20 * time.Second, 94},
		"thin, after a stall":        {steady(10 * ms), 600 * ms, 20 * time.Second, 93},
		"nearly full, after a stall": {steady(10 * ms), 950 * ms, 20 * time.Second, 92},
		"long and thin":              {steady(900 * ms), 400 * ms, 20 * time.Second, 94},
		"with room for 38%":          {steady(600 * ms), 2600 * ms, 0, 30},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var posts sync.WaitGroup
			w, counted, free := newWindow(linkOf(link.roundTrip(0))), 0, time.Now().Add(link.stall)
			for second := range seconds {
				posts.Go(func() {
					made := time.Now()
					p, err := w.enter(t.Context(), made.Add(tooSlow), int64(second), 20_000)
					if err != nil {
						return
					}
					w.setOut(p)
					mu.Lock()
					free = time.Now().Add(max(time.Until(free), 0) + link.perScan)
					if free.Sub(made)+link.roundTrip(second)/2 <= tooSlow {
						counted++
					}
					took := time.Until(free) + link.roundTrip(second)
					mu.Unlock()
					time.Sleep(took)
					w.leave(p, true, true)
				})
				time.Sleep(time.Second)
			}
			posts.Wait()
			if t.Logf("%s: %d of %d scans count", name, counted, seconds); 100*counted < link.leastPercent*seconds {
				t.Errorf("%s: want %d%%", name, link.leastPercent)
			}
		})
	}
}

func linkOf(roundTrip time.Duration) *link { return &link{least: roundTrip} }

func TestACallForHelpWaitsForNoRoom(t *testing.T) {
	w := newWindow(new(link))
	w.limitBytes = leastWindowBytes
	w.join(2, 2*leastWindowBytes)
	if _, err := w.enter(t.Context(), time.Now(), 3, 100); err == nil {
		t.Error("a full window has room")
	}
	if _, err := w.enter(t.Context(), time.Now(), urgent, 100); err != nil {
		t.Error(err)
	}
}

package gateway

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/tracking/parallel"
)

// offeredInAStorm sends more reports than the queue holds to a log that answers none, and returns how many reach that.
func offeredInAStorm(t *testing.T, prepare func(*Gateway)) int {
	var offered atomic.Int64
	stuck := make(chan struct{})
	g := New(&memoryLogs{running: true, before: func(s *api.Scan) error {
		if len(s.Tracks) > 1 {
			offered.Add(int64(len(s.Tracks)))
			<-stuck
		}
		return nil
	}}, sound.Coast.Bounds, oneForMany, prometheus.NewRegistry())
	g.Cores = deadline.NewQueue(1)
	prepare(g)
	g.storm.note()
	var scans sync.WaitGroup
	for range 40 {
		scans.Go(func() { send(t, g, "west", freshCrowd(512).AppendJSON(nil)) })
	}
	synctest.Wait()
	defer scans.Wait()
	defer close(stuck)
	return int(offered.Load())
}

func freshCrowd(reports int) *api.Scan {
	scan := crowd("west", reports)
	scan.TimeMs = time.Now().UnixMilli()
	return scan
}

func TestAStormIsLetInOnlyAsFastAsANewNodeCanAnswer(t *testing.T) {
	defer func(cores int) { parallel.Cores = cores }(parallel.Cores)
	parallel.Cores = 1
	synctest.Test(t, func(t *testing.T) {
		answerOne := func(g *Gateway) { send(t, g, "west", freshCrowd(1).AppendJSON(nil)) }
		starting, current := offeredInAStorm(t, func(*Gateway) {}), offeredInAStorm(t, answerOne)
		catchingUp := offeredInAStorm(t, func(g *Gateway) {
			answerOne(g)
			_ = g.Cores.Spread(t.Context(), deadline.In(-time.Minute), func() {})
		})
		if starting != 512 || catchingUp != insidePerCoreCatchingUp || current != mostOfOneSite {
			t.Errorf("the log got %d reports before its first verdict, %d while the steps caught up, and %d otherwise", starting, catchingUp, current)
		}
	})
}

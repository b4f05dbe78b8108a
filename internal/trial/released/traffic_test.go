package released_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// startTraffic has every site send each second, by a clock. stop returns the scans that were accepted whole.
func startTraffic(t *testing.T, c *rig.Cluster, beganMs int64, nowMs func() int64) (stop func() []*api.Scan) {
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	var mutex sync.Mutex
	var accepted []*api.Scan
	for site := range seen {
		sender := c.Client(c.SiteTokens[site])
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				scan := scanAt(site, beganMs, nowMs())
				if ack, err := sender.Post(ctx, scan); err == nil && ack.Counts.Accepted+ack.Counts.Duplicate == len(scan.Tracks) {
					mutex.Lock()
					accepted = append(accepted, scan)
					mutex.Unlock()
				}
			}
		})
	}
	t.Cleanup(senders.Wait)
	return func() []*api.Scan {
		cancel()
		senders.Wait()
		return accepted
	}
}

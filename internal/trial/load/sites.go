package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/simulate"
)

const (
	// stepsAhead is how many seconds are simulated before they are due, so that a slow one delays no scan.
	stepsAhead = 3
	// giveUpMs after a scan was due, any report of it would be refused as late, and its site stops trying.
	giveUpMs = region.LateAfterMs + 2000
)

// connectSites gives each site of this share its own connections, spread over the nodes.
func (r *run) connectSites() (map[string]*client.Client, error) {
	sites := map[string]*client.Client{}
	for i, site := range r.simulator.Coast().Sites {
		if i%r.simulator.Shares != r.simulator.Share {
			continue
		}
		token, known := r.Cluster.SiteTokens[site.ID]
		if !known {
			return nil, fmt.Errorf("the cluster has no token for site %s: start it on the coast.json of scenario %s", site.ID, r.Scenario.Name)
		}
		var err error
		if sites[site.ID], err = r.connect(token, i, r.JSONSites, &r.result.Failovers); err != nil {
			return nil, err
		}
	}
	return sites, nil
}

// sendAll sends each scan when it is due, and returns once each is answered or given up on.
func (r *run) sendAll(ctx context.Context, sites map[string]*client.Client, first *simulate.Step) {
	steps := make(chan *simulate.Step, stepsAhead)
	go func() {
		defer close(steps)
		for step, more := first, true; more && ctx.Err() == nil; step, more = r.simulator.Next() {
			steps <- step
		}
	}()
	var posts sync.WaitGroup
	for step := range steps {
		r.judge.truth(&step.Truth)
		r.Witness.Truth(&step.Truth)
		for i := range step.Arrivals {
			if arrival := &step.Arrivals[i]; sleep.Until(ctx, arrival.ReceivedMs) {
				posts.Go(func() { r.post(ctx, sites[arrival.Scan.Site], arrival) })
			}
		}
	}
	posts.Wait()
	for _, site := range sites {
		site.Close()
	}
}

func (r *run) post(ctx context.Context, site *client.Client, arrival *api.Arrival) {
	scan, dueMs, sentMs := &arrival.Scan, arrival.ReceivedMs, nowMs()
	trying, cancel := context.WithDeadline(ctx, time.UnixMilli(dueMs+giveUpMs))
	defer cancel()
	if r.Witness.Sending(scan); r.NoSites {
		return
	}
	ack, err := site.Post(trying, scan)
	answeredMs := nowMs()
	switch {
	case err == nil:
		r.Witness.Answered(scan, ack)
		r.judge.arrival(&api.Arrival{ReceivedMs: answeredMs, Scan: *scan}, ack)
	case ctx.Err() != nil:
		return
	case !errors.Is(err, context.DeadlineExceeded):
		r.stop(fmt.Errorf("site %s was refused: %w", scan.Site, err))
		return
	}
	if !r.measured(dueMs) {
		return
	}
	r.record(func(result *Result) {
		result.Sending.add(sentMs-dueMs, 1)
		if dueMs-scan.TimeMs > region.LateAfterMs {
			result.DueLate += len(scan.Tracks)
		}
		if err != nil {
			result.Acknowledgement.Missed++
			result.Verdicts.Retry += len(scan.Tracks)
			return
		}
		result.Acknowledgement.add(answeredMs-dueMs, 1)
		result.Verdicts.Add(ack.Counts)
	})
}

package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/simulate"
)

const (
	// stepsAhead is how many seconds are simulated before they are due, so that a slow one delays no scan.
	stepsAhead = 3
	// giveUpMs after a scan was due, any report of it would be refused as late, and its site stops trying.
	giveUpMs = sector.LateAfterMs + 2000
	// A scan that is due within timelyMs of its time has long enough to try every node.
	timelyMs = 8000
)

// sender is one site's connection.
type sender interface {
	Post(context.Context, *api.Scan) (*api.Acknowledgement, error)
	Close()
}

// site is one site of this share.
type site struct {
	sender
	far bool
}

// connectSites gives each site of this share its own connections, spread over the nodes.
func (r *run) connectSites() error {
	r.sites = map[string]site{}
	for i, listed := range r.simulator.Coast().Sites {
		if r.NoSites || i%r.simulator.Shares != r.simulator.Share {
			continue
		}
		token, known := r.Cluster.SiteTokens[listed.ID]
		if !known {
			return fmt.Errorf("the cluster has no token for site %s: start it on the coast.json of scenario %s", listed.ID, r.Scenario.Name)
		}
		connection, err := r.connectSite(token, i)
		if err != nil {
			return err
		}
		r.sites[listed.ID] = site{connection, r.isFar(i) || r.SiteCommand != nil && wireOf(i).RoundTrip >= farRoundTrip}
	}
	return nil
}

func (r *run) closeSites() {
	for id, site := range r.sites {
		site.Close()
		delete(r.sites, id)
	}
}

func (r *run) connectSite(token string, first int) (sender, error) {
	config := r.config(token, first, &r.result.Failovers)
	config.JSON = r.JSONSites
	config.OnUnanswered = func(scan *api.Scan) { r.countAttempt(scan, len(scan.Tracks)) }
	config.OnRetry = func(scan *api.Scan, ack *api.Acknowledgement) {
		r.countAttempt(scan, ack.Counts.Retry)
		r.Witness.Answered(asLogged(scan), ack)
	}
	if r.PlainTimeout > 0 {
		return r.newPlainSite(config, first)
	}
	if r.SiteCommand != nil {
		return r.startSiteProcess(config, wireOf(first))
	}
	return client.New(config)
}

// countAttempt notes one sending of a scan, which left some of its reports without a verdict. The
// attempts that end after the last second count too, or a failure at the end would be hidden.
func (r *run) countAttempt(scan *api.Scan, retried int) {
	if nowMs() > r.fromMs-1000 {
		r.record(func(result *Result) {
			result.Sent, result.Retried = result.Sent+len(scan.Tracks), result.Retried+retried
		})
	}
}

// giveUpAtMs is when a site stops trying. A plain one goes on until it has a verdict, or the run has settled.
func (r *run) giveUpAtMs(dueMs int64) int64 {
	if r.PlainTimeout > 0 {
		return max(dueMs+giveUpMs, min(r.untilMs+settleMs, dueMs+time.Hour.Milliseconds()))
	}
	return dueMs + giveUpMs
}

// sendAll sends each scan when it is due, and returns once each is answered or given up on.
func (r *run) sendAll(ctx context.Context, first *simulate.Step) {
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
				posts.Go(func() { r.post(ctx, r.sites[arrival.Scan.Site], arrival) })
			}
		}
	}
	posts.Wait()
	r.closeSites()
}

func (r *run) post(ctx context.Context, site site, arrival *api.Arrival) {
	scan, dueMs, sentMs := &arrival.Scan, arrival.ReceivedMs, nowMs()
	trying, cancel := context.WithDeadline(ctx, time.UnixMilli(r.giveUpAtMs(dueMs)))
	defer cancel()
	r.Witness.Sending(asLogged(scan))
	var followed *followedScan
	if r.measured(scan.TimeMs) {
		followed = r.late.follow(scan)
	}
	ack, err := site.Post(trying, scan)
	answeredMs := nowMs()
	switch {
	case err == nil:
		r.countAttempt(scan, ack.Counts.Retry)
		r.late.answered(followed, ack, answeredMs)
		r.Witness.Answered(asLogged(scan), ack)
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
	counts, delayMs := api.Counts{Retry: len(scan.Tracks)}, int64(math.MaxInt32)
	if err == nil {
		counts, delayMs = ack.Counts, answeredMs-dueMs
	}
	r.record(func(result *Result) {
		result.Sending.add(sentMs-dueMs, 1)
		result.countVerdicts(counts, dueMs-scan.TimeMs)
		if site.far {
			result.FarAcknowledgement.add(delayMs, 1)
			return
		}
		result.Acknowledgement.add(delayMs, 1)
		result.WorstAcknowledgementMs.note(r.sinceStart(dueMs), min(delayMs, longestDelayMs))
	})
}

// countVerdicts takes those of a scan that was due some time after it was made.
func (r *Result) countVerdicts(counts api.Counts, ageMs int64) {
	r.Verdicts.Add(counts)
	if ageMs > sector.LateAfterMs {
		r.DueLate += counts.Total()
	}
	if ageMs <= timelyMs {
		r.Timely, r.TimelyRefused = r.Timely+counts.Total(), r.TimelyRefused+counts.Late+counts.Retry
	}
}

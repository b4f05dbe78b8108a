// Package load drives a running cluster, through its public interface alone, with a simulated
// coast's sites and consoles, and measures what they get.
//
// Sites send on schedule whatever the answers, and every delay runs from when a thing was due. A load
// that waited for answers would ease off just when the cluster is slow, and hide the slowness.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

const (
	// leadMs is the time between being ready and the start, in which consoles connect.
	leadMs = 2000
	// settleMs after a second, whatever has not come of it is missed. Its final is due 3 s sooner.
	settleMs = 15_000
)

// Options describes a run, or one share of it.
type Options struct {
	Cluster  *client.Cluster
	Scenario scenario.Scenario
	// Simulation chooses the seed and the share. A StartMs of 0 means as soon as possible.
	Simulation simulate.Options
	WarmUpS    int  // at the start, not measured
	Consoles   Mix  // over all shares
	NoSites    bool // other processes run them
	JSONSites  bool
	// SiteCommand, if set, starts a process that calls [ServeSite]. Each site then has one, behind a late and lossy wire.
	SiteCommand []string
	// Administer, if set, makes an act that the scenario needs before it starts, and returns once that has taken effect.
	Administer func(context.Context, api.Act) error
	// PlainTimeout, if set, makes each site a plain client that waits this long for every answer.
	PlainTimeout time.Duration
	FarSites     bool // a tenth of the plain sites are behind satellite links
	OwnAddresses bool // each plain site sends from a loopback address of its own
	JSONFinals   bool // finals are fetched as JSON
	JSONViews    bool // consoles read whole pictures in place of the compact stream
	NoCosts      bool // processor time and memory are not measured, as they mean nothing in a simulation
	Score        bool
	Witness      Witness // optional
	// Progress, if set, is called each second with the seconds run and a line about them.
	Progress func(seconds int, line string)
}

// run is one share in progress.
type run struct {
	Options
	simulator *simulate.Simulator
	regions   []client.Region
	sites     map[string]site
	judge     *judge
	late      lateScans
	stop      context.CancelCauseFunc
	tasks     sync.WaitGroup
	// The first and last seconds that are measured.
	fromMs, untilMs int64

	mutex    sync.Mutex // guards the result and the consoles' progress
	result   Result
	consoles []*console
}

// Run drives the cluster until the scenario or the context ends, and returns what it measured until then.
func Run(ctx context.Context, options Options) (*Result, error) {
	r := &run{Options: options}
	r.late.bySecond = map[int64][]*followedScan{}
	if r.Witness == nil {
		r.Witness = NoWitness{}
	}
	defer r.closeSites()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	running, stop := context.WithCancelCause(ctx)
	r.stop = stop
	stop(r.drive(running))
	r.tasks.Wait()
	if err := context.Cause(running); ctx.Err() == nil && !errors.Is(err, context.Canceled) {
		return nil, err
	}
	r.conclude(ctx.Err() != nil)
	return &r.result, nil
}

func (r *run) prepare(ctx context.Context) (err error) {
	if r.WarmUpS < 0 || !r.Simulation.Endless && r.WarmUpS >= r.Scenario.DurationS {
		return fmt.Errorf("a warm-up of %d s does not fit in a run of %d s", r.WarmUpS, r.Scenario.DurationS)
	}
	if r.Simulation.Shares > 1 && (r.Score || r.Simulation.StartMs == 0) {
		return errors.New("shares of a run need a common start time, and cannot be scored, since none sees every report")
	}
	if r.regions, err = r.listRegions(ctx); err != nil {
		return fmt.Errorf("asking the cluster for its regions: %w", err)
	}
	if r.simulator, err = simulate.New(r.Scenario, r.Simulation); err != nil {
		return err
	}
	if err := r.administer(ctx); err != nil {
		return err
	}
	if err := r.connectSites(); err != nil {
		return err
	}
	if r.Simulation.StartMs == 0 {
		r.simulator.StartAt(nowMs() + leadMs + 999)
	}
	startMs := r.simulator.StartMs
	if behindMs := nowMs() - startMs; behindMs > 0 {
		return fmt.Errorf("the start was %d ms ago by the time that the simulator was ready: give a later one", behindMs)
	}
	r.fromMs, r.untilMs = startMs+int64(r.WarmUpS+1)*1000, startMs+int64(r.Scenario.DurationS)*1000
	if r.Simulation.Endless {
		r.untilMs = math.MaxInt64 / 2
	}
	r.result = Result{
		Scenario: r.Scenario.Name, Seed: r.Simulation.Seed, StartMs: startMs,
		Shares: []int{r.simulator.Share}, OfShares: r.simulator.Shares,
	}
	return nil
}

func (r *run) administer(ctx context.Context) error {
	if r.Administer == nil || r.NoSites || r.simulator.Share != 0 {
		return nil
	}
	for _, act := range r.simulator.Preparation() {
		if err := r.Administer(ctx, act); err != nil {
			return fmt.Errorf("preparing the cluster for site %s: %w", act.SiteID, err)
		}
	}
	return nil
}

func (r *run) listRegions(ctx context.Context) ([]client.Region, error) {
	c, err := client.New(r.Cluster.Config(r.Cluster.ConsoleToken))
	if err != nil {
		return nil, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return c.Regions(ctx)
}

// drive returns when the last second has settled, or the context ends.
func (r *run) drive(ctx context.Context) error {
	r.Witness.Begin(r.simulator.Coast(), r.simulator.Truth())
	first, _ := r.simulator.Next() // a scenario lasts at least a second
	if err := errors.Join(r.startJudge(ctx), r.startConsoles(ctx, first.Truth.Vessels), r.startFinals(ctx)); err != nil {
		return err
	}
	transport, err := r.Cluster.Config("").Transport()
	if err != nil {
		return err
	}
	if !r.NoCosts {
		r.tasks.Go(func() { r.measureCosts(ctx, &http.Client{Transport: transport}) })
	}
	r.tasks.Go(func() { r.settleLateScans(ctx) })
	r.tasks.Go(func() { r.reportProgress(ctx) })
	if !r.NoSites {
		r.sendAll(ctx, first)
	}
	if r.readsFinals() || len(r.consoles) > 0 {
		sleep.Until(ctx, r.untilMs+settleMs)
	}
	return nil
}

// conclude counts what never came. If the run was cut short, that is only what is overdue.
func (r *run) conclude(cutShort bool) {
	lastMs := r.untilMs // though a share whose sites fell silent ends sooner
	if cutShort {
		lastMs = min(lastMs, nowMs()/1000*1000)
	}
	r.result.Seconds = r.secondsThrough(lastMs)
	for _, c := range r.consoles {
		c.giveUpThrough(min(r.untilMs, nowMs()-pictureWithinMs))
	}
	if scored := r.judge.finish(); nowMs() >= r.untilMs+settleMs {
		r.result.Score = scored // otherwise the last finals would count as missed
	}
}

// settleLateScans is a second ahead of the run's end, and still after every final is due.
func (r *run) settleLateScans(ctx context.Context) {
	for timeMs := r.fromMs; timeMs <= r.untilMs && sleep.Until(ctx, timeMs+settleMs-1000); timeMs += 1000 {
		delays := r.late.settle(timeMs)
		r.record(func(result *Result) { result.LateScan.merge(delays) })
	}
}

// sinceStart is the second of the run in which a time falls.
func (r *run) sinceStart(timeMs int64) int64 { return (timeMs - r.result.StartMs) / 1000 }

func (r *run) secondsThrough(timeMs int64) int { return int(max(0, timeMs-r.fromMs+1000) / 1000) }

// measured reports whether a time falls in one of the measured seconds, each of which ends at its own time.
func (r *run) measured(timeMs int64) bool { return timeMs > r.fromMs-1000 && timeMs <= r.untilMs }

func (r *run) record(change func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.result)
}

// connectReader returns a client with the consoles' token. It tells failed, which may be nil, of each attempt that fails.
func (r *run) connectReader(first int, failed func()) (*client.Client, error) {
	config := r.config(r.Cluster.ConsoleToken, first, new(int))
	config.JSON = r.JSONFinals
	if note := config.OnFailure; failed != nil {
		config.OnFailure = func(err error) { note(err); failed() }
	}
	return client.New(config)
}

// config is for a client whose failed attempts during the measured seconds are added to a count of the result.
func (r *run) config(token string, first int, failures *int) client.Config {
	config := r.Cluster.Config(token)
	config.First = first
	config.OnFailure = func(err error) {
		if r.measured(nowMs()) {
			r.record(func(result *Result) {
				*failures++
				result.FirstFailure = cmp.Or(result.FirstFailure, err.Error())
			})
		}
	}
	return config
}

func (r *run) reportProgress(ctx context.Context) {
	for second := 1; r.Progress != nil && sleep.Until(ctx, r.result.StartMs+int64(second)*1000); second++ {
		line := "warming up"
		r.record(func(result *Result) {
			if result.Acknowledgement.Count() > 0 {
				line = fmt.Sprintf("%d reports accepted, acknowledgement p99 %s", result.Verdicts.Accepted, result.Acknowledgement.quantileText(0.99))
			}
			if result.Picture.Count() > 0 {
				line += ", picture p99 " + result.Picture.quantileText(0.99)
			}
		})
		r.Progress(second, line)
	}
}

func nowMs() int64 { return time.Now().UnixMilli() }

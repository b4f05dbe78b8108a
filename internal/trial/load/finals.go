package load

import (
	"context"
	"time"

	"coastpic/client"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

const askAgainMs, listAgainMs = 25, 10_000

// readsFinals reports whether this share measures any region's finals. They are dealt out like the consoles.
func (r *run) readsFinals() bool {
	return r.simulator.Share < len(r.regions) && (r.Consoles.total() > 0 || r.Score)
}

func (r *run) startFinals(ctx context.Context) error {
	if !r.readsFinals() {
		return nil
	}
	r.tasks.Go(func() { r.followSplits(ctx) })
	return r.followFinals(ctx, r.regions, 0)
}

// followSplits takes up the finals of the regions that are made during the run.
func (r *run) followSplits(ctx context.Context) {
	for known := len(r.regions); sleep.Until(ctx, nowMs()+listAgainMs); {
		if regions, err := r.listRegions(ctx); err == nil && len(regions) > known && regions[len(regions)-1].FromMs != 0 {
			if err := r.followFinals(ctx, regions, known); err != nil {
				r.stop(err)
			}
			known = len(regions)
		}
	}
}

// followFinals starts on this share's regions, from a place in their list on.
func (r *run) followFinals(ctx context.Context, regions []client.Region, first int) error {
	for i := first; i < len(regions); i++ {
		if i%r.simulator.Shares != r.simulator.Share {
			continue
		}
		connection, err := r.connectConsole(i)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, connection.Close)
		r.tasks.Go(func() { r.fetchFinals(ctx, connection, regions[i]) })
	}
	return nil
}

// fetchFinals asks for each of a region's finals from the moment that it is cut. Watching for them
// would make the cluster compute every revision in between, which is a load of its own.
func (r *run) fetchFinals(ctx context.Context, connection *client.Client, tile client.Region) {
	for timeMs := max(r.fromMs, tile.FromMs); timeMs <= r.untilMs && sleep.Until(ctx, region.CutMs(timeMs, region.FinalRevision)); timeMs += 1000 {
		r.tasks.Go(func() { r.fetchFinal(ctx, connection, tile.ID, timeMs) })
	}
}

func (r *run) fetchFinal(ctx context.Context, connection *client.Client, id string, timeMs int64) {
	trying, cancel := context.WithDeadline(ctx, time.UnixMilli(timeMs+settleMs))
	defer cancel()
	for sleep.Until(trying, nowMs()+askAgainMs) {
		if final, err := connection.Picture(trying, id, timeMs, region.FinalRevision); err == nil {
			r.record(func(result *Result) { result.Final.add(nowMs()-timeMs, 1) })
			r.judge.picture(final)
			return
		}
	}
	if nowMs() >= timeMs+settleMs {
		r.record(func(result *Result) { result.Final.Missed++ })
	}
}

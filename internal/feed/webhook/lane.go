package webhook

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/sleep"
)

const (
	// A call may take 1.2 s to raise its alert, and is to be at the pager in 2.
	pollDistressEvery = 200 * time.Millisecond
	deliverEvery      = 50 * time.Millisecond
	// An alert may be listed this long after it was raised, as after an outage. It also allows for a wrong clock.
	overlapMs = 5 * 60_000
	// Only an alert that is raised, acknowledged and ended between two polls needs a search.
	searchEveryMs = 10_000
)

// lane follows the alerts of one kind. So a call for help never waits for thousands of collisions to be listed, recorded or posted.
type lane struct {
	kind   api.AlertKind
	state  *state
	post   func(context.Context, event) error
	logger *slog.Logger
}

// run returns when its context ends. Neither the cluster nor the pager waits for the other.
func (l *lane) run(ctx context.Context, cluster Cluster) {
	var running sync.WaitGroup
	repeat := func(every time.Duration, failure string, work func() error) {
		running.Go(func() {
			for more := true; more; more = sleep.For(ctx, every) {
				if err := work(); err != nil && ctx.Err() == nil {
					l.logger.Warn(failure, "error", err)
				}
			}
		})
	}
	pollEvery := time.Second
	if l.kind == api.AlertDistress {
		pollEvery = pollDistressEvery
	}
	repeat(pollEvery, "the alerts cannot be listed", func() error { return l.poll(ctx, cluster) })
	repeat(time.Second, "past alerts cannot be listed", func() error { return l.search(ctx, cluster) })
	repeat(time.Second, "deliveries cannot be recorded, so a restart will repeat them", l.state.save)
	repeat(deliverEvery, "the webhook has not taken an event, which will be sent again", func() error { return l.deliver(ctx) })
	running.Wait()
	_ = l.state.save() // at worst, the last second's events come twice
}

func (l *lane) poll(ctx context.Context, cluster Cluster) error {
	list, err := cluster.OutstandingAlerts(ctx, l.kind)
	if err != nil {
		return err
	}
	l.state.hear(list.Alerts, true)
	l.state.noteOutstanding(list.Alerts)
	return nil
}

// search finds what has become of the alerts that are not outstanding. It may read history, so a new alert does not wait for it.
func (l *lane) search(ctx context.Context, cluster Cluster) error {
	nowMs := time.Now().UnixMilli()
	fromMs, departed := l.state.toSearch()
	if len(departed) == 0 && nowMs-fromMs < overlapMs+searchEveryMs {
		return nil
	}
	list, err := cluster.AlertsRaised(ctx, l.kind, fromMs, max(fromMs, nowMs)+overlapMs)
	if err != nil {
		return err
	}
	l.state.hear(list.Alerts, false)
	if len(list.MissingSectors) == 0 {
		l.state.noteSearch(nowMs, departed, list.Alerts)
	}
	return nil
}

// deliver posts what is due, and returns the last failure. It soon stops, so that a new emergency waits for no long list.
func (l *lane) deliver(ctx context.Context) (failure error) {
	const longest = 500 * time.Millisecond
	began := time.Now()
	for _, e := range l.state.pending() {
		if time.Since(began) > longest || ctx.Err() != nil {
			break
		}
		if time.Now().Before(e.dueAt) {
			continue
		}
		err := l.post(ctx, e)
		l.state.noteAttempt(e, err == nil)
		if err != nil {
			failure = err
		}
	}
	return failure
}

package webhook

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sleep"
)

const (
	// A call may take 1.2 s to raise its alert, and is to be at the pager in 2.
	pollDistressEvery = 200 * time.Millisecond
	// An alert may be listed this long after it was raised, as after an outage. It also allows for a wrong clock.
	overlapMs = 5 * 60_000
	// Only an alert that is raised, acknowledged and ended between two polls needs a search.
	searchEveryMs = 10_000
	warnEvery     = 10 * time.Second
)

// lane follows the alerts of one kind. So a call for help never waits for thousands of collisions to be listed, recorded or posted.
type lane struct {
	kind    api.AlertKind
	state   *state
	courier *courier
	logger  *slog.Logger

	mu       sync.Mutex
	missing  []string      // the sectors that the node in use lacks
	far      client.Alerts // what other nodes have said of those
	warnedAt time.Time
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
	repeat(pollEvery, "some sectors' alerts are not reaching the webhook", func() error { return l.pollFar(ctx, cluster) })
	repeat(time.Second, "past alerts cannot be listed", func() error { return l.search(ctx, cluster) })
	repeat(time.Second, "deliveries cannot be recorded, so a restart will repeat them", l.state.save)
	repeat(deliverEvery, "the webhook has not taken an event, which will be sent again", func() error { return l.courier.deliver(ctx) })
	running.Wait()
	l.courier.posting.Wait()
	_ = l.state.save() // at worst, the last second's events come twice
}

func (l *lane) poll(ctx context.Context, cluster Cluster) error {
	list, err := cluster.OutstandingAlerts(ctx, l.kind)
	if err != nil {
		return err
	}
	l.mu.Lock()
	if l.missing = list.MissingSectors; len(l.missing) == 0 {
		l.far = client.Alerts{}
	}
	far := l.far.Alerts
	l.mu.Unlock()
	l.state.hear(list.Alerts, true)
	if l.state.noteOutstanding(slices.Concat(list.Alerts, far)); len(list.MissingSectors) == 0 {
		l.state.noteUndoings(list.Alerts)
	}
	return nil
}

// pollFar lists the sectors that the node in use lacks. It may wait for dead nodes, so the other sectors' alerts do not wait for it.
func (l *lane) pollFar(ctx context.Context, cluster Cluster) error {
	l.mu.Lock()
	missing := l.missing
	l.mu.Unlock()
	if len(missing) == 0 {
		return nil
	}
	far := cluster.OutstandingAlertsOf(ctx, l.kind, missing)
	l.state.hear(far.Alerts, true)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.far = far; len(far.MissingSectors) == 0 || time.Since(l.warnedAt) < warnEvery {
		return nil
	}
	l.warnedAt = time.Now()
	return fmt.Errorf("no node that was asked can reach %s", strings.Join(far.MissingSectors, ", "))
}

func (l *lane) unlistedCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(len(l.missing), len(l.far.MissingSectors))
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

package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

// A write is confirmed only once enough of the directory's replicas show it to save a record: most, and in two centres some in each. So a node
// that has asked as many, and has read as far as any of those, lacks nothing that was confirmed before it asked, even after a takeover.
// That takes no record, and no trust in a clock.
//
// A revocation is confirmed only once most replicas of every sector have saved it too. So while the directory is silent, a
// node that has asked enough replicas of any one sector lacks no revocation.

const (
	// settlesWithin is long enough to find the other nodes again, if they are there.
	settlesWithin = 2 * time.Second
	// A node whose tick is this late was paused, and knows nothing of the meantime.
	pausedAfter = 3 * time.Second
	// A starting node waits so long for the directory.
	startsWithin = 5 * time.Second
)

// Ready fails until the node knows every revocation that was confirmed before it started.
func (m *Mirror) Ready() error {
	if !m.ready.Load() {
		return ErrUnsure
	}
	return nil
}

// Advancing fails while the node hears of records that it cannot take.
func (m *Mirror) Advancing() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stuck() {
		return errors.New("it hears too few of the directory's replicas to follow that: check its links to the other nodes")
	}
	return nil
}

// Sync returns once Logged has every write that was confirmed before the call.
func (m *Mirror) Sync(ctx context.Context) error { return m.askUntil(ctx, replicas, m.syncTest()) }

func (m *Mirror) syncTest() func(first int) bool {
	var end position
	return func(first int) bool {
		if end.Lineage != m.Lineage {
			furthest := position{Lineage: m.Lineage}
			if m.log.State(log.Directory).IsSavedOn(func(node string) bool {
				r := m.reports[node]
				if r == nil || r.Number < first || r.Span.Lineage != m.Lineage {
					return false
				}
				furthest.Sequence = max(furthest.Sequence, r.Span.Sequence)
				return true
			}) {
				end = furthest
			}
		}
		synced := end.Lineage != "" && m.applied.reaches(end)
		m.whole = m.whole || synced // an empty log has no record that could say so
		return synced
	}
}

// SyncRevocations is Sync for revocations alone. It does without the directory if that is silent.
func (m *Mirror) SyncRevocations(ctx context.Context) error {
	synced := m.syncTest()
	return m.askUntil(ctx, replicas, func(first int) bool {
		if m.silent() {
			m.audience = everyNode
		}
		return synced(first) || m.silent() && m.heardSector(first)
	})
}

// heardSector counts only replicas that have caught up with their sector's log, since the others' disks may be old.
func (m *Mirror) heardSector(first int) bool {
	return slices.ContainsFunc(m.Sectors(), func(s log.State) bool {
		return s.IsSavedOn(func(node string) bool {
			_, current := s.Lag[node]
			return current && m.compared[node] >= first
		})
	})
}

// startWithout makes a node ready though the directory is down.
func (m *Mirror) startWithout(ctx context.Context) {
	if sleep.For(ctx, startsWithin) && !m.ready.Load() && m.SyncRevocations(ctx) == nil {
		m.becomeReady(ctx)
	}
}

// becomeReady first waits for every node to log what it knows, if an admit may have given up tokens or revocations that only those still have.
func (m *Mirror) becomeReady(ctx context.Context) {
	if m.change(func() { m.informed = true }); m.log.Admits(log.Directory) > 0 && !m.ready.Load() {
		m.awaitAllLogged(ctx, settlesWithin)
	}
	for !m.log.HasTime() { // by which tokens expire, and scans are judged
		if !sleep.For(ctx, questionsApart) {
			return
		}
	}
	m.change(func() { m.ready.Store(true) })
}

// AfterPause waits for revocations if the process has just been paused, for a moment at most. Otherwise it returns at once.
func (m *Mirror) AfterPause(ctx context.Context) {
	if until := m.pauses.doubtedUntil(); time.Now().Before(until) {
		ctx, cancel := context.WithDeadline(ctx, until)
		defer cancel()
		if m.SyncRevocations(ctx) == nil {
			m.pauses.settle()
		}
	}
}

// pauses notices when the process has not run for a while.
type pauses struct {
	mu           sync.Mutex
	ranAt, until time.Time
}

func (p *pauses) note() { p.doubtedUntil() }

func (p *pauses) doubtedUntil() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.ranAt.IsZero() && now.Sub(p.ranAt) > pausedAfter {
		p.until = now.Add(settlesWithin)
	}
	p.ranAt = now
	return p.until
}

func (p *pauses) settle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.until = time.Time{}
}

// Spread gives every node in reach a moment to save all that this one has read. It returns the sectors that could still go on
// with none that has.
func (m *Mirror) Spread(ctx context.Context) (untold []string) { return m.spread(ctx, m.Sectors) }

// AwaitNodes is Spread, but does not wait for a sector that is out of reach.
func (m *Mirror) AwaitNodes(ctx context.Context) { m.spread(ctx, func() []log.State { return nil }) }

func (m *Mirror) spread(ctx context.Context, sectors func() []log.State) (untold []string) {
	ctx, cancel := context.WithTimeout(ctx, settlesWithin)
	defer cancel()
	var read position
	_ = m.askUntil(ctx, everyNode, func(int) bool { // the answer says who has not heard
		read = cmp.Or(read, m.position)
		lacks := func(node string) bool { return m.reports[node] == nil || !m.reports[node].Saved.reaches(read) }
		untold = couldGoOn(sectors(), lacks)
		return len(untold) == 0 && !slices.ContainsFunc(m.nodes(reachable), lacks)
	})
	return untold
}

// couldGoOn returns the logs that could go on with only the nodes that pass a test.
func couldGoOn(all []log.State, with func(node string) bool) (logs []string) {
	enough := func(voters []string) bool {
		return 2*count(voters, with) >= max(len(voters), 1) // of an even number, as during a move, half may be enough
	}
	for _, s := range all {
		if slices.ContainsFunc(s.Voters, enough) {
			logs = append(logs, s.ID)
		}
	}
	return logs
}

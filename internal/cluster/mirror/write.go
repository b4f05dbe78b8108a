package mirror

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/directory"
	"coastpic/internal/sleep"
)

// Write logs a record, and returns Logged once that has it. From then on every node's Sync finds it.
// After an error, the record may or may not be in the log.
func (m *Mirror) Write(ctx context.Context, record directory.Record) (directory.State, error) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	var after directory.State
	written, err := m.append(ctx, record)
	if err != nil {
		return after, err
	}
	err = m.askUntil(ctx, replicas, func(int) bool {
		shows := func(node string) bool { return m.reports[node] != nil && m.reports[node].Span.reaches(written) }
		after = m.machine.State
		return m.applied.reaches(written) && m.whole && m.log.State(log.Directory).IsSavedOn(shows)
	})
	if err == nil {
		_ = m.save() // for a backup that is taken at once. If it fails, keepSaved says so
	}
	return after, err
}

func (m *Mirror) append(ctx context.Context, record directory.Record) (written position, err error) {
	text, err := json.Marshal(record)
	if err == nil {
		written.Lineage, _ = m.log.Lineage(log.Directory)
		written.Sequence, err = m.log.Append(ctx, log.Directory, text)
	}
	return written, err
}

// Offer adds to what the node knows, and has it logged when it can be.
func (m *Mirror) Offer(s directory.State) { m.change(func() { m.offer(s) }) }

func (m *Mirror) offer(s directory.State) {
	if s.Empty() {
		return
	}
	if s = s.Beyond(m.known()); !s.Empty() {
		m.Learn(s.Facts)
		m.unlogged = m.unlogged.Plus(s)
		m.edition++
	}
}

// keepLogged logs what the node knows and the log lacks. The node is ready once it has first done so.
func (m *Mirror) keepLogged(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, questionsApart) {
		if m.await(ctx, func() bool { return !m.unlogged.Empty() || !m.ready.Load() }) == nil && m.Sync(ctx) == nil && m.logLacking(ctx) == nil {
			m.becomeReady(ctx)
		}
	}
}

func (m *Mirror) logLacking(ctx context.Context) error {
	if len(m.forgetLogged().Facts) > manyFacts {
		m.letLeaderGoFirst(ctx)
	}
	lacking := m.forgetLogged()
	if lacking.Empty() {
		return nil
	}
	if len(lacking.Entries) > 0 {
		m.Logger.Info("logging what this node has kept, and the directory lacks", "facts", len(lacking.Facts), "acts", len(lacking.Entries))
	}
	for _, record := range lacking.Recovery() {
		if _, err := m.Write(ctx, record); err != nil {
			return err
		}
	}
	m.forgetLogged()
	return nil
}

// manyFacts are most likely those that all the nodes were set up with.
const manyFacts = 32

// letLeaderGoFirst waits a while for the leader to log what it knows. Or each node would log the same, and each read all the copies.
func (m *Mirror) letLeaderGoFirst(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	_ = m.askUntil(ctx, replicas, func(int) bool { // a copy too many does no harm
		leader := m.log.State(log.Directory).Leader
		r := m.reports[leader]
		return leader == m.Node || r != nil && r.AllIn == m.Lineage && m.applied.reaches(r.Span.position)
	})
}

func (m *Mirror) forgetLogged() (unlogged directory.State) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unlogged = m.unlogged.Compact(m.log.NowMs(), 0).Beyond(m.machine.State)
	return m.unlogged
}

// trimAfter is how many records the log may grow by. A starting node reads them all.
const trimAfter = 2048

// keepTrimmed has the leader log a snapshot now and then, and drop the records before it.
func (m *Mirror) keepTrimmed(ctx context.Context) {
	var trimmedAt position
	for ok, began := true, time.Now(); ok; ok = sleep.For(ctx, tickEvery+20*time.Since(began)) { // a try that fails must not take much of a core
		if m.await(ctx, func() bool {
			held := m.ownSpan()
			if held.Lineage == trimmedAt.Lineage {
				held.First = max(held.First, trimmedAt.Sequence) // a large snapshot must not call for the next
			}
			return m.whole && held.Sequence > held.First+cmp.Or(m.TrimAfter, trimAfter) && m.log.State(log.Directory).Leader == m.Node
		}) == nil {
			began = time.Now()
			trimmedAt = cmp.Or(m.trim(ctx), trimmedAt)
		}
	}
}

// trim returns where its snapshot ends, or zero if it has failed, as it does if another record comes between.
func (m *Mirror) trim(ctx context.Context) (end position) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	copied := m.Copied(ctx)
	m.mu.Lock()
	state, end := m.machine.State, m.position
	m.mu.Unlock()
	first := end.Sequence + 1
	for _, record := range state.Compact(m.log.NowMs(), copied).Snapshot(end.Sequence) {
		end.Sequence++
		if written, err := m.append(ctx, record); err != nil || written != end {
			return position{}
		}
	}
	if m.log.Trim(ctx, log.Directory, first) != nil {
		return position{}
	}
	m.Logger.Info("trimmed the directory's log", "before", first)
	return end
}

package mirror

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

// An admit may give up records of the directory that some node has kept, and is about to log again. Until each has, to know the whole log
// is not to know every token.

// gathersWithin bounds the wait for a node that may be lost for good.
const gathersWithin = 15 * time.Second

// SyncAll is Sync, but also fails while the log may lack what was confirmed before an admit.
func (m *Mirror) SyncAll(ctx context.Context) error {
	m.mu.Lock()
	gathered := m.isGathered()
	m.mu.Unlock()
	if err := m.Sync(ctx); err != nil || gathered {
		return err
	}
	if err := m.await(ctx, m.isGathered); err != nil {
		return err
	}
	return m.Sync(ctx)
}

func (m *Mirror) isGathered() bool {
	lineage, admits := m.log.Lineage(log.Directory)
	return admits == 0 && lineage != "" || lineage == m.gathered
}

func (m *Mirror) keepGathering(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, questionsApart) {
		var lineage string
		if m.await(ctx, func() bool { lineage = m.Lineage; return m.whole && !m.isGathered() }) == nil {
			m.awaitAllLogged(ctx, gathersWithin)
			m.change(func() { m.gathered = lineage })
		}
	}
}

// awaitAllLogged waits for every node to say that the log has all that it knows. One that has not been heard yet may be just starting.
func (m *Mirror) awaitAllLogged(ctx context.Context, within time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_ = m.askUntil(ctx, everyNode, func(first int) bool { // one that does not answer logs its own when it can
		return !slices.ContainsFunc(m.nodes(anyNode), func(node string) bool {
			r := m.reports[node]
			return r == nil || r.Number < first || r.AllIn != m.Lineage
		})
	})
}

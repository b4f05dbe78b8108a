package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
)

// CopiedTo returns nil if each of some nodes has as many of the sector's kept stretches as any node
// has. A sector must not leave one replica before the others can do without it.
func (a *Archive) CopiedTo(ctx context.Context, nodes []string) error {
	nowMs := a.config.Log.NowMs()
	// What is newer is still in the log.
	question := request{Ask: askCount, FromMs: nowMs - a.config.Retention.Milliseconds(), Ms: nowMs - logKeepsMs - stretchMs}
	everyone := slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes, a.config.Peers(), []string{a.config.Node}))))
	counts, most := map[string]int{}, 0
	for node, answer := range a.askAll(ctx, everyone, question, workTimeout) {
		var count int
		if json.Unmarshal(answer, &count) == nil {
			counts[node], most = count, max(most, count)
		}
	}
	for _, node := range nodes {
		if count, answered := counts[node]; !answered || count < most {
			return fmt.Errorf("%s has shown %d of the %d stretches of %s's history", node, count, most, a.id)
		}
	}
	return nil
}

func (a *Archive) count(fromMs, toMs int64) (count int) {
	for startMs := range a.shelf.From(fromMs) {
		if startMs > toMs {
			break
		}
		count++
	}
	return count
}

package node

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/log"
	"coastpic/internal/migrate"
	"coastpic/internal/sector"
)

// traces returns what there is of the layout of a cluster which has logged no shape, as one of an earlier version has
// not. There are none if the cluster is new, or has only just crossed from the first version. It returns an error while
// this node cannot tell.
func (n *node) traces(ctx context.Context) (migrate.Traces, error) {
	t := n.earlier().TracesInHandovers()
	if t.Layout == "" {
		past := n.shape.inHistory()
		t.First, t.Added = past.First, past.Added
	}
	t.Layout = cmp.Or(sector.LayoutOf(n.replicas.InForce(0)), t.Layout, sector.LayoutOf(folder.NewestRules(n.config.HistoryDir())))
	if t.Layout != "" {
		return t, nil
	}
	first, last, err := n.log.Span(firstSector)
	crossed := folder.CrossedEnds(n.config.HistoryDir())
	if err != nil || first != crossed[firstSector]+1 {
		return t, errNoShape
	}
	if last < first {
		if len(crossed) > 0 && len(crossed) != len(n.founding.Sectors) {
			return t, fmt.Errorf("its history was crossed into %d sectors: start it with the coast file that cross was given", len(crossed))
		}
		return t, nil
	}
	// The cluster was stopped in its first moments, so the log still begins with its founding.
	_ = n.log.Follow(ctx, firstSector, first, func(entry log.Entry) error {
		if sector.HoldsRules(entry.Data) {
			record, _ := sector.DecodeRecord(entry.Data)
			t.Layout, t.First = sector.LayoutOf(record.Rules), record.Sites
		}
		if t.Layout != "" || entry.Sequence == last {
			return io.EOF
		}
		return nil
	})
	return t, nil
}

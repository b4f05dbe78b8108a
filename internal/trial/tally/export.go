package tally

import (
	"context"
	"fmt"
	"io"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sector"
)

// stretchMs of one region is what a share reads at a time. A node reads whole stretches of its history for each, so these are cut alike.
const stretchMs = sector.StretchMs

// Exported sums up the accepted reports that a cluster holds between two times. Each of several shares takes its own stretches.
func Exported(ctx context.Context, cluster *client.Client, fromMs, toMs int64, share, shares int) (Tally, error) {
	regions, err := cluster.Regions(ctx)
	if err != nil {
		return nil, err
	}
	t, stretch := Tally{}, 0
	for beginMs := fromMs - fromMs%stretchMs; beginMs <= toMs; beginMs += stretchMs {
		for _, region := range regions {
			if stretch++; stretch%shares != share {
				continue
			}
			var part Tally
			err := cluster.Export(ctx, region.ID, max(fromMs, beginMs), min(toMs, beginMs+stretchMs-1), func(body io.Reader) error {
				part = Tally{} // a node that fails halfway leaves nothing behind
				return ReadRuns(body, part.addAccepted)
			})
			if err != nil {
				return nil, fmt.Errorf("the reports of %s from %d: %w", region.ID, beginMs, err)
			}
			for second, sum := range part {
				t.add(second, sum)
			}
		}
	}
	return t, nil
}

func (t Tally) addAccepted(run Run, reports []api.Report) {
	if run.Verdict != api.Accepted {
		return
	}
	sum := Sum{Saved: len(reports)}
	for i := range reports {
		sum.Checksum += checksum(run.TimeMs, &reports[i])
	}
	t.add(Second{run.Site, run.TimeMs / 1000}, sum)
}

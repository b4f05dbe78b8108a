package tally

import (
	"context"
	"fmt"

	"coastpic/api"
	"coastpic/client"
)

// stretchMs of a busy region's reports fit in a small machine's memory.
const stretchMs = 5000

// Exported sums up the accepted reports that a cluster holds between two times. Each of several shares takes its own stretches.
func Exported(ctx context.Context, cluster *client.Client, fromMs, toMs int64, share, shares int) (Tally, error) {
	regions, err := cluster.Regions(ctx)
	if err != nil {
		return nil, err
	}
	t, stretch := Tally{}, 0
	for ; fromMs <= toMs; fromMs += stretchMs {
		for _, region := range regions {
			if stretch++; stretch%shares != share {
				continue
			}
			reports, err := cluster.Reports(ctx, region.ID, fromMs, min(toMs, fromMs+stretchMs-1))
			if err != nil {
				return nil, fmt.Errorf("the reports of %s from %d: %w", region.ID, fromMs, err)
			}
			for i := range reports {
				if r := &reports[i]; r.Verdict == api.Accepted {
					t.add(Second{r.Site, r.TimeMs / 1000}, Sum{Saved: 1, Checksum: checksum(r.TimeMs, &r.Report)})
				}
			}
		}
	}
	return t, nil
}

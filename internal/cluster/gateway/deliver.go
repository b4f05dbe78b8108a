package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coastpic/api"
)

// reportsPerRecord keeps a record well under the log's limit, and one huge scan from holding a log up.
const reportsPerRecord = 2048

const departEveryMs = 25

// deliver logs a scan in its site's home sector, and adds every report's verdict to ack.
func (g *Gateway) deliver(home int, scan *api.Scan, limit time.Duration, ack *api.Acknowledgement) {
	logging, stopLogging := context.WithTimeout(g.logs.Reach(), limit)
	defer stopLogging()
	g.awaitDeparture()
	if len(scan.Tracks) == 0 {
		// It says that the site still watches its waters. It has no verdicts, and the next will say the same.
		_, _ = g.logs.Judge(logging, home, &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs})
	}
	// In turn, so that of two reports with one label it is the first that stands.
	for reports := range slices.Chunk(scan.Tracks, reportsPerRecord) {
		judgements, err := g.logs.Judge(logging, home, &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: reports})
		if err != nil {
			retryAll(labelsOf(reports), fmt.Errorf("send it again, to another node if you can: %w", err), ack)
			continue
		}
		for i, judgement := range judgements {
			ack.Add(reports[i].Label, judgement.Verdict(), judgement.Reason())
		}
	}
}

// awaitDeparture holds a scan on a busy node until a moment that all nodes agree on. Scans that leave together share
// packets, syncs and the waking of threads, which saves a tenth of a node's work: see journal/speed-lean.md.
func (g *Gateway) awaitDeparture() {
	if g.usage.Busy() {
		time.Sleep(time.Duration(departEveryMs-g.logs.NowMs()%departEveryMs) * time.Millisecond)
	}
}

func labelsOf(reports []api.Report) []string {
	labels := make([]string, len(reports))
	for i := range reports {
		labels[i] = reports[i].Label
	}
	return labels
}

func retryAll(labels []string, why error, ack *api.Acknowledgement) {
	ack.Refused = slices.Grow(ack.Refused, len(labels))
	reason := why.Error()
	for _, label := range labels {
		ack.Add(label, api.Retry, reason)
	}
}

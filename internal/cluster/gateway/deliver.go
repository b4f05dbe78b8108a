package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// reportsPerRecord keeps a record well under the log's limit, and one huge scan from holding a log up.
const reportsPerRecord = 2048

const departEveryMs = 25

// outcome is what became of one record's reports.
type outcome struct {
	reports  []api.Report
	verdicts []api.Verdict
	failure  error // why those that read retry do
}

// deliver logs a scan's parts, all regions at once, and adds every report's verdict to ack.
// It goes on if the site hangs up, which must not leave reports logged at home but not copied to the neighbours.
func (g *Gateway) deliver(parts []region.Part, limit time.Duration, ack *api.Acknowledgement) {
	logging, stopLogging := context.WithTimeout(g.logs.Reach(), limit)
	defer stopLogging()
	g.awaitDeparture()
	parts, err := g.logs.Claim(logging, parts)
	if err != nil {
		for _, part := range parts {
			unknown(part, err).addTo(ack)
		}
		return
	}
	outcomes := make([][]outcome, len(parts))
	var tasks sync.WaitGroup
	for i, part := range parts {
		tasks.Go(func() {
			// In turn, so that of two reports with one label it is the first that stands.
			for reports := range slices.Chunk(part.Record.Scan.Tracks, reportsPerRecord) {
				scan, piece := *part.Record.Scan, part
				scan.Tracks, piece.Record.Scan = reports, &scan
				outcomes[i] = append(outcomes[i], g.deliverRecord(logging, piece))
			}
		})
	}
	tasks.Wait()
	for _, o := range slices.Concat(outcomes...) {
		o.addTo(ack)
	}
}

// awaitDeparture holds a scan on a busy node until a moment that all nodes agree on. Scans that leave together share
// packets, syncs and the waking of threads, which saves a tenth of a node's work: see journal/speed-lean.md.
func (g *Gateway) awaitDeparture() {
	if g.usage.Busy() {
		time.Sleep(time.Duration(departEveryMs-g.logs.NowMs()%departEveryMs) * time.Millisecond)
	}
}

func (g *Gateway) deliverRecord(logging context.Context, home region.Part) outcome {
	verdicts, err := g.judge(logging, home)
	if err != nil {
		return unknown(home, inRegion(home, err))
	}
	return g.copyToNeighbours(logging, home, verdicts)
}

// copyToNeighbours logs the reports that count in the neighbours that hear them. A report whose copy
// may be missing reads retry: sent again, it is a duplicate, and is copied again.
func (g *Gateway) copyToNeighbours(ctx context.Context, home region.Part, verdicts []api.Verdict) outcome {
	o := outcome{reports: home.Record.Scan.Tracks, verdicts: verdicts}
	copies := region.Copies(g.logs.Layout(), home, verdicts)
	failures := make([]error, len(copies))
	var tasks sync.WaitGroup
	for i, part := range copies {
		tasks.Go(func() { _, failures[i] = g.logs.Append(ctx, part) })
	}
	tasks.Wait()
	for i, err := range failures {
		if err != nil {
			o.retry(copies[i].Record.Scan.Tracks, inRegion(copies[i], err))
		}
	}
	return o
}

func (g *Gateway) judge(ctx context.Context, home region.Part) ([]api.Verdict, error) {
	sequence, err := g.logs.Append(ctx, home)
	if err != nil {
		return nil, err
	}
	verdicts, err := g.logs.Verdicts(ctx, home.Region, sequence)
	if reports := len(home.Record.Scan.Tracks); err == nil && len(verdicts) != reports {
		return nil, fmt.Errorf("%d verdicts came for %d reports", len(verdicts), reports)
	}
	return verdicts, err
}

func inRegion(part region.Part, err error) error {
	return fmt.Errorf("region %s: %w", coast.RegionID(part.Region), err)
}

func unknown(part region.Part, why error) outcome {
	reports := part.Record.Scan.Tracks
	return outcome{reports: reports, verdicts: slices.Repeat([]api.Verdict{api.Retry}, len(reports)), failure: why}
}

func retryAll(labels []string, why error, ack *api.Acknowledgement) {
	ack.Refused = slices.Grow(ack.Refused, len(labels))
	reason := why.Error()
	for _, label := range labels {
		ack.Add(label, api.Retry, reason)
	}
}

// retry withdraws the good news about some of the reports.
func (o *outcome) retry(reports []api.Report, why error) {
	labels := make(map[string]bool, len(reports))
	for i := range reports {
		labels[reports[i].Label] = true
	}
	for i := range o.reports {
		if o.verdicts[i].Saved() && labels[o.reports[i].Label] {
			o.verdicts[i] = api.Retry
		}
	}
	o.failure = why
}

func (o outcome) addTo(ack *api.Acknowledgement) {
	var whyRetry string
	if o.failure != nil {
		ack.Refused = slices.Grow(ack.Refused, len(o.reports))
		whyRetry = "send it again, to another node if you can: " + o.failure.Error()
	}
	for i, verdict := range o.verdicts {
		reason := whyRetry
		if verdict != api.Retry || o.failure == nil {
			reason = region.Reason(verdict)
		}
		ack.Add(o.reports[i].Label, verdict, reason)
	}
}

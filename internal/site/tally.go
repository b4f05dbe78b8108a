package site

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/site/spool"
)

// tally counts what happens. The same figures go to the log and to Prometheus.
type tally struct {
	frames, otherFrames, accepted, duplicate, late    atomic.Int64
	badFrames, unusedFixes, lateFixes, refusedReports trouble
	feedFailures, linkFailures, diskFailures          trouble
	drops, calls, refusedCalls, otherTexts, withheld  trouble
}

// trouble counts every case of something, and logs a few, so that a broken feed cannot fill the disk.
type trouble struct {
	atomic.Int64
	logger *slog.Logger
	budget *rate.Limiter
}

func newTally(logger *slog.Logger) *tally {
	const atOnce, thenEvery = 10, 10 * time.Second
	t := &tally{}
	for _, kind := range []*trouble{&t.badFrames, &t.unusedFixes, &t.lateFixes, &t.refusedReports, &t.feedFailures, &t.linkFailures, &t.diskFailures, &t.drops, &t.calls, &t.refusedCalls, &t.otherTexts, &t.withheld} {
		kind.logger, kind.budget = logger, rate.NewLimiter(rate.Every(thenEvery), atOnce)
	}
	return t
}

func (t *trouble) note(message string, details ...any) {
	if count := t.Add(1); t.budget.Allow() {
		t.logger.Warn(message, append(details, "so_far", count)...)
	}
}

func (t *tally) count(ack *api.Acknowledgement) {
	t.accepted.Add(int64(ack.Counts.Accepted))
	t.duplicate.Add(int64(ack.Counts.Duplicate))
	t.late.Add(int64(ack.Counts.Late))
	if ack.CallsRefused != "" {
		t.refusedCalls.note("calls for help raise no alert", "reason", ack.CallsRefused)
	}
	for _, r := range ack.Refused {
		if r.Verdict != api.Late {
			t.refusedReports.note("a report is refused", "label", r.Label, "verdict", r.Verdict, "reason", r.Reason)
		}
	}
}

type figure struct {
	name, help string
	value      func() int64
	gauge      bool
}

func (t *tally) figures(store *spool.Spool, omitted *fix.Omissions) []figure {
	return []figure{
		{name: "frames", help: "Sentences or data blocks read.", value: t.frames.Load},
		{name: "bad_frames", help: "Those that could not be understood.", value: t.badFrames.Load},
		{name: "other_frames", help: "Those that were sound, and gave no fix.", value: t.otherFrames.Load},
		{name: "calls", help: "Calls for help that were passed on.", value: t.calls.Load},
		{name: "refused_calls", help: "Scans whose calls for help the cluster refused.", value: t.refusedCalls.Load},
		{name: "other_texts", help: "Safety texts that were passed on as cautions.", value: t.otherTexts.Load},
		{name: "withheld_scans", help: "Scans of which an older cluster could not be sent all.", value: t.withheld.Load},
		{name: "omitted_aircraft", help: "Radars' tracks of aircraft.", value: omitted[fix.Aircraft].Load},
		{name: "omitted_no_vessel", help: "Tracks that a radar calls birds, or vehicles on land.", value: omitted[fix.NoVessel].Load},
		{name: "omitted_unreal", help: "Positions of simulated tracks, and of aids that are virtual or not asked for.", value: omitted[fix.Unreal].Load},
		{name: "omitted_no_position", help: "Messages of transponders that have no position.", value: omitted[fix.NoPosition].Load},
		{name: "omitted_unmeasured", help: "Positions that their sender only repeats, or has reckoned.", value: omitted[fix.Unmeasured].Load},
		{name: "omitted_superseded", help: "Copies, and fixes that are older or coarser than the one in use.", value: omitted[fix.Superseded].Load},
		{name: "omitted_plots", help: "Echoes that a radar has made no track of.", value: omitted[fix.Plot].Load},
		{name: "unreadable_cells", help: "Cells of tables that were taken for unknown.", value: omitted[fix.Unreadable].Load},
		{name: "late_fixes", help: "Fixes that were passed on with their own times, as fix_ms.", value: t.lateFixes.Load},
		{name: "unused_fixes", help: "Fixes that were too old, or from the future.", value: t.unusedFixes.Load},
		{name: "accepted_reports", help: "Reports that the cluster accepted.", value: t.accepted.Load},
		{name: "duplicate_reports", help: "Reports that it had accepted before.", value: t.duplicate.Load},
		{name: "late_reports", help: "Reports that it logged as late.", value: t.late.Load},
		{name: "refused_reports", help: "Reports that it called invalid or in conflict.", value: t.refusedReports.Load},
		{name: "feed_failures", help: "Connections to the sensor that failed or ended.", value: t.feedFailures.Load},
		{name: "link_failures", help: "Attempts to post that got no verdicts.", value: t.linkFailures.Load},
		{name: "disk_failures", help: "Scans that could not be written, read or removed.", value: t.diskFailures.Load},
		{name: "dropped_scans", help: "Scans given up without a verdict.", value: func() int64 { return store.Status().Dropped }},
		{name: "stored_scans", help: "Scans that await a verdict.", value: func() int64 { return store.Status().Scans }, gauge: true},
		{name: "stored_bytes", help: "The disk that they take.", value: func() int64 { return store.Status().Bytes }, gauge: true},
	}
}

func (f figure) collector(site string) prometheus.Collector {
	options := prometheus.Opts{Namespace: "coastpic_agent", Name: f.name, Help: f.help, ConstLabels: prometheus.Labels{"site": site}}
	value := func() float64 { return float64(f.value()) }
	if f.gauge {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(options), value)
	}
	options.Name += "_total"
	return prometheus.NewCounterFunc(prometheus.CounterOpts(options), value)
}

func logFigures(logger *slog.Logger, message string, figures []figure) {
	var details []any
	for _, f := range figures {
		details = append(details, f.name, f.value())
	}
	logger.Info(message, details...)
}

package site

import (
	"context"
	"io"
	"log/slog"

	"coastpic/api"
	"coastpic/internal/sleep"
)

// replay plays a recording at its own pace, shifted so that its first whole second falls on startMs.
// The scans are a function of the recording and startMs alone: the wall clock only says when each is
// let out. So agents with the same start agree, and one that is run again repeats itself exactly.
func (a *agent) replay(ctx context.Context, recording io.ReadCloser, startMs int64) error {
	p := &player{agent: a, startMs: startMs, scan: func(timeMs int64, watching bool) {
		if sleep.Until(ctx, timeMs) {
			a.scan(timeMs, watching)
		}
	}}
	return p.run(ctx, recording)
}

// play is replay without the clock or the spool.
func (a *agent) play(ctx context.Context, recording io.ReadCloser, startMs int64, scan func(timeMs int64)) error {
	p := &player{agent: a, startMs: startMs, scan: func(timeMs int64, _ bool) { scan(timeMs) }}
	return p.run(ctx, recording)
}

// Scans returns the scans that an agent would make of a recording, without waiting for the clock.
// There is one for every second, though an agent would withhold some that are empty.
func Scans(ctx context.Context, site string, format Format, recording io.Reader, startMs int64) (scans []api.Scan, err error) {
	a := &agent{Config: Config{Format: format}, plot: newPlot(format), tally: newTally(slog.New(slog.DiscardHandler))}
	err = a.play(ctx, io.NopCloser(recording), startMs, func(timeMs int64) {
		reports := append(a.plot.reports(timeMs), a.lateReports(timeMs)...)
		scans = append(scans, api.Scan{Site: site, TimeMs: timeMs, Tracks: reports, Calls: a.distress.take(timeMs), Origin: format.origin()})
	})
	return scans, err
}

package site

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/sleep"
)

// replay plays a recording at its own pace, shifted so that its first whole second falls on startMs.
// The scans are a function of the recording and startMs alone: the wall clock only says when each is
// let out. So agents with the same start agree, and one that is run again repeats itself exactly.
func (a *agent) replay(ctx context.Context, recording io.ReadCloser, startMs int64) error {
	return a.play(ctx, recording, startMs, func(timeMs int64) {
		if sleep.Until(ctx, timeMs) {
			a.scan(timeMs, true)
		}
	})
}

// play feeds the plot, and calls scan for each second once the recording has passed it.
func (a *agent) play(ctx context.Context, recording io.ReadCloser, startMs int64, scan func(timeMs int64)) error {
	var shiftMs, clockMs int64
	nextMs := startMs + 1000
	err := a.readAll(ctx, recording, func(frame []byte) {
		for _, f := range a.read(frame, fix.Untimed) {
			if clockMs == 0 {
				shiftMs = startMs - f.SentMs/1000*1000
			}
			f.Shift(shiftMs)
			for clockMs = max(clockMs, f.SentMs); nextMs < clockMs && ctx.Err() == nil; nextMs += 1000 {
				scan(nextMs)
			}
			a.hear(f, clockMs)
		}
	})
	for ; a.plot.hasNews() && ctx.Err() == nil; nextMs += 1000 {
		scan(nextMs)
	}
	if err == nil && clockMs == 0 {
		return errors.New("the recording holds no position with a time: check --format, and see the warnings above")
	}
	return err
}

// Scans returns the scans that an agent would make of a recording, without waiting for the clock.
func Scans(ctx context.Context, site string, format Format, recording io.Reader, startMs int64) (scans []api.Scan, err error) {
	a := &agent{Config: Config{Format: format}, plot: newPlot(format), tally: newTally(slog.New(slog.DiscardHandler))}
	err = a.play(ctx, io.NopCloser(recording), startMs, func(timeMs int64) {
		scans = append(scans, api.Scan{Site: site, TimeMs: timeMs, Tracks: a.plot.reports(timeMs)})
	})
	return scans, err
}

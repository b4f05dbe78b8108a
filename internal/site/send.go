package site

import (
	"context"
	"errors"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sector"
	"coastpic/internal/site/spool"
	"coastpic/internal/sleep"
)

const (
	// A scan that is refused, or cannot be read, is not followed by the next at once.
	failurePause = time.Second
	// The spool is looked at this often even if nothing happens, as scans grow old or are due again.
	lookAgain = 250 * time.Millisecond
	// This bounds memory. It is 20 s of the largest site's scans, in their parts.
	mostAtOnce = 240
)

// fit leaves a recording's reports exact, so that they are duplicates if it is replayed again.
func (a *agent) fit(scan *api.Scan) (parts []*api.Scan) {
	if a.fitsLink {
		return a.client.Fit(scan)
	}
	if len(scan.Tracks) == 0 {
		return []*api.Scan{scan}
	}
	for reports := range slices.Chunk(scan.Tracks, client.MostPartReports) {
		parts = append(parts, &api.Scan{TimeMs: scan.TimeMs, Tracks: reports})
	}
	return parts
}

type outcome struct{ live, answered bool }

// send posts what the spool holds, until the context ends, or until finished is closed and the spool is empty.
// Whatever can still count goes to the client at once, which fits it to the link. The backlog goes one scan at
// a time, and only while the link has shown that it works and no live scan waits.
func (a *agent) send(ctx context.Context, finished <-chan struct{}) {
	outcomes := make(chan outcome)
	live, backlog, flowing, last := 0, 0, false, false
	start := func(entry *spool.Entry, isLive bool) {
		go func() { outcomes <- outcome{isLive, a.post(ctx, entry)} }()
	}
	for live+backlog > 0 || ctx.Err() == nil && (!last || a.spool.Status().Scans > 0) {
		lateMs := time.Now().UnixMilli() - sector.LateAfterMs
		for ; ctx.Err() == nil && live < mostAtOnce; live++ {
			entry := a.spool.TakeLive(lateMs)
			if entry == nil {
				break
			}
			start(entry, true)
		}
		if ctx.Err() == nil && backlog == 0 && (live == 0 || flowing && !a.client.Congested()) {
			if entry := a.spool.TakeBacklog(lateMs); entry != nil {
				start(entry, false)
				backlog++
			}
		}
		select {
		case o := <-outcomes:
			if flowing = o.answered; o.live {
				live--
			} else {
				backlog--
			}
		case <-finished:
			last, finished = true, nil
		case <-a.stored:
		case <-time.After(lookAgain):
		}
	}
}

// post reports whether a scan got its verdicts. One that can no longer count goes back to the spool when an attempt fails.
func (a *agent) post(ctx context.Context, entry *spool.Entry) (answered bool) {
	scan, err := a.spool.Read(entry)
	if err != nil {
		a.tally.diskFailures.note("a stored scan cannot be read", "error", err)
		if !errors.Is(err, spool.ErrDamaged) {
			a.spool.Return(entry, true)
		}
		return false
	}
	countsFor := min(time.Until(time.UnixMilli(entry.TimeMs)), 0) + sector.LateAfterMs*time.Millisecond
	if err := a.postUnderstood(ctx, scan, time.Now().Add(max(countsFor, a.Cluster.Patience))); err != nil {
		// A wrong token or certificate is mended by a person, so the scan is kept for then.
		refused := ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded)
		if refused {
			a.tally.linkFailures.note("the cluster refuses a scan, which is kept", "error", err)
			sleep.For(ctx, failurePause)
		}
		a.spool.Return(entry, refused)
		return false
	}
	if err := a.spool.Remove(entry); err != nil {
		a.tally.diskFailures.note("a scan that has its verdicts cannot be removed", "error", err)
	}
	return true
}

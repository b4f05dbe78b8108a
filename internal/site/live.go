package site

import (
	"context"
	"time"

	"coastpic/internal/formats/fix"
)

const (
	// The loop wakes every second. If it has not for this long, the process was paused or its disk hung.
	stalledAfter = 2500 * time.Millisecond
	// What piled up meanwhile is read within this time. When any of it came is not known.
	catchUp = time.Second
	// A feed that has said nothing for this long gets no empty scans, so the cluster shows the site as silent.
	quietAfterMs = 60_000
)

// follow makes a scan of a live feed at each whole second, until the feed or the context ends.
func (a *agent) follow(ctx context.Context, read feed) error {
	frames, ended := make(chan []byte), make(chan error, 1)
	go func() {
		ended <- read(ctx, func(frame []byte) {
			select {
			case frames <- frame:
			case <-ctx.Done():
			}
		})
	}()
	var watch stallWatch
	var heardMs, scannedMs int64
	tick := time.NewTimer(untilWholeSecond())
	for feeding := true; feeding || a.plot.hasNews(); {
		select {
		case frame := <-frames:
			heardMs = time.Now().UnixMilli()
			a.hearLive(frame, heardMs, watch.wake(time.Now()))
		case <-tick.C:
			watch.wake(time.Now())
			if secondMs := time.Now().Truncate(time.Second).UnixMilli(); secondMs != scannedMs {
				a.scan(secondMs, secondMs-heardMs < quietAfterMs)
				scannedMs = secondMs
			}
			tick.Reset(untilWholeSecond())
		case err := <-ended:
			if feeding = false; err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func untilWholeSecond() time.Duration {
	return time.Until(time.Now().Truncate(time.Second).Add(time.Second))
}

func (a *agent) hearLive(frame []byte, nowMs int64, prompt bool) {
	arrivedMs := nowMs
	if !prompt {
		arrivedMs = fix.Untimed
	}
	for _, f := range a.read(frame, arrivedMs) {
		if a.OwnClock && !prompt {
			a.tally.unusedFixes.note("a fix is not used", "error", fix.ErrUntimed)
			continue
		}
		if a.OwnClock {
			f.Shift(nowMs - f.SentMs)
		}
		a.hear(f, nowMs)
	}
}

// stallWatch notices that the agent has been stopped. Stamping what waited for it with the time at
// which it was read would show vessels where they were, as if they were there now.
type stallWatch struct{ awake, doubtUntil time.Time }

// wake reports whether a frame that is read now has only just come.
func (w *stallWatch) wake(now time.Time) (prompt bool) {
	if !w.awake.IsZero() && now.Sub(w.awake) > stalledAfter {
		w.doubtUntil = now.Add(catchUp)
	}
	w.awake = now
	return now.After(w.doubtUntil)
}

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
	var sensor vigil
	var scannedMs int64
	tick := time.NewTimer(untilWholeSecond())
	for feeding := true; feeding || a.plot.hasNews(); {
		select {
		case frame := <-frames:
			now := time.Now()
			sensor.note(a.hearLive(frame, now.UnixMilli(), watch.wake(now)), now)
		case <-tick.C:
			watch.wake(time.Now())
			if secondMs := time.Now().Truncate(time.Second).UnixMilli(); secondMs != scannedMs {
				a.scan(secondMs, sensor.watching(time.Now()))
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

func (a *agent) hearLive(frame []byte, nowMs int64, prompt bool) sign {
	a.plot.keepTime(nowMs)
	arrivedMs := nowMs
	if !prompt {
		arrivedMs = fix.Untimed
	}
	fixes, shown := a.read(frame, arrivedMs)
	if a.OwnClock && !prompt && len(fixes) > 0 {
		a.refuse(fix.ErrUntimed)
		return refused // which is the agent's own fault, and passes
	}
	for i := range fixes {
		if f := &fixes[i]; a.OwnClock && f.SentMs != nowMs { // or else the reader has timed it by its arrival already
			f.Shift(nowMs - f.SentMs)
			f.AddTimeError(a.Format.delaySigmaS)
		}
	}
	return a.hear(fixes, shown, nowMs)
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

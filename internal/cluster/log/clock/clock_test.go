package clock

import (
	"errors"
	"testing"
	"time"
)

func TestTheClockFollowsOnlyAMajority(t *testing.T) {
	const right, hour = 1_800_000_000 * time.Second, time.Hour
	c := New(time.Now)
	for _, step := range []struct {
		why     string
		offsets []time.Duration
		want    time.Duration // zero for unset
	}{
		{"one of three is no majority", []time.Duration{right}, 0},
		{"two that disagree are none", []time.Duration{right, right + hour}, 0},
		{"the odd one is outvoted", []time.Duration{right + hour, right, right + time.Millisecond}, right},
		{"alone, it runs on", []time.Duration{right + hour}, right},
		{"with no agreement, it runs on", []time.Duration{right, right - hour}, right},
		{"one objection stops a leap", []time.Duration{right, right + hour, right + hour}, right},
		{"nor may all leap together", []time.Duration{right + hour, right + hour, right + hour}, right},
		{"nor may most leap back", []time.Duration{right, right - hour, right - hour}, right},
		{"and they may return to where it was", []time.Duration{right, right}, right},
	} {
		c.Adjust(step.offsets, 3)
		nowMs, err := c.NowMs()
		if unset := errors.Is(err, ErrUnset); unset != (step.want == 0) || !unset && (time.Duration(nowMs)*time.Millisecond-step.want).Abs() > time.Minute {
			t.Errorf("%s: it reads %d, %v", step.why, nowMs, err)
		}
	}
}

func TestASmallCorrectionNeverTurnsTheClockBack(t *testing.T) {
	c := New(time.Now)
	c.Adjust([]time.Duration{time.Hour}, 1)
	before, _ := c.NowMs()
	c.Adjust([]time.Duration{time.Hour - Tolerance/2}, 1)
	if after, _ := c.NowMs(); after < before {
		t.Errorf("it read %d and then %d", before, after)
	}
}

func TestASlowAnswerDoesNotMoveTheClock(t *testing.T) {
	const truth, asked, roundTrip = time.Hour, time.Minute, 390 * time.Millisecond
	for _, readAfter := range []time.Duration{0, roundTrip / 2, roundTrip} {
		c, wall := New(time.Now), truth+asked+readAfter
		if got := c.Offset(wall, asked, asked+roundTrip); got > truth {
			t.Errorf("read after %v, the first offset is %v ahead", readAfter, got-truth)
		}
		c.Adjust([]time.Duration{truth}, 1)
		if got := c.Offset(wall, asked, asked+roundTrip); got != truth {
			t.Errorf("read after %v, the offset moved by %v", readAfter, got-truth)
		}
		for _, step := range []time.Duration{-time.Second, time.Second} {
			if got := c.Offset(wall+step, asked, asked+roundTrip); (got - truth - step).Abs() > roundTrip {
				t.Errorf("a step of %v reads as %v", step, got-truth)
			}
		}
	}
}

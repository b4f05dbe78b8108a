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
		{"all may leap together", []time.Duration{right + hour, right + hour, right + hour}, right + hour},
		{"and back", []time.Duration{right, right}, right},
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

package bubble_test

import (
	"fmt"
	"testing"
	"time"

	"coastpic/internal/trial/bubble"
)

func TestOnlyMostClocksTogetherCanCutAPictureEarly(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for _, ahead := range [][]int{{0}, {1}, {2}, {1, 2}} {
			for _, node := range ahead {
				c.Machines[node].StepClock(400 * time.Millisecond)
			}
			var secondMs int64
			for range 5 { // each is acknowledged 150 ms before a true second
				secondMs = (time.Now().Unix() + 2) * 1000
				time.Sleep(time.Until(time.UnixMilli(secondMs - 150)))
				post(t, c, secondMs-500)
			}
			time.Sleep(2 * time.Second)
			shows := func(revision int) bool {
				return pictureAt(t, c, 0, fmt.Sprint(secondMs, "?revision=", revision)).Tracks[0].Sources[0].TimeMs == secondMs-500
			}
			if early := len(ahead) > 1; shows(0) == early || early && !shows(1) {
				t.Errorf("with the clocks of %v ahead, the report first shows in the wrong revision", ahead)
			}
			for _, node := range ahead {
				c.Machines[node].StepClock(0)
			}
		}
	})
}

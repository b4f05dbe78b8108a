package bubble_test

import (
	"testing"
	"time"

	"coastpic/internal/known"
	"coastpic/internal/trial/bubble"
)

// P-1004. Both halves wait for the last final of the whole.
func TestPicturesGoOnAsASectorDividesWhoseFinalsAreBehind(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-1021")
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Configure: movingNothingUnasked}, 5, 5)
		setStepCost(a.Cluster, costAt(1.4))
		time.Sleep(time.Minute)
		a.awaitOnTime(30 * time.Second)
		a.divide()
		for divided := time.Now(); time.Since(divided) < 20*time.Second; time.Sleep(500 * time.Millisecond) {
			if age := a.pictureAge(); age > 7*time.Second {
				t.Fatalf("%v after the division, a picture is %v old", time.Since(divided), age)
			}
		}
	})
}

package tracking_test

import (
	"testing"

	"coastpic/internal/tracking"
)

func TestAFieldOfViewIsLearnedAsFastWithRest(t *testing.T) {
	t.Parallel()
	looks := func(restless bool) float32 {
		q := newQuietCoast(t, 1, restless)
		q.radar(3000, q.boats[:4]...)
		q.sail(60)
		return tracking.LooksOf(q.final, len(q.sites)-1)
	}
	if rested, awake := looks(false), looks(true); rested < 0.75*awake || rested > 1.25*awake {
		t.Errorf("it rests on %.0f looks with rest, and on %.0f without", rested, awake)
	}
}

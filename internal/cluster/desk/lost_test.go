package desk

import (
	"fmt"
	"testing"
)

// A ship is unreported for 20 s just after it crosses, so that both sectors show it when it returns.
func TestAShipThatVanishesWhileTwoSectorsShowItIsLostOnce(t *testing.T) {
	t.Parallel()
	for backS := 3; backS <= 13; backS++ {
		t.Run(fmt.Sprint(backS), func(t *testing.T) {
			h := newHearing(t, 2)
			h.launch(-0.001, "west")
			h.launch(-0.5, "west")
			h.ships[0].Lat, h.ships[0].Ve, h.ships[1].Lat = 50.5, 2, 50.5
			for k, seconds := range []int{50, 20, backS, 450} {
				h.hearers[0] = [][]string{{"west"}, nil}[k%2]
				h.run(seconds)
			}
			lost := h.must("GET /v1/lost", "").Vessels
			if len(lost) != 1 || lost[0].SeenMs != h.nowMs()-450_000 {
				t.Errorf("at %d, these are lost: %+v", h.nowMs(), lost)
			}
		})
	}
}

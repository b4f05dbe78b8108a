package naming

import (
	"testing"

	"coastpic/internal/tracking/state"
)

func TestThereIsRoomForAWholeFleetToGoAndAnExcessIsCounted(t *testing.T) {
	before := &state.Memory{MostVessels: 120_000}
	for missing, want := range map[int]int{120_000: 0, 300_000: 35_000} {
		var m state.Memory
		if forgotten := KeepGone(&m, before, make([]state.Gone, missing), make([]state.Gap, missing)); forgotten != want || len(m.Gone) != missing-want {
			t.Errorf("of %d it keeps %d, and says that it forgot %d", missing, len(m.Gone), forgotten)
		}
	}
}

package doubt

import (
	"testing"

	"coastpic/internal/tracking/state"
)

func TestDoubtsThatThereIsNoRoomForAreCounted(t *testing.T) {
	m := state.Memory{MostVessels: 1000}
	if forgotten := KeepDistrusted(&m, make([]state.Distrust, 30_000)); forgotten != 3000 || len(m.Distrusted) != 27_000 {
		t.Errorf("it keeps %d, and says that it forgot %d", len(m.Distrusted), forgotten)
	}
}

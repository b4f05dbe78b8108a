package tracking

import "testing"

func TestThereIsRoomForAWholeFleetToGoAndAnExcessIsCounted(t *testing.T) {
	before := &Memory{mostVessels: 120_000}
	for missing, want := range map[int]int{120_000: 0, 300_000: 35_000} {
		var m Memory
		if forgotten := m.keepGone(before, make([]gone, missing), make([]gap, missing)); forgotten != want || len(m.gone) != missing-want {
			t.Errorf("of %d it keeps %d, and says that it forgot %d", missing, len(m.gone), forgotten)
		}
	}
}

func TestDoubtsThatThereIsNoRoomForAreCounted(t *testing.T) {
	m := Memory{mostVessels: 1000}
	if forgotten := m.keepDistrusted(make([]Distrust, 30_000)); forgotten != 3000 || len(m.distrusted) != 27_000 {
		t.Errorf("it keeps %d, and says that it forgot %d", len(m.distrusted), forgotten)
	}
}

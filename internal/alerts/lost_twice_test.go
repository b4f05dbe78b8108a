package alerts

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/known"
)

// lossesOfBothSectors counts the alerts of two watches for a ship that sinks, if its coasting track changes hands some time later.
func lossesOfBothSectors(t *testing.T, passesS int) (count int) {
	const sinksS, shownS = 100, 55
	for _, isFirst := range []bool{true, false} {
		s := newStage(t)
		ship := s.add("A", 235000001, plane.Vector{}, plane.Vector{East: 5})
		for sinceS := -sinksS; sinceS < 120; sinceS++ {
			switch sinceS {
			case 0:
				ship.Flags = api.Coasting
			case shownS:
				delete(s.tracks, "A")
			}
			second := s.next()
			for i := range second.Tracks {
				second.Tracks[i].SeenMs = min(second.TimeMs, startMs+int64(1000*sinksS))
			}
			second.Owns, second.Claimed = func(*api.Track) bool { return isFirst == (sinceS < passesS) }, func(string) bool { return true }
			s.memory, _ = s.memory.Advance(second)
		}
		count += countOf(s, api.AlertLost)
	}
	return count
}

func TestASinkingRaisesOneAlertIfItsTrackKeepsItsSector(t *testing.T) {
	if count := lossesOfBothSectors(t, 1000); count != 1 {
		t.Errorf("it raises %d", count)
	}
}

func TestASinkingRaisesOneAlertThoughItsTrackCoastsOverABorder(t *testing.T) {
	known.Bug(t, "T-2423")
	for _, passesS := range []int{25, 42} {
		if count := lossesOfBothSectors(t, passesS); count != 1 {
			t.Errorf("it raises %d, if the title passes after %d s", count, passesS)
		}
	}
}

package fix

import (
	"testing"

	"coastpic/internal/tracking/gaussian"
)

func TestADateIsTheNearestAcrossMidnight(t *testing.T) {
	const midnightMs = 20_000 * DayMs
	var live, recorded Calendar
	if got := live.Date(DayMs-500, midnightMs+300); got != midnightMs-500 {
		t.Errorf("a frame from before midnight is dated %d ms from it", got-midnightMs)
	}
	if got := live.Date(200, midnightMs-300); got != midnightMs+200 {
		t.Errorf("a frame from a clock that is ahead is dated %d ms from midnight", got-midnightMs)
	}
	firstMs := recorded.Date(0, Untimed)
	for hour := int64(1); hour < 72; hour++ {
		if got := recorded.Date(hour%24*3_600_000, Untimed); got != firstMs+hour*3_600_000 {
			t.Fatalf("hour %d of a recording is dated %d ms after its start", hour, got-firstMs)
		}
	}
}

func TestUncertaintyGrowsBothWaysInTime(t *testing.T) {
	f := Fix{TimeMs: 1_000_000}
	f.Lon = 179.9999
	f.SetMotion(10, 90, 0.3, 3)
	f.AddPositionError(0, 10, 10)
	before, after := f.Reckon(f.TimeMs-4000), f.Reckon(f.TimeMs+4000)
	if before.Cov[gaussian.NN] != after.Cov[gaussian.NN] || after.Cov[gaussian.NN] <= f.Cov[gaussian.NN] || before.Cov[gaussian.NV] >= 0 {
		t.Errorf("from %v it goes back to %v and on to %v", f.Cov, before.Cov, after.Cov)
	}
	if eastM, _ := Offset(&before.State, &after.State); eastM < 79.99 || eastM > 80.01 || after.Lon > 0 {
		t.Errorf("in 8 s at 10 m/s over the antimeridian it makes %g m, to %g", eastM, after.Lon)
	}
}

package sector_test

import (
	"runtime"
	"testing"

	"coastpic/internal/sector"
)

// The aim is that of the live tests of a hostile site. This test stops at the first scan that passes it.
func TestAReceiverWithinItsLimitsGrowsASectorByNoMoreThanTheAim(t *testing.T) {
	const perScan, aimMiB = 12_000, 256
	heldMiB := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc >> 20)
	}
	s, before, accepted := sector.New(smallCoast(), 0), heldMiB(), 0
	for k := range sector.DefaultLimits.Vessels / perScan {
		outcome := s.Apply(milliseconds(float64(k)), moored(float64(k), k*perScan, perScan))
		accepted += counted(outcome)["accepted"]
		for _, cut := range outcome.Cuts {
			cut.Prepare()
		}
		if grown := heldMiB() - before; grown > aimMiB {
			t.Fatalf("%d vessels of one receiver hold %d MiB, and it may have %d", accepted, grown, sector.DefaultLimits.Vessels)
		}
	}
}

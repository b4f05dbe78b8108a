package geo

import (
	"math"
	"testing"
)

// The lengths are from the usual tables for WGS84.
func TestLengthOfADegree(t *testing.T) {
	for lat, want := range map[float64]Scale{0: {111_319, 110_574}, 45: {78_847, 111_132}, -75: {28_902, 111_618}} {
		if got := ScaleAt(lat); math.Abs(got.EastM-want.EastM) > 1 || math.Abs(got.NorthM-want.NorthM) > 1 {
			t.Errorf("at %v°: %v, want %v", lat, got, want)
		}
	}
}

func TestWrapLon(t *testing.T) {
	for lon, want := range map[float64]float64{181: -179, -359: 1, 180: 180, -12: -12} {
		if got := WrapLon(lon); got != want {
			t.Errorf("WrapLon(%v) = %v, want %v", lon, got, want)
		}
	}
}

// Package fixtest holds what the tests of every sensor's reader ask of it.
package fixtest

import (
	"math"
	"testing"

	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/gaussian"
)

// Sound fails the test unless each fix, at the start and the end of its life, makes a report that a cluster can take.
func Sound(t *testing.T, fixes []fix.Fix) {
	t.Helper()
	for _, f := range fixes {
		if f.Label == "" || f.HoldMs <= 0 {
			t.Fatalf("a fix has no label or no life: %+v", f)
		}
		for _, ageMs := range []int64{-2000, 0, f.HoldMs} {
			r := f.Reckon(f.TimeMs + ageMs)
			onEarth := math.Abs(r.Lat) <= 90 && math.Abs(r.Lon) <= 180 && math.Hypot(r.Ve, r.Vn) < 1000
			if !f.Ends && (!onEarth || r.Existence <= 0 || !(*gaussian.Matrix)(&r.Cov).PositiveDefinite()) {
				t.Fatalf("after %d ms a fix gives the unusable report %+v", ageMs, r)
			}
		}
	}
}

// One reads a frame that must give exactly one sound fix.
func One(t *testing.T, reader fix.Reader, frame []byte, arrivedMs int64) fix.Fix {
	t.Helper()
	fixes, err := reader.Read(frame, arrivedMs)
	if err != nil || len(fixes) != 1 {
		t.Fatalf("%q gives %d fixes and the error %v, want one fix", frame, len(fixes), err)
	}
	Sound(t, fixes)
	return fixes[0]
}

// Near fails the test if a figure is further than the tolerance from what is wanted.
func Near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %.10g, want %.10g ± %g", what, got, want, tolerance)
	}
}

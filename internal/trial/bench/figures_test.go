package bench

import (
	"math"
	"testing"
)

func TestTheWorstRunDecides(t *testing.T) {
	for _, c := range []struct {
		figure  figure
		samples []float64
		median  float64
		verdict string
	}{
		{pictureDelay, []float64{200, 500, 300}, 300, "met"},
		{pictureDelay, []float64{200, 501, 300}, 300, "MISSED"},
		{pictureDelay, []float64{200, math.Inf(1), 300}, 300, "MISSED"},
		{offlineSpeed, []float64{400_000, 299_000}, 299_000, "MISSED"},
		{offlineSpeed, []float64{400_000, 300_000, 500_000}, 400_000, "met"},
		{darkError, []float64{0.8, math.NaN(), 0.7}, 0.8, "not measured"},
	} {
		s := &subject{samples: map[string][]float64{c.figure.name: c.samples}}
		if median, _ := c.figure.summary(s); median != c.median || c.figure.verdict(s) != c.verdict {
			t.Errorf("%s of %v: median %v, %s; want %v, %s", c.figure.name, c.samples, median, c.figure.verdict(s), c.median, c.verdict)
		}
	}
}

func TestAFigureThatWasNotPrintedIsNotInvented(t *testing.T) {
	if got := numberBefore(" times as fast", "a line\ncoastpic fuse is 312 times as fast as"); got != 312 {
		t.Errorf("read %v, want 312", got)
	}
	if got := numberBefore(" times as fast", "make: Error 2"); !math.IsNaN(got) {
		t.Errorf("read %v from an error", got)
	}
}

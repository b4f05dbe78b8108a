package load

import "testing"

func TestOnlyFlatMemoryAndABoundedLogAreSteady(t *testing.T) {
	for name, c := range map[string]struct {
		usage  func(period float64) Usage
		steady bool
	}{
		"full after the first period": {func(p float64) Usage { return Usage{MeanMemoryMiB: min(900+900*p, 1800), PeakLogMiB: 500} }, true},
		"a leak":                      {func(p float64) Usage { return Usage{MeanMemoryMiB: 1800 + 30*p, PeakLogMiB: 500} }, false},
		"a log that is never trimmed": {func(p float64) Usage { return Usage{MeanMemoryMiB: 1800, PeakLogMiB: 500 + 30*p} }, false},
		"a node that died":            {func(p float64) Usage { return Usage{MeanMemoryMiB: 1800 * min(1, 11-p), PeakLogMiB: 500} }, false},
	} {
		var r Result
		for period := range periodsInARun {
			r.Picture.add(int64(period), 1)
			r.closePeriod(300*period, []Usage{{MeanMemoryMiB: 1, PeakLogMiB: 1}, c.usage(float64(period))})
		}
		if r.Trend.Steady() != c.steady {
			t.Errorf("%s:\n%v", name, &r)
		}
		if last := r.Trend[periodsInARun-1].Picture; last.Count() != 1 || last.QuantileMs(0.01) != periodsInARun-1 {
			t.Errorf("the last period has the delays %+v", last)
		}
	}
}

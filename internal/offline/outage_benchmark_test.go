package offline_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// BenchmarkOutage gives the processor time from the end of an outage to the present's picture, and then to the last of its finals.
func BenchmarkOutage(b *testing.B) {
	for _, gapS := range []int64{35, 600} {
		b.Run(fmt.Sprint(gapS, "s"), func(b *testing.B) {
			for b.Loop() {
				s := warmSector()
				spent, steps := map[bool]time.Duration{}, map[bool]float64{}
				cuts := s.Apply(s.ClockMs()+1000*gapS, sector.Record{}).Cuts
				for _, final := range []bool{false, true} {
					began := processorTime()
					for i, cut := range cuts {
						if cut != nil && cut.Eager() && cut.Final == final {
							cut.Digest()
							cuts[i], steps[final] = nil, steps[final]+1
						}
					}
					spent[final] = processorTime() - began
				}
				b.ReportMetric(spent[false].Seconds(), "core-s/present")
				b.ReportMetric(steps[false], "live-steps")
				b.ReportMetric(spent[true].Seconds(), "core-s/finals")
			}
		})
	}
}

func warmSector() *sector.Sector {
	sea := must(scenario.Load("fifty"))
	sea.DurationS = 40
	sim := must(simulate.New(sea, simulate.Options{Seed: 5, NoTruth: true}))
	layout := coast.NewLayout(sim.Coast())
	s := sector.New(layout, 0)
	for range 30 {
		step, _ := sim.Next()
		for _, arrival := range step.Arrivals {
			sound, _ := sector.Screen(layout.Coast.Bounds, &arrival.Scan, new(api.Acknowledgement))
			for _, cut := range s.Apply(arrival.ReceivedMs, sector.Record{Scan: sound}).Cuts {
				if cut.Eager() {
					cut.Prepare()
				}
			}
		}
	}
	return s
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

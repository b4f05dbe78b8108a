package siege_test

import (
	"math/rand/v2"
	"testing"

	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/siege"
	"coastpic/internal/trial/simulate"
)

func ground(t testing.TB, name string, seconds int) *siege.Ground {
	chosen, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	simulator, err := simulate.New(chosen, simulate.Options{Seed: 1, Endless: true, NoTruth: true})
	if err != nil {
		t.Fatal(err)
	}
	g, err := siege.NewGround(simulator, seconds)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// The attacks are thinned, to be quick. BenchmarkKnownAttacks has them whole.
func TestNoAttackMakesAStepPanic(t *testing.T) {
	g, random := ground(t, "faults", 13), rand.New(rand.NewPCG(1, 2))
	for range 12 {
		attack := siege.Random(random)
		attack.Reports = float64(sector.DefaultLimits.Reports / 40)
		if found := g.Try(attack); found.Panic != "" || found.Accepted == 0 {
			t.Errorf("%+v", found)
		}
	}
}

func BenchmarkKnownAttacks(b *testing.B) {
	g := ground(b, "bay", 14)
	for name, attack := range siege.Known() {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				found := g.Try(attack)
				b.ReportMetric(found.WorstCPUMs, "worst-cpu-ms")
				b.ReportMetric(found.MeanCPUMs, "mean-cpu-ms")
				b.ReportMetric(found.HeapMiB, "heap-MiB")
				b.ReportMetric(float64(found.Hidden), "hidden")
			}
		})
	}
}

package bench

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"coastpic/internal/recording"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// The core's cost is held by counts, which no busy machine disturbs. The share awake is the same in every run. The garbage
// varies by some percent, with when the collector empties the pools, so its limits have a fifth to spare.
// The count is of the whole process, so no test of this package may be parallel.
func TestTheCoreKeepsItsGains(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each thread has pools of its own
	defer func(cores int) { parallel.Cores = cores }(parallel.Cores)
	parallel.Cores = 1
	for _, c := range []struct {
		name, scenario string
		fromS, toS     int64
		mostAwake      float64
		mostBytes      int64   // for each report
		mostObjects    float64 // likewise
	}{
		{"a settled coast", "bay", 48, 64, 0.2, 2600, 1.5},
		{"ships with hulls", "bay+hulls", 20, 28, 1, 5100, 7},
		{"a fishing fleet", "fleet", 20, 36, 1, 5600, 6},
	} {
		t.Run(c.name, func(t *testing.T) {
			cost, err := MeasureCore(CoreOptions{Dir: record(t, c.scenario, c.toS), FromS: c.fromS, ToS: c.toS})
			if err != nil {
				t.Fatal(err)
			}
			t.Log(cost)
			if cost.AwakeShare > c.mostAwake || cost.BytesPerReport > c.mostBytes || cost.ObjectsPerReport > c.mostObjects {
				t.Errorf("the limits are %d bytes and %g objects for each report, and %.0f%% awake", c.mostBytes, c.mostObjects, 100*c.mostAwake)
			}
		})
	}
}

// record returns a folder with the first seconds of a scenario.
func record(t *testing.T, name string, seconds int64) string {
	dir := t.TempDir()
	chosen, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	sim, err := simulate.New(chosen, simulate.Options{Seed: 1, NoTruth: true})
	if err != nil {
		t.Fatal(err)
	}
	arrivals, err := recording.Create(filepath.Join(dir, "recording.pb"))
	if err != nil {
		t.Fatal(err)
	}
	shore, err := json.Marshal(sim.Coast())
	for range seconds {
		step, _ := sim.Next()
		for k := range step.Arrivals {
			err = errors.Join(err, arrivals.Write(&step.Arrivals[k]))
		}
	}
	if err = errors.Join(err, arrivals.Close(), os.WriteFile(filepath.Join(dir, "coast.json"), shore, 0o644)); err != nil {
		t.Fatal(err)
	}
	return dir
}

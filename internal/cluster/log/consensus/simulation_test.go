package consensus

import (
	"flag"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	stormFaults = flag.Int64("faults", 10_000, "how many faults TestStorms strikes, at least")
	stormSeed   = flag.Uint64("seed", 0, "the first of its seeds")
)

// stormOf gives each seed its kind of storm, so that a seed is all that a replay needs.
func stormOf(seed uint64) (replicas int, script string) {
	return []int{3, 3, 3, 5}[seed%4], []string{"storm", "storm", "storm", "storm", "storm disaster storm"}[seed%5]
}

func TestStorms(t *testing.T) {
	var storms, faults, badDisks, admissions, records, failures atomic.Int64
	var workers sync.WaitGroup
	for range min(int64(runtime.GOMAXPROCS(0)), *stormFaults) {
		workers.Go(func() {
			for faults.Load() < *stormFaults && failures.Load() < 3 {
				seed := *stormSeed + uint64(storms.Add(1)) - 1
				replicas, script := stormOf(seed)
				w, failed := simulate(seed, replicas, 0, script)
				if failed != nil {
					failures.Add(1)
					t.Errorf("%s: %s\nTo replay it: go test ./internal/cluster/log/consensus -run Storms -args -faults 1 -seed %d", failed.harm, failed.what, seed)
				}
				faults.Add(int64(w.faults))
				badDisks.Add(int64(w.badDisks))
				admissions.Add(int64(w.admissions))
				records.Add(int64(len(w.records)))
			}
		})
	}
	workers.Wait()
	t.Logf("%d storms, %d faults, %d bad disks, %d admissions, %d records", storms.Load(), faults.Load(), badDisks.Load(), admissions.Load(), records.Load())
}

// These storms add links that drop large packets, and logs in two centres. They move nothing, as the caller would have to name the new node's centre.
func TestFaultsInEachLayout(t *testing.T) {
	verbs := strings.Fields("cut link link clog clog deaf unheard image on on on on on kill crash off reboot freeze full hand empty restore")
	for _, layout := range layouts {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			for seed := *stormSeed; seed < *stormSeed+uint64(*stormFaults/1000); seed++ {
				w := worldIn(seed, layout, 0)
				failed := w.try(func() {
					for range 40 {
						w.strike(verbs[w.IntN(len(verbs))], w.named("LLFG" + strings.Join(w.wanted, ""))[w.IntN(4+w.replicas)])
						w.play([]string{",", ",", ". . .", "heal on:* , , , , , ,"}[w.IntN(4)])
					}
				})
				if failed != nil {
					t.Fatalf("with seed %d, %s: %s", seed, failed.harm, failed.what)
				}
			}
		})
	}
}

func TestALoneReplicaSurvivesAllButItsDisk(t *testing.T) {
	for seed := range uint64(10) {
		if _, failed := simulate(seed, 1, 0, ", crash:a , reboot:a calm crash:a . full:a , off:a on:a , , crash:a calm want:b . . ."); failed != nil {
			t.Fatalf("with seed %d, %s: %s", seed, failed.harm, failed.what)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		replicas, script := stormOf(seed)
		first, _ := simulate(seed, replicas, 0, script)
		if again, _ := simulate(seed, replicas, 0, script); again.trace != first.trace || again.now != first.now {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

package bubble_test

import (
	"net/http"
	"testing"
	"time"

	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func TestFinalsThatGetTheirMailAfterTheLoadHasEndedAreRecomputed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		checkDuring(t, "testdata/one-sector.yaml+testdata/two-sectors.yaml", func(c *bubble.Cluster) {
			for _, m := range c.Machines {
				time.AfterFunc(20*time.Second, m.Kill)
				time.AfterFunc(95*time.Second, m.Start)
			}
		})
	})
}

func TestTheFinalsOfALoneSectorAreRecomputedAcrossASkip(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		checkDuring(t, "testdata/one-sector.yaml", func(c *bubble.Cluster) {
			time.AfterFunc(20*time.Second, func() {
				if status, said := c.Request(0, http.MethodPost, "/v1/sectors/s1/skip", c.AdminToken, nil); status != http.StatusOK {
					t.Errorf("the skip gets %d %s", status, said)
				}
			})
		})
	})
}

// checkDuring checks 40 s of load, with the faults that plan schedules.
func checkDuring(t *testing.T, name string, plan func(*bubble.Cluster)) {
	for _, f := range recordDuring(t, name, bubble.Plan{}, 40*time.Second, plan).Findings {
		if f.Broken > 0 || f.Promise == promises.FinalsRecompute && !f.Kept() {
			t.Errorf("%+v", f)
		}
	}
}

func recordDuring(t *testing.T, name string, plan bubble.Plan, length time.Duration, schedule func(*bubble.Cluster)) *promises.Result {
	sea, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	simulator, err := simulate.New(sea, simulate.Options{})
	if err != nil {
		t.Fatal(err)
	}
	plan.Coast = simulator.Coast()
	c, enough := bubble.Start(t, plan), make(chan struct{})
	time.AfterFunc(length, func() { close(enough) })
	schedule(c)
	result, err := promises.Check(t.Context(), promises.Options{Enough: enough, FewReplays: true, Load: load.Options{
		Cluster: &c.Cluster, Scenario: sea, Simulation: simulate.Options{Seed: 1, Endless: true, Workers: 1}, Consoles: load.Mix{Revisions: 1}, NoCosts: true,
	}})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

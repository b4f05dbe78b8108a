package bubble_test

import (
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
		sea, err := scenario.Load("testdata/one-sector.yaml+testdata/two-sectors.yaml")
		if err != nil {
			t.Fatal(err)
		}
		simulator, err := simulate.New(sea, simulate.Options{})
		if err != nil {
			t.Fatal(err)
		}
		c, enough := bubble.Start(t, bubble.Plan{Coast: simulator.Coast()}), make(chan struct{})
		time.AfterFunc(40*time.Second, func() { close(enough) })
		for _, m := range c.Machines {
			time.AfterFunc(20*time.Second, m.Kill)
			time.AfterFunc(95*time.Second, m.Start)
		}
		result, err := promises.Check(t.Context(), promises.Options{Enough: enough, FewReplays: true, Load: load.Options{
			Cluster: &c.Cluster, Scenario: sea, Simulation: simulate.Options{Seed: 1, Endless: true, Workers: 1}, Consoles: load.Mix{Revisions: 1}, NoCosts: true,
		}})
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range result.Findings {
			if f.Broken > 0 || f.Promise == promises.FinalsRecompute && !f.Kept() {
				t.Errorf("%+v", f)
			}
		}
	})
}

package live_test

import (
	"flag"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// This shows what the nodes' beats cost. It is off since it takes every core: turn it on after a change to those (journal/bugs/K-32-many-nodes.md).
var manyNodes = flag.Bool("many-nodes", false, "start sixty nodes")

func TestSixtyIdleNodesBecomeReady(t *testing.T) {
	if !*manyNodes {
		t.Skip("give -many-nodes")
	}
	sea, err := scenario.Load("coast")
	if err != nil {
		t.Fatal(err)
	}
	simulator, err := simulate.New(sea, simulate.Options{})
	if err != nil {
		t.Fatal(err)
	}
	divided, began := simulator.Coast(), time.Now()
	divided.SitesPerSector, divided.SitesPerRegion = 12, 12
	if rig.Start(t, divided, 60); time.Since(began) > 20*time.Second {
		t.Fail()
	}
	t.Logf("they were ready after %v", time.Since(began))
}

// Package outage finds out whether the regions of a coast still show each vessel once while their logs
// stop and records are lost.
//
// A small live cluster seldom has a vessel on a seam just as a fault strikes, and never does the same twice.
// So here real regions are fed from a queue of events, with no network or clock, and a seed replays a run.
package outage

import (
	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// Result is what one run showed.
type Result struct {
	First, Proposed, Final Counts // in revision 0, and in the finals before and after they are settled
	Mistakes               []Mistake
}

// Run puts one run of a scenario through each of some kinds of trouble, and returns a result for each.
func Run(s scenario.Scenario, seed uint64, troubles ...Trouble) ([]Result, error) {
	sim, err := simulate.New(s, simulate.Options{Seed: seed, Workers: 1})
	if err != nil {
		return nil, err
	}
	layout, whole, known := coast.NewLayout(sim.Coast()), sim.Truth(), origins{}
	clusters, results := make([]*cluster, len(troubles)), make([]Result, len(troubles))
	for i, trouble := range troubles {
		clusters[i] = newCluster(layout, whole.StartMs, trouble.plan(seed, len(layout.Regions), whole), newTally(layout, whole, known, &results[i]))
	}
	for step, more := sim.Next(); more; step, more = sim.Next() {
		known.learn(step.Truth)
		for _, c := range clusters {
			for k := range step.Arrivals {
				c.send(&step.Arrivals[k])
			}
			c.runUntil(step.Truth.TimeMs)
		}
	}
	for _, c := range clusters {
		c.runUntil(whole.EndMs + outageEveryMs)
	}
	return results, nil
}

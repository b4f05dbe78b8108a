// Package planner decides when a sector moves or divides, by what its steps are measured to cost. It only computes.
//
// A node's load is the time that its sectors' steps take for each second of the coast. Over 1 it falls behind.
// journal/planner.md has the reasons for the limits.
package planner

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"coastpic/internal/cluster/log/placement"
)

const (
	// Busy is the load at which a node is relieved. Work goes only where it leaves a load of at most roomy, so it does not come back.
	// The log, the verdicts and history need about as much as the steps, so a busy node has little to spare, and a short one nothing.
	Busy, roomy, short = 0.5, 0.4, 0.7
	// leastUsed is in cores. A node whose steps are slow though it uses less is starved by other programs.
	leastUsed = 0.4
	// leastGain is the share of a node's load that a move must take off it. A division has a cost, and must cut off more of its sector's.
	leastGain, leastCutOff = 0.1, 0.2
	// mostShared is how much of a sector's work both of its halves may have to do. More means that the border would run through a crowd.
	mostShared = 0.05
)

// Cluster is what has been measured at one time.
type Cluster struct {
	Nodes   []Node // that are ready to take a sector
	Sectors []Sector
	Centres placement.Centres

	newlyBusy []string // nodes that do not count as busy yet
}

// Node is a node and its processor.
type Node struct {
	Name string
	// Of its Cores, it has lately Used some, and some have been Idle. Other programs have had the rest.
	Cores, Used, Idle float64
}

// Sector is a sector and its cost.
type Sector struct {
	ID        string
	Replicas  []string
	Witnesses []string
	Loads     map[string]float64 // that it puts on each of those, once that is known
	// Halves are the shares of its work that each half would do, near the border too. They are zero if it cannot divide.
	Halves [2]float64
}

// Action is one move, or else one division. The zero value is neither.
type Action struct {
	Move   placement.Move
	Divide string
}

// Advise returns what would best relieve a busy node. A division cannot be undone, so any move goes first.
// If nothing would, it says which sectors need more machines.
func (c Cluster) Advise() (_ Action, shortages []string) {
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), c.isUnmeasured)
	for _, n := range c.busy() {
		if move, found := c.relief(n); found {
			return Action{Move: move}, nil
		}
	}
	for _, n := range c.busy() {
		s := slices.MaxFunc(c.Sectors, func(a, b Sector) int { return cmp.Compare(a.Loads[n.Name], b.Loads[n.Name]) })
		if !c.isBusyOnAll(s) { // a quicker replica shows its pictures
			continue
		}
		why := c.whyNotDivide(s, n)
		if why == "" {
			return Action{Divide: s.ID}, nil
		}
		isShort := !slices.ContainsFunc(s.Replicas, func(node string) bool { return c.Load(node) <= short })
		if why = fmt.Sprintf("sector %s is short of cores, and %s", s.ID, why); isShort && !slices.Contains(shortages, why) {
			shortages = append(shortages, why)
		}
	}
	return Action{}, shortages
}

// Load returns a node's.
func (c Cluster) Load(node string) (load float64) {
	for _, s := range c.Sectors {
		load += s.Loads[node]
	}
	return load
}

// isUnmeasured reports whether a node has a replica that has only just started.
func (c Cluster) isUnmeasured(n Node) bool {
	return slices.ContainsFunc(c.Sectors, func(s Sector) bool { return s.Loads[n.Name] == 0 && slices.Contains(s.Replicas, n.Name) })
}

// busy lists the busiest first.
func (c Cluster) busy() []Node {
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool {
		return c.Load(n.Name) <= Busy || n.Used < leastUsed || slices.Contains(c.newlyBusy, n.Name)
	})
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(c.Load(b.Name), c.Load(a.Name)) })
	return nodes
}

func (c Cluster) isBusyOnAll(s Sector) bool { return hasAll(c.busy(), s.Replicas) }

func hasAll(nodes []Node, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(nodes, func(n Node) bool { return n.Name == name })
	})
}

// relief returns the move off a node after which the busier of the two has the least load. Of equals it takes
// the lighter sector, which catches up sooner, to the node with the most idle cores.
func (c Cluster) relief(from Node) (best placement.Move, found bool) {
	var bestRank []float64
	load := c.Load(from.Name)
	for _, s := range c.Sectors {
		if !slices.Contains(s.Replicas, from.Name) || !hasAll(c.Nodes, s.Replicas) || len(s.Replicas) == 1 {
			continue
		}
		for _, to := range c.Nodes {
			had, added := c.Load(to.Name), s.Loads[from.Name]*slowdown(from, to)
			worst := max(had+added, load-s.Loads[from.Name])
			hasRoom := (had == 0 || had+added <= roomy) && to.Idle >= min(from.Cores*s.Loads[from.Name], to.Cores*roomy)
			if !hasRoom || worst > (1-leastGain)*load || !c.Centres.Allow(slices.Concat(s.Replicas, s.Witnesses), from.Name, to.Name) {
				continue
			}
			if rank := []float64{worst, had + added, -to.Idle}; !found || slices.Compare(rank, bestRank) < 0 {
				best, bestRank, found = placement.Move{Log: s.ID, From: from.Name, To: to.Name}, rank, true
			}
		}
	}
	return best, found
}

// slowdown is how much longer a step is expected to take on another node. Parts of a step use one core, so more cores gain less than fewer lose.
func slowdown(from, to Node) float64 {
	ratio := from.Cores / to.Cores
	return max(ratio, math.Sqrt(ratio))
}

// whyNotDivide returns "" if a division would let some work leave a node.
func (c Cluster) whyNotDivide(s Sector, n Node) string {
	const larger = ": add nodes with more cores"
	switch {
	case len(s.Replicas) == 1:
		return "a move of its only replica would pause its verdicts: use `coastpic move` or `coastpic divide`"
	case s.Halves == [2]float64{}:
		return "cannot divide, as it is one region" + larger
	case s.Halves[0]+s.Halves[1] > 1+mostShared:
		return "its border would run through a crowd" + larger
	case max(s.Halves[0], s.Halves[1]) > 1-leastCutOff:
		return "has too little quiet water to cut off" + larger
	}
	c.Sectors = slices.DeleteFunc(slices.Clone(c.Sectors), func(other Sector) bool { return other.ID == s.ID })
	for _, share := range s.Halves {
		half := Sector{Replicas: s.Replicas, Witnesses: s.Witnesses, Loads: maps.Clone(s.Loads)}
		for node := range half.Loads {
			half.Loads[node] *= share
		}
		c.Sectors = append(c.Sectors, half)
	}
	if _, found := c.relief(n); !found {
		return "no other node has room for a part of it: add nodes"
	}
	return ""
}

// Package planner decides when a sector moves, by what its steps are measured to cost. It only computes.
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
	// leastGain is the share of a node's load that a move must take off it.
	leastGain = 0.1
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
	// Recorders are those of its replicas that run no steps for now. They have no load, but need room for it.
	Recorders []string
	Divisible bool
}

// Advise returns the move that would best relieve a busy node. If none would, it says which sectors need an administrator.
func (c Cluster) Advise() (_ placement.Move, shortages []string) {
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), c.isUnmeasured)
	for _, n := range c.busy() {
		if move, found := c.relief(n); found {
			return move, nil
		}
	}
	for _, n := range c.busy() {
		s := slices.MaxFunc(c.Sectors, func(a, b Sector) int { return cmp.Compare(a.Loads[n.Name], b.Loads[n.Name]) })
		keepsUp := func(node string) bool { return c.Load(node) <= short } // and so shows its pictures
		if !hasAll(c.busy(), s.computing()) || slices.ContainsFunc(s.computing(), keepsUp) {
			continue
		}
		if said := fmt.Sprintf("sector %s is short of cores, and %s", s.ID, c.remedy(s, n)); !slices.Contains(shortages, said) {
			shortages = append(shortages, said)
		}
	}
	return placement.Move{}, shortages
}

func (s Sector) computing() []string {
	return slices.DeleteFunc(slices.Clone(s.Replicas), func(node string) bool { return slices.Contains(s.Recorders, node) })
}

// promised is a node's load if all its recorders had to compute.
func (c Cluster) promised(node string) float64 {
	load := c.Load(node)
	for _, s := range c.Sectors {
		if slices.Contains(s.Recorders, node) {
			load += slices.Max(append(slices.Collect(maps.Values(s.Loads)), 0))
		}
	}
	return load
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
	return slices.ContainsFunc(c.Sectors, func(s Sector) bool { return s.Loads[n.Name] == 0 && slices.Contains(s.computing(), n.Name) })
}

// busy lists the busiest first.
func (c Cluster) busy() []Node {
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool {
		return c.Load(n.Name) <= Busy || n.Used < leastUsed || slices.Contains(c.newlyBusy, n.Name)
	})
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(c.Load(b.Name), c.Load(a.Name)) })
	return nodes
}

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
		if !slices.Contains(s.computing(), from.Name) || !hasAll(c.Nodes, s.Replicas) || len(s.Replicas) == 1 {
			continue
		}
		for _, to := range c.Nodes {
			had, added := c.promised(to.Name), s.Loads[from.Name]*slowdown(from, to)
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

// remedy says what to do for a sector that no move can relieve. A division cannot be undone, and so is left to an administrator.
func (c Cluster) remedy(s Sector, n Node) string {
	switch {
	case len(s.Replicas) == 1:
		return "a move of its only replica would pause its verdicts: use `coastpic move` or `coastpic divide`"
	case !s.Divisible:
		return "cannot divide, as it is one region: add nodes with more cores"
	}
	half := s
	half.Loads = maps.Clone(s.Loads)
	for node := range half.Loads {
		half.Loads[node] /= 2
	}
	c.Sectors = append(slices.DeleteFunc(slices.Clone(c.Sectors), func(other Sector) bool { return other.ID == s.ID }), half, half)
	if _, found := c.relief(n); !found {
		return "no other node has room for a part of it: add nodes"
	}
	return fmt.Sprintf("other nodes have room for a part of it: run `coastpic divide %s`", s.ID)
}

// Package planner decides when a sector moves, changes its recorder or divides, by what its steps are measured to cost. It only computes.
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
	// leastGain is the share of a node's load that a change must take off it. One that is short may fill another, for a greater gain.
	leastGain, leastGainIfShort = 0.1, 0.25
	// MostOfAHalf is the share of a sector's work that a division may leave in one half. Together they cost about 15% more than the whole.
	MostOfAHalf = 0.8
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
	// Recorders are those of its replicas that leave the steps to the others while those are well. Their loads do not count.
	Recorders []string
	Divisible bool
	BytesPerS float64 // that it logs
}

// Action is one change. The zero one is none.
type Action struct {
	// From is a node that is to run no more of a sector's steps, and To the one that will.
	Sector, From, To string
	// Leaves is the node whose replica moves to To, unless that has one. If it is a recorder, From records in its place.
	Leaves string
	Divide bool
}

// Move returns the replica that must move, if any must.
func (a Action) Move() (_ placement.Move, needed bool) {
	return placement.Move{Log: a.Sector, From: a.Leaves, To: a.To}, a.Leaves != ""
}

// Wishes returns the recorders that an action counts on. It names every sector's, so that no other role changes by the way.
// A recorder that leaves is named first, and so records until it has gone.
func (c Cluster) Wishes(a Action) placement.Recorders {
	wishes := placement.Recorders{}
	for _, s := range c.Sectors {
		wishes[s.ID] = slices.Clone(s.Recorders)
		if s.ID == a.Sector && a.Leaves != a.From {
			wishes[s.ID] = append(slices.DeleteFunc(wishes[s.ID], func(node string) bool { return node == a.To }), a.From)
		}
	}
	return wishes
}

// Advise returns the change that would best relieve a busy node, and says which sectors are short of cores if no move would.
func (c Cluster) Advise() (action Action, shortages []string) {
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), c.isUnmeasured)
	for _, n := range c.busy() {
		if relief, found := c.relief(n); found {
			return relief, nil
		}
	}
	for _, n := range c.busy() {
		s := slices.MaxFunc(c.Sectors, func(a, b Sector) int { return cmp.Compare(a.load(n.Name), b.load(n.Name)) })
		if !hasAll(c.busy(), s.computing()) {
			continue
		}
		remedy, divides := c.remedy(s, n)
		if divides && !action.Divide && c.outgrows(s) {
			action = Action{Sector: s.ID, Divide: true}
		}
		keepsUp := func(node string) bool { return c.Load(node) <= short } // and so shows its pictures
		said := fmt.Sprintf("sector %s is short of cores, and %s", s.ID, remedy)
		if !slices.ContainsFunc(s.computing(), keepsUp) && !slices.Contains(shortages, said) {
			shortages = append(shortages, said)
		}
	}
	return action, shortages
}

// outgrows reports whether a sector alone makes each of its nodes busy. A division cannot be undone, so it is never made
// for a node of whose cores other programs have had more than it has.
func (c Cluster) outgrows(s Sector) bool {
	return !slices.ContainsFunc(c.Nodes, func(n Node) bool {
		return slices.Contains(s.computing(), n.Name) && (s.load(n.Name) <= Busy || n.Used < n.Cores-n.Used-n.Idle)
	})
}

func (s Sector) computing() []string {
	return slices.DeleteFunc(slices.Clone(s.Replicas), func(node string) bool { return slices.Contains(s.Recorders, node) })
}

func (s Sector) load(node string) float64 {
	if slices.Contains(s.Recorders, node) {
		return 0
	}
	return s.Loads[node]
}

// Load returns a node's.
func (c Cluster) Load(node string) (load float64) {
	for _, s := range c.Sectors {
		load += s.load(node)
	}
	return load
}

// promised is a node's load if it had to compute all that it records.
func (c Cluster) promised(node string) float64 {
	load := c.Load(node)
	for _, s := range c.Sectors {
		if slices.Contains(s.Recorders, node) {
			load += slices.Max(append(slices.Collect(maps.Values(s.Loads)), 0))
		}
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

// relief returns the change after which the busier of two nodes has the least load. Of equals it takes one that moves nothing,
// and then the lighter sector, which catches up sooner, to the node with the most idle cores.
func (c Cluster) relief(from Node) (best Action, found bool) {
	var bestRank []float64
	load := c.Load(from.Name)
	for _, s := range c.Sectors {
		if !slices.Contains(s.computing(), from.Name) || !hasAll(c.Nodes, s.Replicas) || len(s.Replicas) == 1 {
			continue
		}
		for _, to := range c.Nodes {
			action, possible := c.handOver(s, from.Name, to.Name)
			added, promised := s.Loads[from.Name]*slowdown(from, to), c.promised(to.Name)
			if action.Leaves == "" { // it promises nothing new
				promised = c.Load(to.Name)
			}
			worst := max(c.Load(to.Name)+added, load-s.Loads[from.Name])
			leavesSlack := (promised == 0 || promised+added <= roomy) && worst <= (1-leastGain)*load
			isNeeded := load > short && worst <= (1-leastGainIfShort)*load
			hasCores := s.Loads[to.Name] > 0 || to.Idle >= min(from.Cores*s.Loads[from.Name], to.Cores*roomy)
			if !possible || !hasCores || !leavesSlack && !isNeeded {
				continue
			}
			rank := []float64{worst, promised + added, float64(min(1, len(action.Leaves))), -to.Idle}
			if !found || slices.Compare(rank, bestRank) < 0 {
				best, bestRank, found = action, rank, true
			}
		}
	}
	return best, found
}

// handOver says how a sector's steps can pass from one node to another. It moves a recorder if it can: were a replica that computes
// to leave, the recorder would have to compute meanwhile.
func (c Cluster) handOver(s Sector, from, to string) (_ Action, possible bool) {
	action := Action{Sector: s.ID, From: from, To: to}
	if slices.Contains(s.Recorders, to) {
		return action, true
	}
	for _, action.Leaves = range append(slices.Clone(s.Recorders), from) {
		if c.Centres.Allow(slices.Concat(s.Replicas, s.Witnesses), action.Leaves, to) {
			return action, true
		}
	}
	return action, false
}

// slowdown is how much longer a step is expected to take on another node. Parts of a step use one core, so more cores gain less than fewer lose.
func slowdown(from, to Node) float64 {
	ratio := from.Cores / to.Cores
	return max(ratio, math.Sqrt(ratio))
}

// remedy says what would help a sector that no move can relieve, and whether that is to divide it.
func (c Cluster) remedy(s Sector, n Node) (_ string, divides bool) {
	switch {
	case len(s.Replicas) == 1:
		return "a move of its only replica would pause its verdicts: use `coastpic move` or `coastpic divide`", false
	case !s.Divisible:
		return "cannot divide, as it is one region: add nodes with more cores", false
	}
	c.Sectors = append(slices.DeleteFunc(slices.Clone(c.Sectors), func(other Sector) bool { return other.ID == s.ID }), s.half(), s.half())
	c.Nodes = slices.Clone(c.Nodes)
	for i, to := range c.Nodes {
		if slices.Contains(s.Replicas, to.Name) { // the new half is to have nodes of its own
			c.Nodes[i].Idle = 0
		}
	}
	if _, found := c.relief(n); !found {
		return "no other node has room for a part of it: add nodes", false
	}
	return "other nodes have room for a part of it: if it has not divided in a minute, its work is one crowd, which needs larger nodes", true
}

func (s Sector) half() Sector {
	loads := map[string]float64{}
	for _, node := range s.computing() {
		loads[node] = s.Loads[node] / 2
	}
	s.Loads = loads
	return s
}

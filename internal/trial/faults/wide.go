package faults

import (
	"io"
	"net/url"
	"slices"
	"time"

	"coastpic/client"
)

// With more nodes than replicas, a sector's majority is not the cluster's: one sector can be down while
// its neighbours are up, or run on while the cluster's own records cannot change. And replicas move.

var cutInTwo = kind{name: "partition in two", strike: cutOffPair}

// widen makes every third episode one that only such a cluster can have.
func (d *director) widen(usual []episode, anyPassing func() kind) (episodes []episode) {
	var own []episode
	for pair := range slices.Chunk(usual, 2) {
		if len(own) == 0 {
			own = []episode{
				loseMajorityOfOne(killed), loseMajorityOfOne(frozen), loseMajorityOfOne(cutOff), loseMostNodes(killed), loseMostNodes(cutOff),
				alone(cutInTwo), overlapping(cutInTwo, killed), whileMoving(anyPassing()), whileMoving(emptyDisk),
			}
			d.shuffle(own)
			own = slices.Insert(own, 0, whileMoving(killed)) // first, while there is most to move
		}
		episodes, own = slices.Concat(episodes, own[:1], pair), own[1:]
	}
	return episodes
}

// cutOffPair leaves two nodes with only each other, and so with the majority of some sectors.
func cutOffPair(t target) (mend, error) {
	partner := t
	partner.index = t.others(t.index)[t.chance.IntN(len(t.machines)-1)]
	set := func(c condition) {
		t.setLinks(t.others(t.index, partner.index), c, c)
		partner.setLinks(t.others(t.index, partner.index), c, c)
	}
	set(condition{Cut: true})
	return func() error { set(condition{}); return nil }, nil
}

// loseMajorityOfOne takes two of a sector's replicas, often for longer than a report may wait.
func loseMajorityOfOne(k kind) episode {
	return func(d *director) {
		nodes, spared := d.anySectorsNodes(), d.chance.IntN(d.replicas)
		end := d.strike(k, "of a sector's majority", slices.Delete(nodes, spared, spared+1)...)
		d.wait(3, 25)
		end()
	}
}

func loseMostNodes(k kind) episode {
	return func(d *director) {
		end := d.strike(k, "of most nodes", d.chance.Perm(len(d.machines))[:len(d.machines)/2+1]...)
		d.wait(3, 12)
		end()
	}
}

// whileMoving strikes a node of a sector that is moving. It waits for the cluster to move one unasked,
// and then asks for a rebalance, and then for any move.
func whileMoving(k kind) episode {
	return func(d *director) {
		victim, pick, circumstance := d.victim(), d.chance.Int(), ""
		var nodes []int
		if !d.brisk {
			nodes = d.awaitMove(27 * time.Second)
		}
		if nodes == nil {
			go func() { _ = d.admin.Direct(d.ctx, "/v1/rebalance", io.Discard) }() // the fault may end it
			nodes = d.awaitMove(3 * time.Second)
		}
		if nodes == nil {
			d.askForMove()
			nodes = d.awaitMove(10 * time.Second)
		}
		if nodes != nil {
			victim, circumstance = nodes[pick%len(nodes)], "during a move"
		}
		end := d.strike(k, circumstance, victim)
		d.wait(1, 6)
		end()
	}
}

func (d *director) askForMove() {
	regions := d.regionsAtRest()
	if len(regions) == 0 {
		return
	}
	r := regions[d.moves%len(regions)]
	free := d.others(d.holders(r)...)
	move := url.Values{"sector": {r.Sector}, "from": {r.Replicas[d.moves%d.replicas]}, "to": {d.machines[free[d.moves%len(free)]].member().Name}}
	go func() { _ = d.admin.Direct(d.ctx, "/v1/move?"+move.Encode(), io.Discard) }() // the fault may end it
}

// awaitMove returns the nodes of a sector that is moving, or nil if none began to.
func (d *director) awaitMove(patience time.Duration) []int {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && !d.over(); d.sleep(30 * time.Millisecond) {
		for _, r := range d.regions() {
			// A small log is copied between two looks, and its history follows it.
			if before := d.placed[r.ID]; len(r.Replicas) > d.replicas || before != nil && len(r.Replicas) > 0 && !slices.Equal(before, r.Replicas) {
				return d.holders(r)
			}
		}
	}
	return nil
}

func (d *director) countMoves() {
	if !d.wide() {
		return
	}
	if d.placed == nil {
		d.placed = map[string][]string{}
	}
	for _, r := range d.regionsAtRest() {
		for _, name := range d.placed[r.ID] {
			if !slices.Contains(r.Replicas, name) {
				d.moves++
			}
		}
		d.placed[r.ID] = r.Replicas
	}
}

func (d *director) regionsAtRest() []client.Region {
	return slices.DeleteFunc(d.regions(), func(r client.Region) bool { return len(r.Replicas) != d.replicas })
}

func (d *director) holders(r client.Region) (nodes []int) {
	for _, name := range r.Replicas {
		nodes = append(nodes, d.named(name))
	}
	return nodes
}

// heldMostlyBy returns the regions that have no majority without some nodes.
func (d *director) heldMostlyBy(nodes []int) (ids []string) {
	for _, r := range d.regionsAtRest() {
		if left := slices.DeleteFunc(d.holders(r), func(index int) bool { return slices.Contains(nodes, index) }); len(left) <= d.replicas/2 {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// third returns the node that holds a sector together with two others, or any other if they share none.
func (d *director) third(one, another int) int {
	rest := d.others(one, another)
	if d.wide() {
		for _, r := range d.regionsAtRest() {
			if left := slices.DeleteFunc(d.holders(r), func(index int) bool { return !slices.Contains(rest, index) }); len(left) == 1 {
				return left[0]
			}
		}
	}
	return rest[0]
}

package faults

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/sector"
	"coastpic/internal/trial/promises"
)

// director strikes a cluster with one episode after another. The seed fixes the kinds, their order and
// their lengths. Which node leads, and what is under way when a fault lands, is up to the machine.
type director struct {
	*cluster
	ctx     context.Context
	chance  *rand.Rand
	console *client.Client
	admin   *admin.Client
	kinds   []kind // those that this machine permits
	began   time.Time
	brisk   bool

	faults []promises.Fault
	placed map[string][]string // each region's replicas, as last seen at rest
	moves  int
	err    error // the first fault that could not be made or mended
	stuck  error // why the cluster did not recover
}

// episode is some faults that begin with every node ready, and that are all mended at its end.
type episode func(*director)

// shortSet is the faults that are most likely to give a wrong answer, and that need no privileges.
func shortSet() []episode {
	return []episode{
		overlapping(frozen, clockAhead), forgetfulMajority(oldDisk), loseMajority(cutOff), duringCatchUp(flippedBit, killed),
	}
}

// longSet has every kind alone, and again with others, in an order of its seed's.
func (d *director) longSet() []episode {
	passing := slices.DeleteFunc(slices.Clone(d.kinds), func(k kind) bool { return k.forgets })
	anyPassing := func() kind { return passing[d.chance.IntN(len(passing))] }
	episodes := []episode{rollingRestart, loseMajority(killed), loseMajority(frozen), loseMajority(cutOff), everyNode(killed)}
	for _, k := range d.kinds {
		if episodes = append(episodes, alone(k)); k.forgets {
			episodes = append(episodes, forgetfulMajority(k), duringCatchUp(k, anyPassing()))
		} else {
			episodes = append(episodes, overlapping(k, anyPassing()))
		}
		if d.replicas == 5 {
			episodes = append(episodes, twoAtOnce(k))
		}
		if k.name == powerLost.name {
			episodes = append(episodes, everyNode(k), everyNode(k), whileArchiving(k))
		}
	}
	episodes = append(episodes, whileArchiving(killed), duringCatchUp(killed, killed))
	d.shuffle(episodes)
	if d.wide() {
		return d.widen(episodes, anyPassing)
	}
	return episodes
}

func (d *director) shuffle(episodes []episode) {
	d.chance.Shuffle(len(episodes), func(i, j int) { episodes[i], episodes[j] = episodes[j], episodes[i] })
}

func alone(k kind) episode {
	return func(d *director) {
		end := d.strike(k, "", d.victim())
		d.wait(1, 6)
		end()
	}
}

func overlapping(first, second kind) episode {
	return func(d *director) {
		one := d.victim()
		endFirst := d.strike(first, "overlapping", one)
		d.wait(0, 2)
		endSecond := d.strike(second, "overlapping", d.another(one))
		d.wait(1, 3)
		endFirst()
		d.wait(0, 2)
		endSecond()
	}
}

// twoAtOnce is still a minority of five replicas, even if both disks are lost.
func twoAtOnce(k kind) episode {
	return func(d *director) {
		one := d.victim()
		end := d.strike(k, "of two", one, d.another(one))
		d.wait(1, 6)
		end()
	}
}

// duringCatchUp takes away a node that a returning one is copying from.
func duringCatchUp(first, second kind) episode {
	return func(d *director) {
		returning := d.victim()
		end := d.strike(first, "overlapping", returning)
		d.wait(1, 3)
		end()
		d.wait(0.1, 1.2)
		end = d.strike(second, "overlapping", d.another(returning))
		d.wait(1, 4)
		end()
	}
}

// forgetfulMajority leaves the only memory of some reports on a node that is down, while a node that
// never had them and one that has forgotten them could outvote it.
func forgetfulMajority(k kind) episode {
	return func(d *director) {
		lagging := []int{d.victim()}
		forgetting := d.another(lagging[0])
		remembering := []int{d.third(lagging[0], forgetting)}
		if rest := d.others(lagging[0], forgetting, remembering[0]); d.replicas == 5 {
			lagging, remembering = append(lagging, rest[0]), append(remembering, rest[1])
		}
		endLag := d.strike(cutOff, "overlapping", lagging...)
		d.wait(2, 3)
		endForgetting := d.strike(k, "overlapping", forgetting)
		endKill := d.strike(killed, "overlapping", remembering...)
		endForgetting()
		endLag()
		d.wait(3, 4)
		endKill()
	}
}

func loseMajority(k kind) episode {
	return func(d *director) {
		end := d.strike(k, "of a majority", d.others(d.chance.IntN(len(d.machines)))...)
		d.wait(3, 6)
		end()
	}
}

// longOutage lasts until tracks coast or end, and is followed by time for them to come back.
func longOutage(k kind) episode {
	return func(d *director) {
		end := d.strike(k, "of a majority, for long", d.others(d.chance.IntN(len(d.machines)))...)
		d.wait(8, 35)
		end()
		d.rest(18, 24)
	}
}

func everyNode(k kind) episode {
	return func(d *director) {
		end := d.strike(k, "of all", d.chance.Perm(len(d.machines))...)
		d.wait(0, 3)
		end()
	}
}

// whileArchiving strikes as the nodes close their files of history, which they do at each half minute and midway between.
func whileArchiving(k kind) episode {
	return func(d *director) {
		const stretch = 30 * time.Second
		d.sleep(time.Until(time.Now().Truncate(stretch).Add(stretch)))
		d.wait(0.05, 0.3)
		end := d.strike(k, "while archiving", d.chance.Perm(len(d.machines))[d.chance.IntN(len(d.machines)):]...)
		d.wait(0, 2)
		end()
	}
}

// whileCutting strikes a leader just after it has cut a final.
func whileCutting(k kind) episode {
	return func(d *director) {
		const everyMs = 3000
		victim, pick := d.chance.IntN(len(d.machines)), d.chance.Int()
		if regions := d.regions(); len(regions) > 0 {
			victim = max(0, d.named(regions[pick%len(regions)].Leader))
		}
		untilMs := everyMs - (time.Now().UnixMilli()-sector.CutMs(0, sector.FinalRevision))%everyMs
		d.sleep(time.Duration(untilMs) * time.Millisecond)
		d.wait(0, 0.08)
		end := d.strike(k, "", victim)
		d.wait(1, 3)
		end()
	}
}

func rollingRestart(d *director) {
	for _, index := range d.chance.Perm(len(d.machines)) {
		d.strike(restarted, "", index)()
		if d.recover(); d.over() {
			return
		}
	}
}

// strike begins a fault on some nodes at once, and returns what ends it.
func (d *director) strike(k kind, circumstance string, nodes ...int) (end func()) {
	for _, index := range nodes {
		d.stuck = cmp.Or(d.stuck, d.machines[index].crashed()) // the fault would hide it
	}
	if d.over() {
		return func() {}
	}
	fault := promises.Fault{Kind: k.name, NoMajority: len(d.others(nodes...)) <= d.replicas/2}
	fault.NotAlone = len(nodes) > 1 || circumstance == "overlapping"
	if !fault.NoMajority && len(nodes) > d.replicas/2 {
		fault.NoMajorityIn = d.heldMostlyBy(nodes)
	}
	fault.FromMs = time.Now().UnixMilli()
	if circumstance != "" {
		fault.Kind += ", " + circumstance
	}
	var mends []mend
	for _, index := range nodes {
		m := d.machines[index]
		m.remark(fault.Kind)
		mend, err := k.strike(target{d.cluster, m, index, d.chance})
		if d.err, fault.Where = cmp.Or(d.err, err), fault.Where+m.member().Name; err == nil {
			mends = append(mends, mend)
		}
	}
	if fault.NoMajority || fault.NoMajorityIn != nil {
		const settleMs = 100 // a signal takes a moment to stop a process
		fault.StruckMs = time.Now().UnixMilli() + settleMs
	}
	fault.MostAheadMs = d.mostClocksAhead().Milliseconds()
	return func() {
		fault.UntilMs = time.Now().UnixMilli()
		for _, index := range nodes {
			d.machines[index].remark("end of " + fault.Kind)
		}
		for _, mend := range mends {
			d.err = cmp.Or(d.err, mend())
		}
		d.faults = append(d.faults, fault)
	}
}

// victim is the leader of a region, more often than not.
func (d *director) victim() int {
	index, aimed, pick := d.chance.IntN(len(d.machines)), d.chance.IntN(3) > 0, d.chance.Int()
	if regions := d.regions(); aimed && len(regions) > 0 {
		return max(0, d.named(regions[pick%len(regions)].Leader))
	}
	return index
}

// regions returns none if no node answers soon.
func (d *director) regions() []client.Region {
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	regions, _ := d.console.Regions(ctx)
	return regions
}

func (d *director) another(index int) int { return d.others(index)[d.chance.IntN(len(d.machines)-1)] }

func (d *director) recover() {
	if !d.over() {
		d.stuck = d.awaitReady(d.ctx)
	}
}

func (d *director) over() bool { return errors.Join(d.err, d.stuck, d.ctx.Err()) != nil }

func (d *director) wait(leastS, mostS float64) {
	d.sleep(time.Duration((leastS + d.chance.Float64()*(mostS-leastS)) * float64(time.Second)))
}

// rest is a calm in which a real run shows what a fault has cost. A simulated one goes on, since it pays for each second.
func (d *director) rest(leastS, mostS float64) {
	if !d.brisk {
		d.wait(leastS, mostS)
	}
}

func (d *director) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-d.ctx.Done():
	}
}

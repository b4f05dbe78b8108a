package faults

import (
	"fmt"
	"slices"
	"time"

	"coastpic/internal/trial/virtual"
)

// What only a simulated machine can be made to do.
var (
	killedAmidWork    = kind{name: "kill amid work", strike: crashAmidWork(false)}
	powerLostAmidWork = kind{name: "power loss amid work", strike: crashAmidWork(true)}

	simulatedKinds = []kind{
		killedAmidWork, powerLostAmidWork,
		{name: "old image", strike: restoreImage(false), forgets: true},
		{name: "old image and a reboot", strike: restoreImage(true), forgets: true},
		{name: "failing writes", strike: failDisk(virtual.DiskFault{FailedWrites: 0.05})},
		{name: "failing reads", strike: failDisk(virtual.DiskFault{FailedReads: 0.3})},
	}
)

func (t target) simulated() simulatedMachine { return t.machine.(simulatedMachine) }

func failDisk(fault virtual.DiskFault) func(target) (mend, error) {
	return func(t target) (mend, error) { return t.simulated().failDisk(fault) }
}

// crashAmidWork falls between two writes to the logs, or to history and whatever else a node saves now and then.
func crashAmidWork(cutPower bool) func(target) (mend, error) {
	return func(t target) (mend, error) {
		const mostChanges, patience = 60, 15 * time.Second // about those of one stretch of history
		t.simulated().Crash(virtual.Crash{CutPower: cutPower, AfterChanges: t.chance.IntN(mostChanges), OfLogs: t.chance.IntN(3) == 0, Patience: patience})
		t.remark("it has crashed")
		return t.start, nil
	}
}

// restoreImage puts a snapshot of the volume back. Unlike copied files, that keeps every inode and its time of change.
func restoreImage(reboot bool) func(target) (mend, error) {
	return func(t target) (mend, error) {
		m := t.simulated()
		image := m.DiskImage()
		time.Sleep(time.Duration(t.chance.Int64N(int64(4 * time.Second))))
		if m.ReplaceDisk(image); reboot {
			m.CutPower()
		}
		return t.start, nil
	}
}

// draw returns any episode. A simulated run is short and there are many, so it need not try each kind as longSet does.
func (d *director) draw() episode {
	anyKind := pick(d, d.kinds...)
	passing := pick(d, slices.DeleteFunc(slices.Clone(d.kinds), func(k kind) bool { return k.forgets })...)
	forgetting := pick(d, slices.DeleteFunc(slices.Clone(d.kinds), func(k kind) bool { return !k.forgets })...)
	silencing, ending := pick(d, killed, powerLost, frozen, cutOff), pick(d, killed, powerLost, restarted)
	episodes := []episode{
		alone(anyKind), alone(pick(d, killedAmidWork, powerLostAmidWork)), whileCutting(silencing),
		overlapping(anyKind, passing), overlapping(passing, anyKind), overlapping(silencing, passing),
		duringCatchUp(forgetting, passing), duringCatchUp(ending, anyKind), forgetfulMajority(forgetting), forgetfulMajority(forgetting),
		loseMajority(silencing), everyNode(ending), rollingRestart,
		administering(alone(anyKind)), administering(everyNode(ending)), pick(d, admitAfterReboot, needlessAdmit(silencing), wrongTimeService),
		upgrading(ending, pick(d, nil, everyNode(ending), alone(passing))),
		pick(d, longOutage(silencing), blackout, dividing(nil), dividing(alone(anyKind)), dividing(everyNode(ending))), // these take long
	}
	if d.wide() {
		episodes = append(episodes, loseMajorityOfOne(silencing), loseMostNodes(silencing), overlapping(cutInTwo, ending), whileMoving(anyKind))
	}
	if d.replicas == 5 {
		episodes = append(episodes, twoAtOnce(anyKind), twoAtOnce(forgetting))
	}
	return pick(d, episodes...)
}

func pick[T any](d *director, from ...T) T { return from[d.chance.IntN(len(from))] }

// blackout is a power cut that lasts until every track has been forgotten.
func blackout(d *director) {
	end := d.strike(powerLost, "of all, for minutes", d.others()...)
	d.wait(60, 130)
	end()
	d.wait(15, 20) // for the sites to bear the clocks out
}

// wrongTimeService puts every clock ahead for a moment. A cluster that followed a longer leap would take minutes to check.
func wrongTimeService(d *director) {
	leap := kind{name: "wrong time service", strike: func(t target) (mend, error) { return t.stepClock(30 * time.Second) }}
	var ends []func()
	for index := range d.machines {
		ends = append(ends, d.strike(leap, "overlapping", index))
	}
	d.wait(1, 8)
	for _, end := range ends {
		end()
	}
}

// upgrading restarts each node with a program of other rules. Another episode, unless that is nil, comes in the middle.
func upgrading(by kind, meanwhile episode) episode {
	return func(d *director) {
		d.sleep(time.Until(d.began.Add(warmUp + coolDown))) // the checker recomputes only the first rules' finals
		edition, middle := fmt.Sprint("-edition-", len(d.faults)), d.chance.IntN(len(d.machines))
		for turn, index := range d.chance.Perm(len(d.machines)) {
			d.machines[index].(simulatedMachine).Install(edition)
			d.strike(by, "overlapping", index)() // a sector pauses as its rules change
			if d.wait(1, 4); turn == middle && meanwhile != nil {
				meanwhile(d)
			}
		}
	}
}

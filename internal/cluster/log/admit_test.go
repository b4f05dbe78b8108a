package log

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// The node with the old history never restarts here: it runs all along, behind a partition.
func TestAnOldHistoryThatKeptRunningIsFenced(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	old := b.copyDisk()
	a.write(40)
	a.cutOff(true)
	kill(b)
	b.restoreDisk(old)
	must(t, Admit(b.spec.Dir))
	clear(cl.acknowledged["r01"])
	start(b, c)
	c.write(5)

	// With only the logs' links back, it has no way to hear the news. c is down, so b would vote for it.
	kill(c)
	for _, l := range []*link{a.links["n2"][1], b.links["n1"][1]} {
		l.cut.Store(false)
	}
	tempt(b)
	a.cutOff(false)
	a.awaitSaying("sets its logs aside")
	start(c)
	cl.check(a, b, c)
}

// The two missing nodes are the majority of one log, whose records must survive, and one has
// another history of another log, which must not.
func TestTwoMissingNodesAreFencedAndKeepWhatOnlyTheyHold(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 5, 5, 3)
	cl.check(cl.nodes...)
	admitted, lagging, missing := cl.nodes[0], cl.nodes[1], cl.nodes[3:]
	logs := admitted.status().Logs
	i := slices.IndexFunc(logs, func(r State) bool {
		return slices.Contains(r.Replicas, "n1") && slices.Contains(r.Replicas, "n2") && r.Replicas[2] > "n3"
	})
	forked := logs[i].ID
	kill(lagging)
	old := admitted.copyDisk()
	missing[0].write(20)
	kill(admitted, missing[0], missing[1])
	admitted.restoreDisk(old)
	must(t, Admit(admitted.spec.Dir))
	clear(cl.acknowledged[forked])
	start(admitted, lagging)
	admitted.awaitSaying("has let a log go on")
	for range 5 {
		eventually(t, func() error { return cl.nodes[2].send("Append", forked, patience/10) })
	}

	start(missing...)
	cl.check(cl.nodes...)
}

// Only an override can give replicas different histories. The node with the old one must not vote with it,
// as its term may be the higher.
func TestAReplicaWithAnotherHistoryIsReplaced(t *testing.T) { replaceAnotherHistory(t, 4, awaitReady) }

// The same, with no wait for the admitted node to catch up.
func TestAnotherHistoryIsReplacedHoweverEarlyItReturns(t *testing.T) {
	replaceAnotherHistory(t, 0, func(...*process) {})
}

func replaceAnotherHistory(t *testing.T, elections int, awaitAdmitted func(...*process)) {
	t.Parallel()
	cl := startCluster(t, 3, 1, 3)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	kill(c)
	old := b.copyDisk()
	a.write(200)
	for range elections { // each raises the term
		kill(a, b)
		start(a, b)
		a.write(1)
	}
	kill(a, b)
	b.restoreDisk(old)
	must(t, Admit(b.spec.Dir))
	clear(cl.acknowledged["r01"])
	start(b, c)
	c.write(300)
	awaitAdmitted(b)

	start(a)
	a.awaitSaying("sets its logs aside")
	cl.check(a, b, c)
}

// A copy of a disk is as doubtful as a disk after a reboot, so copies stand in for one.
func TestDoubtfulDisksRestartTogetherOrByOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, 3)
	reboot := func() {
		kill(c.nodes...)
		for _, p := range c.nodes {
			p.restoreDisk(p.copyDisk())
		}
	}
	stop := writeMeanwhile(c.nodes...)
	c.nodes[0].write(10)
	reboot()
	stop()
	start(c.nodes...)
	c.check(c.nodes...)

	reboot()
	start(c.nodes[:2]...)
	for _, p := range c.nodes[:2] {
		p.awaitRefusal("only n3 can say")
		kill(p) // a restart must not settle the doubt
		start(p)
		p.awaitRefusal("only n3 can say")
	}
	for _, p := range c.nodes[:2] {
		must(t, Admit(p.spec.Dir))
	}
	c.check(c.nodes[:2]...)
}

func TestAnOverrideRevivesAnEmptyDiskBesideOneSurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, 3)
	c.check(c.nodes...) // so the survivor has everything
	emptied := c.nodes[1]
	kill(c.nodes[0], emptied)
	must(t, os.RemoveAll(emptied.spec.Dir))
	start(emptied)
	emptied.awaitRefusal("its disk is empty")
	must(t, Admit(emptied.spec.Dir))
	c.check(c.nodes[1:]...)
}

// With b's vote c could be elected over a, whose store is out of reach for a while.
func TestAnOverrideLosesNothingWhileTheOthersArePresentAndSound(t *testing.T) {
	cl, a, b, c := lagging(t)
	kill(c)
	a.write(20)
	a.cutStoreOff(true)
	kill(b)
	must(t, os.RemoveAll(b.spec.Dir))
	start(b, c)
	awaitHearingAll(b)
	must(t, Admit(b.spec.Dir))
	tempt(c)
	a.cutStoreOff(false)
	cl.check(a, b, c)
}

func awaitHearingAll(p *process) {
	eventually(p.c.t, func() error {
		nodes := p.status().Nodes
		if len(nodes) == 0 || slices.ContainsFunc(nodes, func(n NodeState) bool { return !n.Reachable }) {
			return errors.New("some node is not heard")
		}
		return nil
	})
}

// A wrong clock keeps the node from being ready, and that must not keep the word in force for the next fault.
func TestAnOverrideIsSpentOnceItsLogsGoOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	p := c.nodes[0]
	must(t, p.call("StepClock", Order{Duration: time.Hour}, nil))
	p.awaitRefusal("clock")
	must(t, Admit(p.spec.Dir))
	eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(p.spec.Dir, admitFile)); err == nil {
			return errors.New("the word still holds")
		}
		return nil
	})
}

// One log has lost most of its nodes, so the word stays. It was spent for the others, and a new process must not revive it.
func TestAnOverrideStaysSpentThroughARestart(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 5, 2, 3)
	admitted, doubted := cl.nodes[0], cl.nodes[1]
	old := doubted.copyDisk()
	cl.check(cl.nodes...)
	kill(cl.nodes[3:]...)
	eventually(t, func() error {
		if !slices.ContainsFunc(admitted.status().Logs, func(s State) bool { return s.Leader == "" && slices.Contains(s.Replicas, "n1") }) {
			return errors.New("each of its logs still has a leader")
		}
		return nil
	})
	must(t, Admit(admitted.spec.Dir))
	eventually(t, admitted.hasSpentTheWord)
	kill(cl.nodes[:3]...)
	doubted.restoreDisk(old)
	start(admitted, doubted, cl.nodes[3], cl.nodes[4])
	if within(15*time.Second, func() error { return admitted.send("Append", "r01", time.Second) }) == nil {
		t.Error("a later fault has been overridden too")
	}
}

func (p *process) hasSpentTheWord() error {
	if text, _ := os.ReadFile(filepath.Join(p.spec.Dir, spentFile)); !bytes.Contains(text, []byte(`"r01":true`)) {
		return errors.New("the word is not spent for the first log")
	}
	return nil
}

// The node hears the others' beats, but nothing that it proposes gets to them. They go on, and later both fail.
func TestAnOverrideIsSpentOnANodeThatCannotReachItsLeader(t *testing.T) {
	cl, admitted, absent, emptied := lagging(t)
	admitted.cutStoreOff(true)
	absent.write(1)
	must(t, Admit(admitted.spec.Dir))
	stop := writeMeanwhile(absent)
	_ = within(patience, admitted.hasSpentTheWord) // or else the check shows what that loses
	stop()
	kill(absent, emptied)
	must(t, os.RemoveAll(emptied.spec.Dir))
	admitted.cutStoreOff(false)
	start(emptied)
	tempt(admitted)
	tempt(admitted)
	start(absent)
	cl.check(cl.nodes...)
}

// A leader that has just died is still in the last beats, and the word must not be spent on it.
func TestAnOverrideThatIsGivenJustAfterTheLeaderDiedCounts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.check(c.nodes...) // so the survivor has everything
	leader := c.leaderOfFirst()
	survivor, emptied := c.nodes[(leader+1)%3], c.nodes[(leader+2)%3]
	kill(c.nodes[leader], emptied)
	must(t, Admit(survivor.spec.Dir))
	must(t, os.RemoveAll(emptied.spec.Dir))
	time.Sleep(silentAfter) // the word waits while a node checks its disk
	start(emptied)
	c.check(survivor, emptied)
}

// n3 is being drained, and the word waits for it or n2, though the other two are most of the wanted nodes.
func TestAnOverrideDuringAMoveCountsOnceALostNodeIsStartedOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	cl := startCluster(t, 5, 1, 3)
	n1, n2, n3, n4 := cl.nodes[0], cl.nodes[1], cl.nodes[2], cl.nodes[3]
	cl.check(cl.nodes...) // so the survivor has everything
	kill(n3)
	n4.cutStoreOff(true)
	n1.place("n1 n2 n4")
	eventually(t, func() error {
		if !slices.Contains(n1.status().Logs[0].Replicas, "n4") {
			return errors.New("the move has not begun")
		}
		return nil
	})
	kill(n2)
	n4.cutStoreOff(false)
	must(t, os.RemoveAll(n3.spec.Dir))
	start(n3)
	must(t, Admit(n1.spec.Dir))
	cl.check(n1, n4)
}

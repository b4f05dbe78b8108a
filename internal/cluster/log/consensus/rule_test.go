package consensus

import (
	"maps"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ledByA begins most scripts. Where one crashes a bystander, that is so that it remembers nothing of the bad disk.
const ledByA = "smooth calm hand:a . "

// Each script must do no harm under all the rules, and must do this harm without one of them.
var waivers = map[string]struct {
	rule   rule
	harm   harm
	script string
}{
	"a new log is a new member":       {newLogNewMember, unsound, ledByA + "cut:c . off:a empty:b crash:c heal . . ."},
	"unproven disks are doubted":      {doubtUnprovenDisks, lost, ledByA + "image:b cut:c . off:a restore:b heal . . ."},
	"every member is asked":           {askEveryMember, lost, ledByA + "image:b cut:c . off:a restore:b crash:c heal . . ."},
	"the doubted abstain":             {abstainInTerm, unsound, ledByA + "image:b cut:a elected kill:c restore:b on:c heal apart:ac . ."},
	"a learner catches up first":      {promoteCaughtUp, unsound, ledByA + "empty:b amended amended crash:ac amended cut:b , crash:ac heal . ."},
	"peers remember commits":          {rememberCommits, broken, ledByA + "image:b . rewind:b . ."},
	"repeats are dropped":             {dropRepeats, doubled, "calm . . ."},
	"readers wait for a fresh commit": {readAfterFreshCommit, stale, ledByA + "kill:c . on:c ."},
	"a log is founded with all":       {foundWithAll, stalled, "smooth full:c . . . crash:c on:c empty:a"},
	"the doubted copy to their floor": {
		copyToFloor, lost, ledByA + "image:b cut:c . kill:a restore:b crash:c heal apart:ac on:a . .",
	},
	"the newest roster is asked": {
		askNewestRoster, lost, ledByA + "image:b want:bde . . . . cut:d . off:e restore:b crash:acd heal . . .",
	},
	"the newest roster is obeyed": {
		obeyNewestRoster, stalled, ledByA + "want:abd amended amended amended amended apart:ab apart:ad wait:30 empty:a",
	},
	// b's disk is emptied and then put back, while its removal waits for c.
	"a removal in the log is awaited":         {readAllItHeld, voteless, ledByA + "image:b full:c empty:b . restore:b . ."},
	"a removal on its way to the disk counts": {readAsNewestVoter, voteless, ledByA + "image:b full:c empty:b . restore:b wait:25 full:b on:c . ."},
	"a removed leader resigns":                {resignIfRemoved, stalled, ledByA + "image:b full:c empty:b . restore:b wait:15 , cut:a crash:ac on:c . ."},
	// c wins a term that it never syncs, and then wins it again.
	"a candidate syncs first": {
		syncBeforeStanding, unsound, ledByA + "full:c hand:c elected cut:c crash:c on:c wait:3 heal . .",
	},
	// b acknowledges records that a never syncs, and forgets them. c answers b, and only then gets them, which commits them.
	"restarts are asked again": {
		askAgainAfterRestarts, lost,
		ledByA + "image:b apart:ac full:a wait:12 apart:ab restore:b crash:c wait:28 heal apart:ab apart:bc wait:15 kill:a heal cut:c on:a . .",
	},
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, test := range waivers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				if _, failed := simulate(seed, 3, 0, test.script); failed != nil {
					t.Fatalf("under all the rules, with seed %d, %s: %s", seed, failed.harm, failed.what)
				}
				if _, failed := simulate(seed, 3, test.rule, test.script); failed != nil && failed.harm == test.harm {
					t.Logf("with seed %d, %s", seed, failed.harm)
					return
				}
			}
			t.Error("its removal went unnoticed")
		})
	}
}

func TestAnOldDiskCatchesUpWithOrWithoutALeader(t *testing.T) {
	for seed := range uint64(20) {
		if _, failed := simulate(seed, 3, 0, ledByA+"image:b . restore:b apart:ac . . ."); failed != nil {
			t.Errorf("alone, with seed %d, %s: %s", seed, failed.harm, failed.what)
		}
		w := newWorld(seed, 3, 0)
		w.play(ledByA + "hand:c image:b .")         // so c has every record
		w.node("b").images = w.node("b").images[1:] // the first is empty
		w.spoil("empty", w.node("a"))
		w.spoil("restore", w.node("b"))
		saved := maps.Clone(w.records)
		w.play(". . . .")
		w.node("c").do(func(g *Group) { g.Admit(firstSequence) }) // nothing shows that c has them all
		w.recover()
		for sequence, id := range saved {
			if w.records[sequence] != id {
				t.Fatalf("with seed %d, record %d is lost", seed, sequence)
			}
		}
	}
}

func TestACopyFromBelowTheFloorReplacesNothing(t *testing.T) {
	w := newWorld(1, 3, 0)
	w.play(ledByA + "off:b . on:b")
	b := w.node("b").group
	for !b.floored {
		w.run(1)
	}
	before, rival := b.state, b.state.Replica
	entry := &pb.Entry{Term: new(before.Last.Term), Index: new(before.Last.Index + 1)}
	rival.put(entry)
	if b.takeCopy(rival, []*pb.Entry{entry}); b.state.Last != before.Last {
		t.Errorf("with a floor of %v, it copied a log that ends at %v", b.floor, rival.Last)
	}
}

func TestTwoBadDisksDoNotGoOnWithoutRecordsThatAreKnownToBeLost(t *testing.T) {
	w := newWorld(1, 3, 0)
	w.play(ledByA + "image:b apart:ac .") // c gets no records, and hears from b that there are some
	w.node("b").images = w.node("b").images[1:]
	w.spoil("empty", w.node("a"))
	w.spoil("restore", w.node("b"))
	before := len(w.leaders)
	if w.play("heal . . ."); len(w.leaders) > before {
		t.Error("a leader was elected")
	}
}

func TestMostDisksKnownToBeBadDoNotGoOnWithoutRecordsThatNobodyRemembers(t *testing.T) {
	for _, first := range []string{"empty", "shorten"} {
		for seed := range uint64(20) {
			w := newWorld(seed, 3, 0)
			w.play(ledByA + "image:a image:b cut:c .") // c hears of no record
			for _, name := range []string{"a", "b"} {
				w.node(name).images = w.node(name).images[1:]
			}
			w.spoil(first, w.node("a"))
			w.spoil("shorten", w.node("b"))
			before := len(w.leaders)
			if w.play("heal . . ."); len(w.leaders) > before {
				t.Errorf("after %s, with seed %d, a leader was elected", first, seed)
			}
		}
	}
}

// Only c can tell either that it is old, and it may tell one long before the other.
func TestMostDisksThatAPeerKnowsToBeOldDoNotGoOn(t *testing.T) {
	for _, mending := range []string{"heal", "heal apart:bc . . . heal"} {
		for seed := range uint64(20) {
			w := newWorld(seed, 3, 0)
			w.play(ledByA + "image:a image:b . cut:c . .")
			for _, n := range w.named("ab") {
				n.images = n.images[1:]
				w.spoil("restore", n)
			}
			before := len(w.leaders)
			if w.play(mending + " . . ."); len(w.leaders) > before {
				t.Errorf("after %q, with seed %d, a leader was elected", mending, seed)
			}
		}
	}
}

func TestALogOfAnotherClusterReplacesNothing(t *testing.T) {
	w := newWorld(1, 3, 0)
	w.play(ledByA)
	rival := *w.roster
	rival.Epoch.Mark++
	w.node("a").do(func(g *Group) { g.Hear("d", Beat{Life: 1, Count: 1, Roster: &rival}) })
	if w.roster.Epoch == rival.Epoch {
		t.Error("it was taken for the newer")
	}
}

// The limits are in simulated time, with links of 10 to 20 ms each way and syncs as long.
func TestNoFaultOfOneNodeHoldsWritesForLong(t *testing.T) {
	for _, fault := range []string{"kill", "off", "freeze", "cut", "deaf", "unheard", "full", "empty"} {
		for seed := range uint64(20) {
			replicas := []int{3, 5}[seed%2]
			w := newWorld(seed, replicas, 0)
			w.play(ledByA + ", " + fault + ":a")
			if gap := w.longestGap(); gap > stepsPerSecond {
				t.Errorf("%s, seed %d: nothing was confirmed for %d0 ms", fault, seed, gap)
			}
			w.play("heal on:a")
			if gap := w.longestGap(); gap > stepsPerSecond/2 {
				t.Errorf("the end of %s, seed %d: nothing was confirmed for %d0 ms", fault, seed, gap)
			}
		}
	}
}

// longestGap runs for 3 s.
func (w *world) longestGap() (longest int) {
	for gap, until := 0, w.now+3*stepsPerSecond; w.now < until; longest = max(longest, gap) {
		before := w.confirmed
		if w.run(1); w.confirmed > before {
			gap = 0
		}
		gap++
	}
	return longest
}

func TestAReplicaThatIsGivenNoCopyJoinsAnew(t *testing.T) {
	w := newWorld(1, 3, 0)
	w.play(ledByA + "off:b . on:b")
	before := w.roster.on("b").ID
	w.noCopies = true
	if w.recover(); w.roster.on("b").ID == before {
		t.Error("it is the same member")
	}
}

// c has a copy of b's disk, as it would say in its beats.
func TestALeaderEnrolsNoIDTwice(t *testing.T) {
	w := newWorld(1, 3, 0)
	w.play(ledByA + "off:c")
	a, copied := w.node("a"), w.roster.on("b").ID
	for count := range uint64(50) {
		a.do(func(g *Group) {
			g.Hear("c", Beat{Life: 1, Count: count + 1, Roster: g.state.Roster, ID: copied, Answers: map[string]Answer{"a": {Question: g.question}}})
		})
		w.run(2 * stepsPerTick)
	}
	if w.roster.on("c").ID != 0 {
		t.Errorf("the roster is %+v", *w.roster)
	}
}

// b and c have voted while the links were slow, for a candidate that then died.
func TestAnElectionWaitsNoLongerOnceTheLinksAreQuickAgain(t *testing.T) {
	const slowPatienceTicks = 120
	w := newWorld(1, 3, 0)
	w.play(ledByA + "off:a wait:5")
	for _, n := range w.named("bc") {
		n.do(func(g *Group) { g.stand(); g.Tick(slowPatienceTicks); g.votes = 2; g.noteVote(1) })
	}
	w.play("apart:bc wait:5 heal")
	if gap := w.longestGap(); gap > 5*stepsPerSecond/2 {
		t.Errorf("nothing was confirmed for %d0 ms", gap)
	}
}

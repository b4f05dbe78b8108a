package consensus

import "testing"

func TestRebootedReplicasOfFiveRejoinBesideADeadOne(t *testing.T) {
	rejoin := func(seed uint64, waived rule) bool {
		w := newWorld(seed, 5, waived)
		w.play(ledByA + "off:e reboot:d . . . . . . reboot:c . . . . . .")
		return w.node("c").group.current && w.node("d").group.current
	}
	for seed := range uint64(10) {
		if !rejoin(seed, 0) || rejoin(seed, leaveWhenStuck) {
			t.Errorf("with seed %d, leaving does not decide whether they rejoin", seed)
		}
	}
}

// admitted leaves a, b and c to go on without d and e.
func admitted(seed uint64, waived rule) *world {
	w := newWorld(seed, 5, waived)
	w.play(ledByA + "off:* on:abc . . . .")
	w.node("a").do(func(g *Group) { g.Admit(firstSequence) })
	w.play(". . . hand:a .")
	return w
}

func TestAfterAnAdmitARecordNeedsThreeOfFiveAndAnyThreeWillDo(t *testing.T) {
	for seed := range uint64(10) {
		w := admitted(seed, 0)
		w.play("full:c . . . kill:c .") // the ledger counts the copies of each record
		before := w.confirmed
		if w.play("on:d . . ."); w.confirmed == before || !w.node("d").group.current {
			t.Errorf("with seed %d, nothing is confirmed once d has returned", seed)
		}
	}
	defer func() {
		if failed, _ := recover().(*failure); failed == nil || failed.harm != lost {
			t.Errorf("without the rule, the ledger found %v", failed)
		}
	}()
	admitted(0, saveOnMostWanted).play("full:c . .")
}

func TestAnAdmitBeginsAfterAHistoryThatIsLongerThanEveryLog(t *testing.T) {
	for _, beyond := range []uint64{0, 1} {
		w := newWorld(1, 3, 0)
		w.play(ledByA + "off:* on:ab . . . .")
		a := w.node("a").group
		first := max(a.state.next(), w.node("b").group.state.next()) + beyond
		if a.Admit(first); a.state.Roster.First != first*beyond {
			t.Errorf("with a history %d records longer, the charter is %+v", beyond, a.state.Roster)
		}
	}
}

// The log is being moved from a to d. c and d are most of the wanted nodes, but a and b still commit without them.
func TestAnAdmitDuringAMoveDoesNotForkALogThatGoesOnElsewhere(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3, 0)
		w.play(ledByA + "full:d want:bcd . apart:ac apart:ad apart:ae apart:bc apart:bd apart:be on:d . . . . .")
		c, before := w.node("c").group, w.confirmed
		if w.play("."); w.confirmed == before || !c.state.Roster.wants("d") {
			t.Fatalf("with seed %d, a and b do not go on, or c has not heard of the move", seed)
		}
		if c.Admit(firstSequence) {
			t.Fatalf("with seed %d, c and d begin a second history", seed)
		}
		w.play("off:ab")
		w.spoil("empty", w.node("b"))
		if w.play("heal . . . ."); !c.Admit(firstSequence) {
			t.Errorf("with seed %d, they cannot go on once b is started on an empty disk", seed)
		}
	}
}

// The log has four voters on its way from c to d. c and d are cut off before they hear that the removal of c is committed.
func TestAnAdmitDoesNotForkALogWhoseMoveHasGoneOneStepFurtherElsewhere(t *testing.T) {
	unheard := 0
	for seed := range uint64(10) {
		w := newWorld(seed, 3, 0)
		w.play(ledByA + "want:abd")
		a, c := w.node("a").group, w.node("c").group
		for began := w.now; a.state.Roster.on("c").ID != 0 && w.now-began < 10*stepsPerSecond; {
			w.run(1)
		}
		w.play("apart:ac apart:ad apart:ae apart:bc apart:bd apart:be . . . . .")
		before := w.confirmed
		if w.play("."); w.confirmed == before {
			t.Fatalf("with seed %d, a and b do not go on", seed)
		}
		unheard += count(len(c.state.Roster.Voters()) == 4)
		if c.Admit(firstSequence) {
			t.Errorf("with seed %d, c and d begin a second history", seed)
		}
	}
	if unheard == 0 {
		t.Error("c has always heard of its removal")
	}
}

// a and b are most of the voters that an earlier admit has left, and f is wanted, so they can give it a third copy.
func TestTheAbsentMaySaveWithANodeThatHasYetToJoin(t *testing.T) {
	r := charter(1, []string{"a", "b", "x"}, 0)
	r.Short, r.Wanted = true, []string{"a", "b", "c", "d", "f"}
	if !r.savesWithout([]string{"c", "d", "x"}) || r.savesWithout([]string{"c", "f", "d", "x"}) {
		t.Error("the absence of f does not decide whether they could")
	}
}

// A replica that has left counts as a lost disk until it votes again, so one more is a lost majority.
func TestALostDiskBesideAReplicaThatHasLeftWaitsForAnAdmit(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3, 0)
		w.play(ledByA + "off:b . on:b")
		w.noCopies = true
		for began := w.now; w.roster.on("b").ID != 0 && w.now-began < 30*stepsPerSecond; {
			w.run(1)
		}
		w.spoil("empty", w.node("c"))
		w.play(". . . . . .")
		admitted := false
		if w.node("a").do(func(g *Group) { admitted = g.Admit(firstSequence) }); !admitted {
			t.Fatalf("with seed %d, the log goes on by itself, or takes no admit", seed)
		}
		w.noCopies = false
		w.recover()
	}
}

package archive

import (
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// One replica of three miscomputes once. Another, which was restarting, must not take that state from it:
// the two would then be a majority, and the sound replica would stand down and take it too.
func TestARestartDoesNotTakeACheckpointThatOnlyOneReplicaVouchesFor(t *testing.T) {
	w := newWorld(t, 3)
	faulty, restarting := w.replicas[0], w.replicas[1]
	w.run(20)
	restarting.stop()
	w.replicas = w.replicas[2:]
	w.runWithFaulty(faulty, 27)
	w.eventually("it closes its stretch", func() bool { return faulty.shelf.Has(beginMs + 2*stretchMs) })
	faulty.offer(t.Context())
	w.replicas = []*testReplica{faulty, restarting, w.replicas[0]}
	restarting.start()
	restarting.follow() // which holds its pictures against those of the log
}

// runWithFaulty is run for a replica that is not among the world's, and that miscomputes from second 30 on.
func (w *world) runWithFaulty(faulty *testReplica, seconds int) {
	for range seconds {
		w.run(1)
		w.must(w.log.Follow(w.Context(), "", faulty.next, func(entry log.Entry) error {
			record, err := packed.Decode(entry.Data)
			seen := record
			if entry.StampMs == beginMs+30_100 { // its memory fails, and it takes a site to be quarantined
				seen = sector.Record{Act: &api.Act{ID: "fault", Kind: api.Quarantine, SiteID: "b"}}
			}
			outcome := faulty.state.Apply(entry.StampMs, seen)
			faulty.Add(entry.Sequence, entry.StampMs, record, outcome)
			for _, cut := range outcome.Cuts {
				if cut.Eager() {
					faulty.Computed(cut)
				}
			}
			faulty.next++
			return err
		}))
		if len(faulty.bookmarks) > 0 {
			w.must(faulty.saveBookmark(w.Context(), <-faulty.bookmarks))
		}
		w.eventually("its writer keeps up", func() bool { return len(faulty.queue.items) == 0 })
	}
}

func TestARestartDoesNotTakeABookmarkThatAnotherReplicaDisputes(t *testing.T) {
	w := newWorld(t, 3)
	all := w.replicas
	w.run(20)
	all[1].stop()
	w.replicas = all[2:]
	w.runWithFaulty(all[0], 22)
	w.replicas = all
	all[1].start()
	all[1].follow()
}

func TestAReplicaThatStandsDownReplacesEveryStretchThatDiffers(t *testing.T) {
	w := newWorld(t, 3)
	all, faulty := w.replicas, w.replicas[0]
	w.run(20)
	all[1].stop()
	w.replicas = all[2:]
	w.runWithFaulty(faulty, 90)
	w.eventually("it closes its stretch", func() bool { return faulty.shelf.Has(beginMs + 6*stretchMs) })
	faulty.offer(t.Context())
	w.replicas = all
	w.trim() // which must leave what is disputed
	all[1].start()
	all[1].follow()
	faulty.Distrust()
	var err error
	faulty.state, faulty.next, err = faulty.Recover(t.Context())
	w.must(err)
	w.run(1)
	faulty.requireWhole(7)
}

func TestAReplicaCopiesTheStretchThatItPolledAndNoOther(t *testing.T) {
	const disputedMs = beginMs + 2*stretchMs
	w, away, sound := disputedWorld(t)
	polled, err := sound.shelf.Seal(disputedMs)
	w.must(err)
	away.start()
	sound.stop()
	if _, err := away.obtain(t.Context(), polled.Entry(), nil); err == nil || away.shelf.Has(disputedMs) {
		t.Error("the faulty replica's copy was taken for the sound one's")
	}
}

// disputedWorld has a faulty replica, one that has been down since before the fault, and a sound one.
func disputedWorld(t *testing.T) (w *world, away, sound *testReplica) {
	w = newWorld(t, 3)
	all := w.replicas
	w.run(20)
	all[1].stop()
	w.replicas = all[2:]
	w.runWithFaulty(all[0], 27)
	w.eventually("it closes its stretch", func() bool { return all[0].shelf.Has(beginMs + 2*stretchMs) })
	all[0].offer(t.Context())
	w.replicas = all
	return w, all[1], all[2]
}

// A replica votes with the stretches on its disk, so a copy would give one side a majority.
func TestAReaderMakesNoReplicaCopyADisputedStretch(t *testing.T) {
	_, away, _ := disputedWorld(t)
	away.start()
	if seal, _ := away.checkWhole(t.Context(), beginMs+2*stretchMs); away.shelf.Has(beginMs + 2*stretchMs) {
		t.Errorf("it has copied the final %+v, which it has neither computed nor polled", seal.Final)
	}
}

func TestARestartBesideOnlyAFaultyReplicaDoesNotTakeItsState(t *testing.T) {
	_, away, sound := disputedWorld(t)
	sound.stop()
	away.start()
	away.follow()
}

func TestAReaderMakesNoReplicaCopyAStretchOnOneWord(t *testing.T) {
	_, away, sound := disputedWorld(t)
	sound.stop()
	away.start()
	if _, _ = away.checkWhole(t.Context(), beginMs+2*stretchMs); away.shelf.Has(beginMs + 2*stretchMs) {
		t.Error("it has copied the faulty replica's stretch, and will vote with it")
	}
}

// Otherwise it would never catch up, and the log would never be trimmed.
func TestAReplicaThatIsOverwhelmedTakesItsOnlyPeersWord(t *testing.T) {
	w := newWorld(t, 3)
	w.run(20)
	away := w.replicas[1]
	away.stop()
	w.replicas[2].stop()
	w.run(27)
	away.start()
	for _, overwhelmed := range []bool{false, true} {
		away.config.Overwhelmed = func(int) bool { return overwhelmed }
		newest, err := away.newest(t.Context())
		if w.must(err); (newest.StartMs == beginMs+2*stretchMs) != overwhelmed {
			t.Errorf("overwhelmed: %v; it goes on from stretch %d", overwhelmed, (newest.StartMs-beginMs)/stretchMs)
		}
	}
}

// takeOnOneWord has an overwhelmed replica list what its only running peer has computed, and returns the doubts.
func (r *testReplica) takeOnOneWord() []catalogue.Doubt {
	w := r.world
	r.start()
	r.config.Overwhelmed = func(int) bool { return true }
	var err error
	r.state, r.next, err = r.Recover(w.Context())
	w.must(err)
	r.config.Overwhelmed = nil
	r.logged.mayAdd.Store(true)
	r.offer(w.Context())
	return r.lastRead().Doubts
}

// checkWhenCalm returns the doubts that are left.
func (r *testReplica) checkWhenCalm() []catalogue.Doubt {
	checker := r.newChecker()
	checker.troubled = time.Time{}
	checker.pass(r.world.Context())
	return r.lastRead().Doubts
}

func TestAStretchOnOneWordIsUnverifiedUntilAnotherComputesItAndADifferenceIsNamed(t *testing.T) {
	w := newWorld(t, 3)
	all, faulty, away := w.replicas, w.replicas[0], w.replicas[1]
	w.run(20)
	away.stop()
	all[2].stop()
	w.replicas = nil
	w.runWithFaulty(faulty, 27) // its second stretch is sound, and its third is not
	w.eventually("it closes its stretch", func() bool { return faulty.shelf.Has(beginMs + 2*stretchMs) })
	faulty.offer(t.Context())
	w.replicas = all

	doubts := away.takeOnOneWord()
	if len(doubts) != 1 || doubts[0].FromMs != beginMs+stretchMs || stretchOf(doubts[0].ToMs) != beginMs+2*stretchMs || doubts[0].ComputedBy != faulty.name {
		t.Fatalf("two stretches rest on one word, and these are unverified: %+v", doubts)
	}
	if left := faulty.checkWhenCalm(); !slices.Equal(left, doubts) {
		t.Fatalf("a replica has verified itself: %+v", left)
	}
	away.checkWhenCalm()
	if left := away.status().Unverified; len(left) != 1 || left[0].FromMs != beginMs+2*stretchMs || left[0].DisputedBy != away.name {
		t.Errorf("the status should name the third stretch alone, as disputed, and has %+v", left)
	}
}

func TestAReplicaThatReturnsDisputesWhatWasListedOnAFaultyOnesWord(t *testing.T) {
	w := newWorld(t, 3)
	all, faulty, away, sound := w.replicas, w.replicas[0], w.replicas[1], w.replicas[2]
	w.run(20)
	away.stop()
	w.replicas = nil // the sound one is cut off
	w.runWithFaulty(faulty, 27)
	w.eventually("it closes its stretch", func() bool { return faulty.shelf.Has(beginMs + 2*stretchMs) })
	faulty.offer(t.Context())
	w.replicas = all
	away.takeOnOneWord()

	sound.follow()
	sound.newChecker().pass(t.Context()) // at once, since it has only to say what it has computed
	if left := sound.lastRead().Doubts; len(left) != 1 || left[0].DisputedBy != sound.name {
		t.Errorf("the doubts are %+v", left)
	}
}

func TestAnOverwhelmedReplicaBesideOnlyAFaultyOneDoesNotTakeItsState(t *testing.T) {
	w, away, sound := disputedWorld(t)
	sound.stop()
	away.start()
	away.config.Overwhelmed = func(int) bool { return true }
	var err error
	away.state, away.next, err = away.Recover(t.Context())
	w.must(err)
	away.follow()
	w.replicas = []*testReplica{away}
	w.run(1)
}

// Every replica answers, but only one has computed that far.
func TestTwoReplicasThatRestartBesideAFaultyOneDoNotTakeItsState(t *testing.T) {
	w := newWorld(t, 3)
	all := w.replicas
	w.run(20)
	all[1].stop()
	all[2].stop()
	w.replicas = nil
	w.runWithFaulty(all[0], 27)
	w.eventually("it closes its stretch", func() bool { return all[0].shelf.Has(beginMs + 2*stretchMs) })
	all[0].offer(t.Context())
	w.replicas, all[2].unwritten = all, true
	all[2].start()
	all[1].start()
	w.replicas = all[1:2]
	w.run(1)
}

// With one node down for good, the other two are killed together. No picture is served until one of them has caught up.
func TestARestartBesideASilentReplicaStillTakesItsOwnBookmark(t *testing.T) {
	w := newWorld(t, 3)
	w.runWithBookmarks(20)
	w.replicas[2].stop()
	w.runWithBookmarks(38)
	w.replicas[1].stop()
	if finals := w.replicas[0].restart(); finals > bookmarkEveryMs/1000 {
		t.Errorf("it computed %d finals again", finals)
	}
}

func TestAStretchThatTwoReplicasOutvoteIsCorrected(t *testing.T) {
	known.Bug(t, "H-12")
	w := newWorld(t, 3)
	all, faulty, away, sound := w.replicas, w.replicas[0], w.replicas[1], w.replicas[2]
	w.run(20)
	away.stop()
	w.replicas = nil
	w.runWithFaulty(faulty, 27)
	w.eventually("it closes its stretch", func() bool { return faulty.shelf.Has(beginMs + 2*stretchMs) })
	faulty.offer(t.Context())
	w.replicas = all
	away.takeOnOneWord()
	sound.follow()
	sound.checkWhenCalm()
	away.checkWhenCalm()
	away.repair()
	if v := away.Verify(t.Context(), away.Stretches(0, endOfTime), func() {}); v.Problems != nil {
		t.Errorf("its history still has %q", v.Problems)
	}
}

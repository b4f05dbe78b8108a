package archive

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

// stopHistory runs for a while, and then has the replicas go on without their writers.
func (w *world) stopHistory(afterSeconds int) {
	w.runWithBookmarks(afterSeconds)
	for _, r := range w.replicas {
		r.unwritten = true
		r.restart()
	}
}

// requireGivenVerdicts holds those of the records in the queue, which are the newest, against the witness's.
func (r *testReplica) requireGivenVerdicts() {
	w := r.world
	w.Helper()
	var got []api.Verdict
	for range len(r.queue.items) {
		item := <-r.queue.items
		got = append(got, item.verdicts.list()...)
		r.queue.items <- item
	}
	if !slices.EqualFunc(got, w.logged[len(w.logged)-len(got):], func(v api.Verdict, l api.LoggedReport) bool { return v == l.Verdict }) {
		w.Fatalf("after a restart at second %d, some of %d verdicts differ", (w.nowMs-beginMs)/1000, len(got))
	}
}

func TestARestartCostsNoMoreHoweverFarBehindHistoryIs(t *testing.T) {
	const recordsASecond, mostSeconds = 8, 200
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(50)
	acts := []api.Act{
		{Kind: api.SetLimits, Limits: &api.Limits{Reports: 6}},
		{Kind: api.Quarantine, SiteID: "b"},
		{Kind: api.SetLimits, Limits: &api.Limits{Reports: 3}},
		{Kind: api.Release, SiteID: "b"},
	}
	for round := range 21 {
		act := acts[round%len(acts)]
		act.ID = fmt.Sprint(round)
		w.append(w.nowMs, sector.Record{Act: &act})
		w.runWithBookmarks(9 + round%7)
		w.nowMs += int64(round%5) * 4000 // an outage
		w.runWithBookmarks(1 + round%6)
		w.log.read.Store(0)
		finals := r.restart()
		if read := w.log.read.Load(); round > 2 && (finals > stretchMs/1000 || read > mostSeconds*recordsASecond) {
			t.Fatalf("a restart at second %d read %d records, and computed %d finals", (w.nowMs-beginMs)/1000, read, finals)
		}
		r.requireGivenVerdicts()
	}
	if w.trim(); w.log.first > r.ownNewest().LastSequence+1 {
		t.Fatal("the log has lost what history lacks")
	}
	r.unwritten = false
	r.restart()
	w.runWithBookmarks(20)
	w.trim()
	r.requireWhole(len(r.Stretches(0, endOfTime)))
	r.requireExport(0, endOfTime)
	r.requireSameLedger()
}

func TestAReplicaAheadOfHistoryGivesNoPartOfWhatItPassedOver(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	w.runWithBookmarks(80)
	if r.restart(); r.aheadAt.Load() == nil {
		t.Fatal("it did not begin ahead")
	}
	if r.Reports(t.Context(), table.Selection{ToMs: endOfTime, Within: anywhere}, func(*api.LoggedReport) error { return nil }) == nil {
		t.Error("it exported verdicts that it does not know")
	}
	if _, err := r.Sightings(t.Context(), trail.Question{MMSI: firstMMSI, FromMs: beginMs, ToMs: w.nowMs}); err == nil {
		t.Error("it gave a trail with a hole")
	}
}

func TestBookmarksGoOnWhenEveryReplicaIsBehindAndTheQueueIsFull(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	for len(r.queue.items) < cap(r.queue.items) {
		r.queue.items <- &queued{}
	}
	w.run(75)
	<-r.bookmarks
	w.log.mutex.Lock()
	w.log.nowMs = w.nowMs + 60_000
	w.log.mutex.Unlock()
	w.runWithBookmarks(10)
	if finals := r.restart(); finals > 10 {
		t.Errorf("it computed %d finals again", finals)
	}
}

func TestOneReplicaWritesWhatAllHavePassedOver(t *testing.T) {
	w := newWorld(t, 2)
	standby, leader := w.replicas[0], w.replicas[1]
	w.stopHistory(20)
	w.runWithBookmarks(80)
	leader.unwritten = false
	standby.restart()
	standby.config.HasTurn = func(_, _ int) bool { return false }
	done := make(chan *writer)
	go func() {
		writer := newWriter(standby.Archive)
		writer.fedBy = standby.run.Load()
		writer.follow(standby.ownNewest())
		writer.leaveGap(t.Context(), standby.ownNewest())
		done <- writer
	}()
	leader.restart()
	leader.offer(t.Context())
	if writer := <-done; writer.next != standby.aheadAt.Load().After+1 {
		t.Errorf("it would replay from record %d", writer.next)
	}
	standby.requireWhole(6)
}

func TestARestartDoesNotBeginAheadOfHistoryAtADisputedBookmark(t *testing.T) {
	w := newWorld(t, 3)
	w.stopHistory(20)
	all := w.replicas
	all[1].stop()
	w.replicas = all[2:]
	all[0].queue.items = nil // it has no writer to wait for
	w.runWithFaulty(all[0], 70)
	w.replicas = all
	all[1].start()
	all[1].follow() // which holds its pictures against those of the log
}

func TestARestartBeginsAheadOfHistoryJustAfterALongOutage(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	w.runWithBookmarks(5)
	w.nowMs += 400_000
	w.runWithBookmarks(4)
	for range 20 {
		w.runWithBookmarks(1)
		r.restart()
		r.requireGivenVerdicts()
	}
	if r.aheadAt.Load() == nil {
		t.Error("it did not begin ahead")
	}
	r.unwritten = false
	r.restart()
	r.requireExport(0, endOfTime)
	r.requireSameLedger()
}

func TestARestartDoesNotPassOverRecordsThatAreLost(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runWithBookmarks(130)
	w.trim()
	lost := r.shelf
	r.stop()
	for startMs := int64(beginMs + 2*stretchMs); startMs < w.nowMs; startMs += stretchMs {
		for _, file := range []shelf.File{shelf.SealFile, shelf.TableFile, shelf.TracksFile} {
			w.must(os.RemoveAll(lost.Path(startMs, file)))
		}
	}
	if r.start(); r.next >= w.log.first { // or else its replica waits for the sector to begin anew
		r.requireSameLedger()
	}
}

func TestARestartTakesTheNewestBookmarkWhenHistoryIsOnlyOneStretchBehind(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	for range 30 {
		w.runWithBookmarks(1)
		if finals := r.restart(); finals > 2*bookmarkEveryMs/1000 {
			t.Errorf("a restart at second %d computed %d finals", (w.nowMs-beginMs)/1000, finals)
		}
		r.requireGivenVerdicts()
	}
	r.unwritten = false
	r.restart()
	r.requireExport(0, endOfTime)
	r.requireSameLedger()
}

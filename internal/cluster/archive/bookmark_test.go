package archive

import (
	"fmt"
	"io"
	"os"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// runWithBookmarks is run, with each bookmark saved as it falls due.
func (w *world) runWithBookmarks(seconds int) {
	for range seconds {
		w.append(w.nowMs, scan("a", w.nowMs-123_000)) // which the ledger has only just forgotten
		w.run(1)
		for _, r := range w.replicas {
			if r.Archive != nil && len(r.bookmarks) > 0 {
				w.must(r.saveBookmark(w.Context(), <-r.bookmarks))
			}
		}
	}
}

// restart returns how many finals the replica had to compute again.
func (r *testReplica) restart() (finals int) {
	r.stop()
	r.start()
	r.onApply = func(_ sector.Record, cuts []*sector.Cut) {
		for _, cut := range cuts {
			if cut.Final {
				finals++
			}
		}
	}
	r.follow()
	r.onApply = nil
	return finals
}

func TestARestartAtABookmarkRepeatsFewStepsAndWritesTheSameHistory(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runWithBookmarks(135)
	acts := []api.Act{
		{Kind: api.SetLimits, Limits: &api.Limits{Reports: 6}},
		{Kind: api.Quarantine, SiteID: "b"},
		{Kind: api.SetLimits, Limits: &api.Limits{Reports: 3}},
		{Kind: api.Release, SiteID: "b"},
	}
	for round := range 40 {
		if act := acts[round/3%len(acts)]; round%3 == 0 {
			act.ID = fmt.Sprint(round)
			w.append(w.nowMs, sector.Record{Act: &act})
		}
		if round == 20 {
			w.nowMs += 9000 // an outage
			w.runWithBookmarks(5)
		}
		w.runWithBookmarks(1)
		if finals := r.restart(); finals > bookmarkEveryMs/1000 {
			t.Errorf("a restart %d ms into a stretch computed %d finals", w.nowMs%stretchMs, finals)
		}
	}
	w.runWithBookmarks(20)
	r.requireWhole(int(w.nowMs-beginMs-1) / stretchMs)
	r.requireExport(beginMs, w.nowMs)
	r.requireSameLedger()
}

func TestAReplicaThatIsBehindRecoversFromAPeersBookmark(t *testing.T) {
	if finals := recoverFromBehind(newWorld(t, 3)); finals > bookmarkEveryMs/1000 {
		t.Errorf("it computed %d finals", finals)
	}
}

func TestOneOfTwoReplicasThatIsBehindRecoversWithAllItsHistory(t *testing.T) {
	recoverFromBehind(newWorld(t, 2))
}

// recoverFromBehind returns how many finals the restart took.
func recoverFromBehind(w *world) (finals int) {
	all, r := w.replicas, w.replicas[0]
	w.runWithBookmarks(16)
	w.replicas = all[1:]
	w.runWithBookmarks(26)
	w.replicas = all
	finals = r.restart()
	r.requireTrail(beginMs+5000, beginMs+40_000)
	w.runWithBookmarks(20)
	r.requireWhole(4)
	r.requireExport(beginMs, w.nowMs)
	return finals
}

func TestABookmarkComesFromAPeerUnlessItIsDamagedOrOfAnotherLog(t *testing.T) {
	w := newWorld(t, 2)
	r, peer := w.replicas[0], w.replicas[1]
	w.runWithBookmarks(42)
	path := peer.shelf.Path(0, shelf.BookmarkFile)
	w.flipBit(r.shelf.Path(0, shelf.BookmarkFile), 0.5)
	if finals := r.restart(); finals != 2 {
		t.Errorf("with a peer's bookmark, %d finals were computed again", finals)
	}
	content, err := os.ReadFile(path)
	w.must(err)
	foreign, err := shelf.ParseBookmark(content)
	w.must(err)
	foreign.StampMs++
	w.must(peer.shelf.PutBookmark(foreign, func(to io.Writer) error {
		_, err := to.Write(foreign.State)
		return err
	}))
	if finals := r.restart(); finals != 12 {
		t.Errorf("with no bookmark of this log, %d finals were computed again", finals)
	}
	w.runWithBookmarks(10)
	r.requireWhole(int(w.nowMs-beginMs-1) / stretchMs)
}

func TestTheWatchIsReadFromTheNextCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	w.run(50)
	for fromMs, wantMs := range map[int64]int64{3000: 14_000, 14_000: 14_000, 14_001: 29_000, 46_000: 0} {
		memory, err := w.replicas[0].WatchAfter(t.Context(), beginMs+fromMs)
		if w.must(err); (memory == nil) != (wantMs == 0) || memory != nil && memory.TimeMs != beginMs+wantMs {
			t.Errorf("from %d it read %+v", fromMs, memory)
		}
	}
}

func TestTheLogWaitsForAReplicaThatIsRecoveringButNotForEver(t *testing.T) {
	w := newWorld(t, 1)
	w.replicas[0].config.Recovering = func(int) bool { return true }
	if w.run(70); w.trim() != 1 {
		t.Error("it was trimmed")
	}
	if w.run(40); w.trim() == 1 {
		t.Error("it was never trimmed")
	}
}

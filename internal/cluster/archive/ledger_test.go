package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// requireSameLedger sends every recent scan again, with one report changed and one new, and holds the
// replica's verdicts against the witness's. The oldest are past remembering.
func (r *testReplica) requireSameLedger() {
	w := r.world
	w.Helper()
	r.follow()
	for timeMs := w.nowMs - 140_000; timeMs < w.nowMs; timeMs += 100 {
		for _, site := range []string{"a", "b"} {
			again := scan(site, timeMs)
			again.Scan.Tracks[1].Ve++
			again.Scan.Tracks[2].Label = "a label that is new"
			got := r.state.Apply(w.nowMs, again).Verdicts
			if want := w.witness.Apply(w.nowMs, again).Verdicts; !slices.Equal(got, want) {
				w.Fatalf("a repeat of %s's scan of %d ms ago gets %v, and not %v", site, w.nowMs-timeMs, got, want)
			}
		}
	}
}

// runInParts is run, with a scan each second whose reports come in two records, ten seconds apart at most.
func (w *world) runInParts(seconds int) {
	for range seconds {
		first := scan("a", w.nowMs-100)
		first.Scan.Tracks = first.Scan.Tracks[1:3]
		w.append(w.nowMs, first)
		w.append(w.nowMs, scan("a", w.nowMs-9100))
		w.run(1)
	}
}

// removeOldTables leaves no replica the records to rebuild a ledger from.
func (w *world) removeOldTables() {
	for _, r := range w.replicas {
		for startMs := int64(beginMs); startMs < stretchOf(w.nowMs)-stretchMs; startMs += stretchMs {
			w.must(os.RemoveAll(shelf.At(filepath.Join(r.dir, "s1")).Path(startMs, shelf.TableFile)))
		}
	}
}

func TestARestartRecallsItsLedgerWithoutTheOldRecords(t *testing.T) {
	for name, seconds := range map[string]int{"young": 65, "just after a stretch": 240, "late in a stretch": 268} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			r := w.replicas[0]
			w.runInParts(seconds)
			w.append(w.nowMs, sector.Record{}) // which may close a stretch, with no final to make the ledger forget
			r.follow()
			w.trim()
			if kept, _ := filepath.Glob(r.dir + "/s1/ledger/*"); len(kept)*stretchMs > 210_000 {
				t.Errorf("%d ledgers are kept", len(kept))
			}
			r.stop()
			w.removeOldTables()
			r.start()
			r.requireSameLedger()
		})
	}
}

func TestALedgerThatIsDamagedOrMissingComesFromAPeer(t *testing.T) {
	w := newWorld(t, 3)
	r := w.replicas[0]
	w.runInParts(185)
	w.trim()
	w.flipBit(r.shelf.Path(beginMs+6*stretchMs, shelf.LedgerFile), 0.5)
	w.flipBit(w.replicas[1].shelf.Path(beginMs+6*stretchMs, shelf.LedgerFile), 0.6)
	w.must(os.Remove(r.shelf.Path(beginMs+4*stretchMs, shelf.LedgerFile)))
	r.stop()
	w.removeOldTables()
	r.start()
	r.requireSameLedger()
}

func TestALedgerThatNobodyHasIsRebuiltFromTheRecords(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runInParts(185)
	w.trim()
	w.flipBit(r.shelf.Path(beginMs+4*stretchMs, shelf.LedgerFile), 0.5)
	r.stop()
	r.start()
	r.requireSameLedger()
}

func TestNewRulesRecallTheLedgerOfTheOld(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runInParts(203)
	w.trim()
	r.stop()
	w.removeOldTables()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	old := w.witness
	w.restartUnder(w.layout)
	w.witness = old
	r.requireSameLedger()
}

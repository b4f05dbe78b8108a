package archive

import (
	"os"
	"path/filepath"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// One flipped bit in a month of backup must cost 15 s of it at most, and not the whole restore.
func TestABackupWithOneDamagedStretchStillRestoresTheRest(t *testing.T) {
	known.Bug(t, "H-13")
	w := newWorld(t, 1)
	w.run(400)
	backup, target, progress := t.TempDir(), t.TempDir(), func() {}
	_, err := Backup(t.Context(), []string{w.replicas[0].dir}, backup, progress)
	w.must(err)
	w.flipBit(shelf.At(filepath.Join(backup, "s1")).Path(beginMs, shelf.TableFile), 0.5)

	_, said := Restore(t.Context(), backup, target, progress)
	firsts, err := FirstSequences(target)
	if w.must(err); firsts["s1"] != w.replicas[0].ownNewest().LastSequence+1 {
		t.Errorf("the nodes will begin the log at record 1, and so never start: %v", said)
	}
}

// A backup that succeeds must be one that can be restored.
func TestABackupOfANodeThatLacksHistorySaysSo(t *testing.T) {
	known.Bug(t, "H-13")
	w := newWorld(t, 2)
	w.run(200)
	w.trim()
	r := w.replicas[1]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.start() // and has yet to copy the older stretches
	backup := t.TempDir()
	copied, err := Backup(t.Context(), []string{r.dir}, backup, func() {})
	if err == nil && copied.New < w.replicas[0].count(0, endOfTime) {
		t.Errorf("the backup succeeds with %d of %d stretches", copied.New, w.replicas[0].count(0, endOfTime))
	}
}

// history.md: "Of history from before an upgrade, verify checks only the checksums." The stretch of the upgrade begins with such records.
func TestVerifyPassesASoundHistoryWithASiteAddedBeforeAnUpgrade(t *testing.T) {
	known.Bug(t, "H-23")
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(5)
	w.addSite("c")
	w.run(50)
	r.stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	w.restartFrom(w.layout, w.served[revisionOf{w.nowMs - 11_000, sector.FinalRevision}].Handover())
	w.run(40)

	offline := Open(Config{Dir: r.dir, Layout: w.layout}).Sector(0) // as the command does
	if v := offline.Verify(t.Context(), offline.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Pictures == 0 {
		t.Errorf("verification gives %+v", v)
	}
}

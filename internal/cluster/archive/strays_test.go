package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
)

// giveUp does as an admit does: the log, and so the witness, forget all after a sequence. None of it may have been trimmed.
func (w *world) giveUp(after uint64) {
	kept := w.log.entries[:after]
	w.log.mutex.Lock()
	w.log.entries = nil
	w.log.mutex.Unlock()
	w.witness, w.logged, w.served = sector.New(w.layout, 0), nil, map[revisionOf]*sector.Cut{}
	for _, entry := range kept {
		record, err := packed.Decode(entry.Data)
		w.must(err)
		w.append(entry.StampMs, record)
	}
}

// strand leaves the last replica with three stretches of records that the others' log has given up, and stopped.
func (w *world) strand() *testReplica {
	w.run(20)
	_, shared, _ := w.log.Span("")
	w.replicas[0].stop()
	w.replicas[1].stop()
	w.run(45)
	w.replicas[2].stop()
	w.giveUp(shared)
	w.replicas[0].start()
	w.replicas[1].start()
	w.nowMs += 30_000
	return w.replicas[2]
}

func (r *testReplica) setAsideCount() int {
	seals, _ := filepath.Glob(filepath.Join(r.dir, r.id, "set-aside", "*", "*", "*.seal"))
	return len(seals)
}

func TestStretchesOfRecordsThatWereGivenUpAreSetAside(t *testing.T) {
	for name, seconds := range map[string]int{"the log is shorter": 16, "the log has them": 55, "lately trimmed": 120, "long trimmed": 330} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			returning := w.strand()
			if w.run(seconds); seconds > 100 {
				w.trim()
			}
			returning.start()
			w.run(20)
			for _, r := range w.replicas[:2] {
				r.requireExport(0, endOfTime)
			}
			if got, err := returning.exportedBetween(0, endOfTime); err == nil && !slices.Equal(got, w.logged) {
				t.Error("before its refill, it exports what the log gave up")
			}
			returning.repair()
			w.must(returning.whole())
			returning.requireExport(0, endOfTime)
			if count := returning.setAsideCount(); count != 3 {
				t.Errorf("%d of its 3 strays are kept", count)
			}
		})
	}
}

func TestAnEmptyDiskCopiesNoStray(t *testing.T) {
	w := newWorld(t, 3)
	returning, emptied := w.strand(), w.replicas[1]
	w.run(330)
	w.trim()
	returning.start()
	emptied.stop()
	w.must(os.RemoveAll(emptied.dir))
	emptied.start()
	w.run(1)
	if got, err := emptied.exportedBetween(0, endOfTime); err == nil && !slices.Equal(got, w.logged) {
		t.Error("before its refill, it exports what the log gave up")
	}
	emptied.repair()
	w.must(emptied.whole())
	emptied.requireExport(0, endOfTime)
}

func TestHistoryIsNotSetAsideForALogThatHasBeenLost(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(50)
	w.giveUp(0)
	w.log.append(w.nowMs, tick)
	if _, _, err := r.Recover(t.Context()); err == nil || r.setAsideCount() > 0 {
		t.Errorf("it set %d stretches aside, and says %v", r.setAsideCount(), err)
	}
}

func TestANodeOfAnotherClusterIsNotAnswered(t *testing.T) {
	w := newWorld(t, 2)
	w.run(20)
	stranger := Open(Config{
		Dir: t.TempDir(), Layout: w.layout, Bus: w.replicas[0].config.Bus, Peers: w.replicas[0].config.Peers, Replicas: w.replicas[0].config.Replicas,
		Cluster: func() (string, bool) { return "another", true },
	}).Sector(0)
	if _, err := stranger.obtain(t.Context(), w.replicas[0].lastRead().Newest(), nil); !errors.Is(err, errMissing) || nobodyHas(err) {
		t.Errorf("asked for a stretch, it gives %v", err)
	}
}

func TestABackupRefusesAHistoryThatHasForked(t *testing.T) {
	w := newWorld(t, 3)
	absent, backup := w.strand(), t.TempDir()
	before, err := backups.Take(t.Context(), []string{absent.dir}, backup, func() {})
	w.must(err)
	w.run(120) // until its sequences are beyond the backup's
	after, err := backups.Take(t.Context(), []string{w.replicas[0].dir}, backup, func() {})
	if !errors.Is(err, backups.ErrOtherHistory) || after.New > 0 || after.ReachesMs != before.ReachesMs {
		t.Errorf("the backup gives %+v, %v", after, err)
	}
}

func TestSealsOfEarlierProgramsChainByTheirSequences(t *testing.T) {
	old := &shelf.Seal{StartMs: beginMs, FirstSequence: 1, LastSequence: 9}
	for next, want := range map[*shelf.Seal]bool{
		{PreviousMs: beginMs, FirstSequence: 10, PreviousRecords: "a peer's copy had a hash"}: true,
		{PreviousMs: beginMs, FirstSequence: 8}:                                               false,
		{PreviousMs: beginMs - stretchMs, FirstSequence: 10}:                                  false,
		{PreviousMs: beginMs + stretchMs, FirstSequence: 20}:                                  true,
	} {
		if next.Entry().CanFollow(old.Entry()) != want {
			t.Errorf("%+v can follow: %t", next, !want)
		}
	}
}

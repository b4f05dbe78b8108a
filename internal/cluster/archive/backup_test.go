package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/cluster/archive/archivetest"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

// One flipped bit in a month of backup must cost 15 s of it at most, and not the whole restore.
func TestABackupWithOneDamagedStretchStillRestoresTheRest(t *testing.T) {
	w := newWorld(t, 1)
	w.run(400)
	backup, target, progress := t.TempDir(), t.TempDir(), func() {}
	_, err := backups.Take(t.Context(), []string{w.replicas[0].dir}, backup, progress)
	w.must(err)
	w.flipBit(shelf.At(filepath.Join(backup, "s1")).Path(beginMs, shelf.TableFile), 0.5)

	_, said := backups.Restore(t.Context(), backup, target, nil, progress)
	firsts, err := backups.FirstSequences(target)
	if w.must(err); firsts["s1"] != w.replicas[0].ownNewest().LastSequence+1 {
		t.Errorf("the nodes will begin the log at record 1, and so never start: %v", said)
	}
}

// A backup that succeeds must be one that can be restored.
func TestABackupOfANodeThatLacksHistorySaysSo(t *testing.T) {
	w := newWorld(t, 2)
	w.run(200)
	w.trim()
	r := w.replicas[1]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.start() // and has yet to copy the older stretches
	backup := t.TempDir()
	copied, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	if err == nil && copied.New < w.replicas[0].count(0, endOfTime) {
		t.Errorf("the backup succeeds with %d of %d stretches", copied.New, w.replicas[0].count(0, endOfTime))
	}
}

func TestWhatHasExpiredIsNoGapInABackup(t *testing.T) {
	w := newWorld(t, 1)
	r, backup := w.replicas[0], t.TempDir()
	r.config.Retention = time.Second
	for _, seconds := range []int{50, 400} { // the second comes too late for some stretches
		w.run(seconds)
		w.expire()
		_, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
		w.must(err)
	}
	_, err := backups.Restore(t.Context(), backup, t.TempDir(), nil, func() {})
	w.must(err)
}

func TestDamageInABackupIsMended(t *testing.T) {
	w := newWorld(t, 1)
	w.run(50)
	sources, backup := []string{w.replicas[0].dir}, t.TempDir()
	_, err := backups.Take(t.Context(), sources, backup, func() {})
	w.must(err)
	w.flipBit(shelf.At(filepath.Join(backup, "s1")).Path(beginMs, shelf.TableFile), 0.5)
	if copied, err := backups.Take(t.Context(), sources, backup, func() {}); err != nil || copied.New != 1 {
		t.Errorf("the next backup gives %+v, %v", copied, err)
	}
}

func TestAFolderThatCannotBeListedIsNotEmpty(t *testing.T) {
	w := newWorld(t, 2)
	w.run(50)
	r, peer := w.replicas[0], w.replicas[1]
	hour := filepath.Dir(r.shelf.Path(beginMs, shelf.SealFile))
	w.must(errors.Join(os.RemoveAll(hour), os.WriteFile(hour, nil, 0o600), peer.shelf.Remove(beginMs)))
	if _, err := backups.Take(t.Context(), []string{r.dir}, t.TempDir(), func() {}); err == nil {
		t.Error("its backup succeeds")
	}
	if peer.repair(); peer.whole() == nil {
		t.Error("its peer takes it that nobody has the first stretch")
	}
}

func TestABackupOfAFaultyReplicaEndsUpWithWhatTheCatalogueLists(t *testing.T) {
	w, away, sound := disputedWorld(t)
	backup := t.TempDir()
	_, err := backups.Take(t.Context(), []string{w.replicas[0].dir}, backup, func() {})
	w.must(err)
	away.start()
	w.replicas = w.replicas[1:]
	w.run(6)
	w.run(6) // and the catalogue is saved
	_, err = backups.Take(t.Context(), []string{sound.dir}, backup, func() {})
	w.must(err)
	a := Open(Config{Dir: backup, Layout: testLayout}).Sector(0)
	if v := a.Verify(t.Context(), a.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Pictures == 0 {
		t.Errorf("verification gives %+v", v)
	}
}

func TestABackupComparesOnlyItsLastHourUnlessItFindsAFlaw(t *testing.T) {
	const stretches = 300
	source, backup := t.TempDir(), t.TempDir()
	fromMs, err := archivetest.Write(filepath.Join(source, "s1"), stretches, beginMs)
	if err := errors.Join(err, os.CopyFS(backup, os.DirFS(source))); err != nil {
		t.Fatal(err)
	}
	for run, want := range [][2]int{{0, stretches}, {0, 240}, {1, stretches - 1}} {
		if run == 2 {
			err = shelf.At(filepath.Join(backup, "s1")).Remove(stretchOf(fromMs) + 2*stretchMs)
		}
		copied, failure := backups.Take(t.Context(), []string{source}, backup, func() {})
		if err := errors.Join(err, failure); err != nil || [2]int{copied.New, copied.Present} != want {
			t.Errorf("run %d gives %+v, %v", run, copied, err)
		}
	}
}

// smallDisk says that it has only so much room.
type smallDisk struct {
	disk.FileSystem
	freeBytes int64
}

func (d smallDisk) Space(string) (freeBytes, totalBytes int64, err error) {
	return d.freeBytes, d.freeBytes, nil
}

func TestTheNewestOfABackupThatHasOutgrownTheDiskIsRestored(t *testing.T) {
	w := newWorld(t, 1)
	w.run(600)
	backup, target := t.TempDir(), t.TempDir()
	whole, err := backups.Take(t.Context(), []string{w.replicas[0].dir}, backup, func() {})
	w.must(err)
	enlarge := disk.Mount(target, smallDisk{disk.At(target), folder.MinFreeBytes + whole.Bytes/2})
	copied, said := backups.Restore(t.Context(), backup, target, nil, func() {})
	enlarge()
	firsts, err := backups.FirstSequences(target)
	w.must(err)
	if !errors.Is(said, backups.ErrIncomplete) || copied.Bytes > whole.Bytes/2 || copied.Bytes < whole.Bytes/3 || firsts["s1"] != w.replicas[0].ownNewest().LastSequence+1 {
		t.Errorf("of %+v, it restores %+v up to %v, and says: %v", whole, copied, firsts, said)
	}
	if beginsMs, _ := shelf.At(filepath.Join(target, "s1")).Beginning(); beginsMs != 0 {
		t.Errorf("it takes what it left out before %d for expired", beginsMs)
	}
	rest, err := backups.Restore(t.Context(), backup, target, nil, func() {})
	if w.must(errors.Join(err, backups.CheckChains(target))); copied.New+rest.New != whole.New {
		t.Errorf("with room, it adds %+v", rest)
	}
}

type logHeldIf struct {
	*memoryLog
	held bool
}

func (l logHeldIf) Holds(string) bool { return l.held }

func TestABackupKnowsWhetherItsNodeStillHoldsASector(t *testing.T) {
	w := newWorld(t, 1)
	w.run(50)
	a := w.replicas[0].Archive
	w.replicas[0].stop()
	for _, step := range []struct {
		held     bool
		replicas []string
		moved    bool
	}{
		{true, []string{"n0"}, false},
		{false, nil, false}, // H-1008: it has restarted, and is cut off
		{false, []string{"n0"}, false},
		{false, []string{"n1"}, true},
		{false, nil, true},
		{true, []string{"n0"}, false},
	} {
		moved := step.moved
		a.config.Log, a.config.Replicas = logHeldIf{w.log, step.held}, func(int) []string { return step.replicas }
		a.expire(t.Context())
		copied, err := backups.Take(t.Context(), []string{w.replicas[0].dir}, t.TempDir(), func() {})
		if w.must(err); copied.ReachesMs == 0 || (copied.HeldReachesMs == copied.ReachesMs) == moved {
			t.Errorf("moved is %t, and the backup gives %+v", moved, copied)
		}
	}
}

func TestAStretchThatVanishesFromABackupIsNotTakenForExpired(t *testing.T) {
	w := newWorld(t, 1)
	r, backup := w.replicas[0], t.TempDir()
	backUp := func() error {
		_, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
		return err
	}
	r.config.Retention = time.Second
	for range 8 {
		w.run(60)
		w.must(backUp())
		w.expire()
	}
	kept := shelf.At(filepath.Join(backup, "s1"))
	starts, err := kept.ListFrom(0)
	w.must(errors.Join(err, kept.Remove(starts[1])))
	for range 2 {
		if err := backUp(); !errors.Is(err, backups.ErrIncomplete) || !errors.Is(backups.CheckChains(backup), backups.ErrIncomplete) {
			t.Fatalf("the backup gives %v, and its check %v", err, backups.CheckChains(backup))
		}
	}
	w.must(kept.Remove(starts[0])) // to delete the oldest is to make room
	w.must(errors.Join(backUp(), backups.CheckChains(backup)))
}

// pausedPlacing holds up the first backup that is about to put a seal in its place.
type pausedPlacing struct {
	disk.FileSystem
	paused *atomic.Bool
	during func()
}

func (d pausedPlacing) Rename(from, to string) error {
	if strings.HasSuffix(to, string(shelf.SealFile)) && d.paused.CompareAndSwap(false, true) {
		d.during()
	}
	return d.FileSystem.Rename(from, to)
}

// H-1001: each deleted the other's checkpoint.
func TestBackupsThatRunTogetherLeaveAWholeCopy(t *testing.T) {
	w := newWorld(t, 2)
	w.run(50)
	other := w.replicas[1].shelf
	seal, err := other.Seal(beginMs)
	w.must(err)
	checkpoint, err := other.CheckpointOf(seal.Checkpoints[0].TimeMs, []byte("replicas' checkpoints may differ"))
	w.must(err)
	next := *seal
	next.Checkpoints = nil
	w.must(other.Reseal(seal, next, checkpoint))

	backup, second := t.TempDir(), make(chan error, 1)
	take := func(r *testReplica) error {
		_, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
		return err
	}
	defer disk.Mount(backup, pausedPlacing{disk.At(backup), new(atomic.Bool), func() {
		go func() { second <- take(w.replicas[1]) }()
		select { // it ends only if nothing keeps it out
		case err := <-second:
			second <- err
		case <-time.After(time.Second):
		}
	}})()
	w.must(errors.Join(take(w.replicas[0]), <-second))
	_, err = backups.Restore(t.Context(), backup, t.TempDir(), nil, func() {})
	w.must(err)
}

// H-1001: earlier releases have left such backups.
func TestARestoreKeepsTheReportsOfAStretchThatLacksItsCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	w.run(80)
	r, backup := w.replicas[0], t.TempDir()
	_, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	w.must(err)
	copied := shelf.At(filepath.Join(backup, "s1"))
	for _, startMs := range []int64{beginMs + stretchMs, r.ownNewest().StartMs} {
		seal, err := copied.Seal(startMs)
		w.must(err)
		w.must(os.Remove(copied.Path(startMs, shelf.CheckpointFile(seal.Checkpoints[0]))))
	}
	w.trim()
	r.stop()
	w.must(os.RemoveAll(r.dir))
	if _, said := backups.Restore(t.Context(), backup, r.dir, nil, func() {}); !errors.Is(said, backups.ErrIncomplete) {
		t.Errorf("the restore says %v", said)
	}
	r.start()
	w.run(20)
	r.requireExport(0, endOfTime)
	r.requirePictures(beginMs, beginMs+60_000)
}

// R-1001
func TestARestoreLeavesToTheStoreWhatFindsNoRoom(t *testing.T) {
	w, store := storingWorld(t, 1)
	r, backup := w.replicas[0], t.TempDir()
	whole, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	w.must(err)
	w.age()
	r.stop()
	w.must(os.RemoveAll(r.dir))
	enlarge := disk.Mount(r.dir, smallDisk{disk.At(r.dir), folder.MinFreeBytes + whole.Bytes})
	copied, err := backups.Restore(t.Context(), backup, r.dir, StoredSeals(store, ""), func() {})
	enlarge()
	if err != nil || copied.New != whole.New || copied.OnlySeals == 0 {
		t.Fatalf("of %+v, it restores %+v, and says: %v", whole, copied, err)
	}
	r.start()
	w.run(2)
	r.requireThePast()
}

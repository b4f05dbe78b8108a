package archive

import (
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

// fullDisk makes no file until some Parquet files have been deleted, as if the log took the room of the first ones.
type fullDisk struct {
	disk.FileSystem
	owed *atomic.Int64
}

func (d fullDisk) Space(string) (freeBytes, totalBytes int64, err error) { return 0, 1 << 30, nil }

func (d fullDisk) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 && d.owed.Load() > 0 {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
	}
	return d.FileSystem.OpenFile(path, flag, mode)
}

func (d fullDisk) Remove(path string) error {
	err := d.FileSystem.Remove(path)
	if err == nil && strings.HasSuffix(path, string(shelf.TableFile)) {
		d.owed.Add(-1)
	}
	return err
}

// restartWithoutLog leaves the replica as a node is whose log cannot open, or has yet to hear the others.
func (r *testReplica) restartWithoutLog() {
	r.config.Log, r.config.Replicas = logHeldIf{r.world.log, false}, func(int) []string { return nil }
}

func (r *testReplica) fill() (giveRoom func()) {
	owed := new(atomic.Int64)
	owed.Store(3)
	return disk.Mount(r.dir, fullDisk{disk.At(r.dir), owed})
}

// H-1007
func TestAFullDiskLetsGoWhatTheStoreHas(t *testing.T) {
	t.Run("while it runs", func(t *testing.T) { testFullDiskWithStore(t, false) })
	t.Run("after a restart", func(t *testing.T) { testFullDiskWithStore(t, true) })
}

func testFullDiskWithStore(t *testing.T, restarted bool) {
	w, _ := storingWorld(t, 1)
	r := w.replicas[0]
	if restarted {
		w.run(75) // without its log, a node waits a minute longer
		r.config.SpareDir = t.TempDir()
		w.must(r.saveSpare(t.Context(), r.ownNewest()))
		r.restartWithoutLog()
		r.config.Cluster = func() (string, bool) { return "", false }
	}
	giveRoom := r.fill()
	r.expire(t.Context())
	uploader := r.newUploader()
	_ = uploader.pass(t.Context()) // the first stretch finds no room even then
	w.must(uploader.pass(t.Context()))
	for startMs := int64(beginMs); startMs < beginMs+60_000; startMs += stretchMs {
		if seal, err := r.shelf.Seal(startMs); err != nil || seal.StoredIn == "" {
			t.Fatalf("stretch %d has not left the disk: %v", startMs, err)
		}
	}
	giveRoom()
	r.stop()
	r.start()
	w.run(2)
	r.requireThePast()
}

// H-1010
func TestFullDisksLetReportsGoThatNoNodeWants(t *testing.T) {
	w := newWorld(t, 2)
	w.run(300)
	r := w.replicas[0]
	defer r.fill()()
	for i, one := range w.replicas {
		one.config.ReportsFor = time.Second
		one.restartWithoutLog()
		r.expire(t.Context())
		shedder := r.newShedder()
		_ = shedder.pass(t.Context())
		w.must(shedder.pass(t.Context()))
		seal, err := r.shelf.Seal(beginMs)
		if w.must(err); seal.ReportsExpired != (i == 1) || seal.Tracks == nil || r.shelf.Check(seal) != nil {
			t.Errorf("when %d of 2 nodes keep reports for a second, the first stretch is %+v", i+1, seal)
		}
	}
	if r.ownNewest().ReportsExpired {
		t.Error("what a restart needs is gone too")
	}
}

// H-1011
func TestANodeThatWaitsForItsLogKeepsItsLastMinutes(t *testing.T) {
	w, _ := storingWorld(t, 1)
	r := w.replicas[0]
	r.restartWithoutLog()
	r.expire(t.Context())
	w.must(r.newUploader().pass(t.Context()))
	if first, _ := r.shelf.Seal(beginMs); first.StoredIn == "" || r.ownNewest().StoredIn != "" {
		t.Errorf("the first stretch is in %q, and the last in %q", first.StoredIn, r.ownNewest().StoredIn)
	}
}

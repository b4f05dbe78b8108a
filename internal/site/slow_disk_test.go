package site

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"coastpic/internal/site/spool"
)

// The spool is lagging only once a write has taken 2 s, and this one lasts until the pipe is read.
func TestTheSensorsLoopDoesNotWaitForTheDisk(t *testing.T) {
	for range 3 { // in case this process is held up
		dir := t.TempDir()
		a, draft := agentOf(readRadar()), filepath.Join(dir, "draft")
		store, err := spool.Open(dir, 1<<20)
		if err := errors.Join(err, unix.Mkfifo(draft, 0o600)); err != nil {
			t.Fatal(err)
		}
		a.spool = store
		a.hearLive([]byte(summed("$RATTM,07,2.700,20.0,T,0.0,0.0,T,,,N,,T,,,A")), placesBeganMs, true)
		a.scan(placesBeganMs, true)
		waited := store.Lagging()
		disk, err := os.Open(draft)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, disk)
		a.storing.Wait()
		if err := errors.Join(disk.Close(), store.Close()); err != nil {
			t.Fatal(err)
		}
		if !waited {
			return
		}
	}
	t.Error("the loop waits for the disk")
}

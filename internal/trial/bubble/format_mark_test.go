package bubble_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/trial/bubble"
)

// H-2320
func TestADamagedMarkOfTheFormatStopsNoNodeAndIsWrittenAgain(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		time.Sleep(time.Second)
		path := func() string { return filepath.Join(archive.In(c.DataDir(2)), "restored.json") }
		mark, err := disk.ReadFile(path())
		if err != nil {
			t.Fatal(err)
		}
		for _, damaged := range [][]byte{make([]byte, len(mark)), bytes.Replace(mark, []byte("format"), []byte("fosmat"), 1)} {
			c.Machines[2].Kill()
			if err := disk.WriteFile(path(), damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			c.Machines[2].Start()
			c.AwaitReady()
			time.Sleep(time.Second)
			if now, err := disk.ReadFile(path()); !bytes.Equal(now, mark) {
				t.Fatalf("it is %q: %v", now, err)
			}
		}
	})
}

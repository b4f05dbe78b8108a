package bubble_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/trial/bubble"
)

func TestADamagedCopyOfTheDirectoryStopsNoNodeAndRevivesNoToken(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		revokeToken(t, c, c.ConsoleToken)
		time.Sleep(5 * time.Second)
		c.Machines[2].Kill()
		path := filepath.Join(c.DataDir(2), mirror.CopyFile)
		content, err := disk.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		content[len(content)/4] ^= 1
		if err := disk.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		c.Machines[2].Start()
		for range 100 {
			if status, _ := c.Request(2, http.MethodGet, "/v1/regions", c.ConsoleToken, nil); status == http.StatusOK {
				t.Fatal("the node honours the revoked token")
			}
			time.Sleep(50 * time.Millisecond)
		}
		c.AwaitReady()
		ask[any](t, c, 2, "GET /v1/regions", "", http.StatusOK)
		if kept, err := mirror.ReadCopy(c.DataDir(2)); err != nil || kept.Empty() {
			t.Errorf("its copy has not been made again: %v", err)
		}
	})
}

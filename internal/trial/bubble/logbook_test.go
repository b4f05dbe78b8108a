package bubble_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestEntriesThatWaitForAMajorityOutlastTheirNode(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*virtual.Machine){"stopped": (*virtual.Machine).Stop, "killed": (*virtual.Machine).Kill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				const changes = 20 // more than are written at once
				c := bubble.Start(t, bubble.Plan{Coast: bay})
				each(c, (*virtual.Machine).Kill, 1, 2)
				for i := range changes {
					c.Request(0, http.MethodPut, fmt.Sprint("/v1/zones/z", i), c.AdminToken, []byte("{}"))
				}
				for range 2 {
					end(c.Machines[0])
					c.Machines[0].Start()
					time.Sleep(3 * time.Second)
				}
				each(c, (*virtual.Machine).Start, 1, 2)
				c.AwaitReady()
				time.Sleep(5 * time.Second)
				if book := ask[logbook.Page](t, c, 1, "GET /v1/logbook?kind=change", "", http.StatusOK); len(book.Entries) != changes {
					t.Errorf("the logbook has %d entries of %d", len(book.Entries), changes)
				}
			})
		})
	}
}

func TestAFloodsCountOutlastsAStop(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const refusals = 30
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		for range refusals {
			c.Request(0, http.MethodGet, "/v1/credentials", c.ConsoleToken, nil)
		}
		c.Machines[0].Stop()
		c.Machines[0].Start()
		c.AwaitReady()
		time.Sleep(5 * time.Second)
		counted := 0
		for _, e := range ask[logbook.Page](t, c, 1, "GET /v1/logbook?kind=refusal", "", http.StatusOK).Entries {
			counted += e.Count
		}
		if counted != refusals {
			t.Errorf("the logbook counts %d refusals of %d", counted, refusals)
		}
	})
}

// A backup that has served a restored cluster too has the older entries twice.
func TestASecondRestoreFromOneBackupLogsEachEntryOnce(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const changes = 300 // so that twice as many would take two files, each of which drops its own repeats
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 1})
		for range changes {
			c.Request(0, http.MethodPut, "/v1/zones/z", c.AdminToken, []byte("{}"))
		}
		backup, own := t.TempDir(), func() string { return filepath.Join(c.DataDir(0), logbook.CopyDir) }
		for range 2 {
			time.Sleep(20 * time.Second)
			err := logbook.Join(own(), backup)
			restoreAll(t, c)
			if err = errors.Join(err, logbook.Join(backup, filepath.Join(c.DataDir(0), logbook.RestoredDir))); err != nil {
				t.Fatal(err)
			}
			c.Machines[0].Start()
			c.AwaitReady()
		}
		time.Sleep(20 * time.Second)
		files, _ := disk.ReadDir(own())
		logged := 0
		for _, file := range files {
			text, _ := disk.ReadFile(filepath.Join(own(), file.Name()))
			logged += strings.Count(string(text), "PUT /v1/zones/z")
		}
		if logged != changes {
			t.Errorf("%d changes are logged as %d", changes, logged)
		}
	})
}

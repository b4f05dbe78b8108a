package bubble_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/sector"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/promises"
)

// Each test runs a whole cluster twice: within a promise's limits, and beyond them, where the checker must say so.

func rowOfResult(result *promises.Result, promise promises.Promise) promises.Finding {
	return result.Findings[slices.IndexFunc(result.Findings, func(f promises.Finding) bool { return f.Promise == promise })]
}

func TestTheCheckerTellsADisputeThatIsDecidedFromOneThatIsServed(t *testing.T) {
	t.Parallel()
	for _, decided := range []bool{true, false} {
		t.Run(fmt.Sprint("decided-", decided), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				var armed atomic.Bool
				plan := bubble.Plan{Configure: func(config *settings.Node) {
					if config.Name == "n1" {
						config.Misread = func(record sector.Record) sector.Record { return misplaceWhile(&armed, record) }
					}
				}}
				result := recordDuring(t, "testdata/one-sector.yaml", plan, 60*time.Second, func(c *bubble.Cluster) {
					time.AfterFunc(30*time.Second, func() { armed.Store(true) })
					time.AfterFunc(32*time.Second, func() { armed.Store(false) })
					if !decided {
						time.AfterFunc(20*time.Second, c.Machines[2].Kill)
						time.AfterFunc(45*time.Second, c.Machines[2].Start)
					}
				})
				if row := rowOfResult(result, promises.DisputesUnserved); row.Examined == 0 || row.Kept() != decided {
					t.Error(promises.Text(result))
				}
			})
		})
	}
}

// misplaceWhile reads each scan's reports 11 m further north.
func misplaceWhile(armed *atomic.Bool, record sector.Record) sector.Record {
	if record.Scan == nil || !armed.Load() {
		return record
	}
	scan := *record.Scan
	scan.Tracks = slices.Clone(scan.Tracks)
	for i := range scan.Tracks {
		scan.Tracks[i].Lat += 0.0001
	}
	return sector.Record{Scan: &scan}
}

func TestTheCheckerTellsAWholeTakeoverFromOneOnAnOldDisk(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{true, false} {
		t.Run(fmt.Sprint("whole-", whole), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				lost := make(chan promises.Fault, 1)
				result := recordDuring(t, "testdata/one-sector.yaml", inCentres("north south"), 60*time.Second, func(c *bubble.Cluster) {
					time.AfterFunc(16*time.Second, func() { lost <- loseTheNorth(t, c, whole) })
				})
				result.AddFaults([]promises.Fault{<-lost})
				if row := rowOfResult(result, promises.TakeoversKeepAll); row.Examined == 0 || row.Kept() != whole {
					t.Error(promises.Text(result))
				}
			})
		})
	}
}

func loseTheNorth(t *testing.T, c *bubble.Cluster, southIsWhole bool) promises.Fault {
	north, south := c.Machines[0], c.Machines[1]
	image := south.DiskImage()
	time.Sleep(3 * time.Second)
	fault := promises.Fault{Where: "north", FromMs: time.Now().UnixMilli(), TakenOver: true}
	north.CutPower()
	south.CutPower()
	if !southIsWhole {
		south.ReplaceDisk(image)
	}
	south.Start()
	if err := admin.TakeOver(t.Context(), settings.Node{DataDir: c.DataDir(1)}.LogDir(), t.Output()); err != nil {
		t.Error(err)
	}
	fault.UntilMs = time.Now().UnixMilli()
	time.AfterFunc(10*time.Second, north.Start)
	return fault
}

package site

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
	"coastpic/internal/known"
	"coastpic/internal/site/spool"
)

// An empty scan tells the cluster "this site watches its waters, and they are empty". The site is then `ok`, no `blind` alert
// is raised, and its silence counts against other sites' vessels. An agent that can use nothing of its feed must not say that.
func TestASensorThatCannotBeUnderstoodIsNotPassedOffAsAnEmptySea(t *testing.T) {
	known.Bug(t, "E-1")
	target := func(clockError time.Duration, reference string) []byte {
		stated := time.Now().UTC().Add(clockError).Format("150405.00")
		return nmea.Append(nil, "$RATTM", "07", "6.00", "30.0", reference, "9.0", "90.0", "T", "", "", "N", "", "T", "", stated, "A")
	}
	for fault, line := range map[string]func() []byte{
		"its clock is 20 s slow":        func() []byte { return target(-20*time.Second, "T") },
		"its clock is 6 s fast":         func() []byte { return target(6*time.Second, "T") },
		"it is set to relative bearing": func() []byte { return target(0, "R") },
		"its port has the wrong speed":  func() []byte { return []byte("\xfe\x80\x18\xe0\x9e") },
	} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, err := spool.Open(t.TempDir(), 1<<20)
				if err != nil {
					t.Fatal(err)
				}
				defer store.Close()
				format := Radar(radar.Typical)
				a := &agent{Config: Config{Site: "radar", Format: format}, plot: newPlot(format), spool: store, tally: newTally(slog.New(slog.DiscardHandler))}
				ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
				defer stop()
				_ = a.follow(ctx, func(ctx context.Context, deliver func([]byte)) error {
					for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
						deliver(line())
					}
					return nil
				})
				if entry := store.TakeLive(time.Now().UnixMilli() - 5000); entry != nil {
					scan, _ := store.Read(entry)
					t.Errorf("for ten minutes the agent has refused all %d frames (%d bad, %d unused), and it still sends a scan of %d tracks each second",
						a.tally.frames.Load(), a.tally.badFrames.Load(), a.tally.unusedFixes.Load(), len(scan.Tracks))
				}
				time.Sleep(time.Second) // for the feed to end
			})
		})
	}
}

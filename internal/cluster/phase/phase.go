// Package phase times the way of each second's picture through the nodes. A verbose node logs the end of each phase, and Table sums up
// the logs of a whole cluster.
package phase

import (
	"context"
	"log/slog"
	"syscall"
	"time"
)

// Phase is a part of the way from a second's end to its picture and alerts.
type Phase string

// The phases.
const (
	Stamped Phase = "stamped" // the leader has stamped the first record after the cut
	Cut     Phase = "cut"     // that is on a majority of the disks, and the replica has applied it
	Begun   Phase = "begun"   // the step before it has ended, and the live step has the cores
	Fused   Phase = "fused"
	Drawn   Phase = "drawn"   // readers can have it
	Watched Phase = "watched" // its alerts are out
)

var inOrder = []Phase{Stamped, Cut, Begun, Fused, Drawn, Watched}

const message = "a phase has ended"

// End is the end of one phase of one second, on one replica.
type End struct {
	Phase   Phase `json:"phase"`
	TimeMs  int64 `json:"time_ms"`
	AfterMs int64 `json:"after_ms"` // since TimeMs, by the agreed clock
	Cores   int   `json:"cores"`    // that the node has
	Vessels int   `json:"vessels"`  // once they are known
}

// Log logs it, if details are wanted, with the processor time that the node has used so far.
func (e End) Log(ctx context.Context, logger *slog.Logger) {
	if !logger.Enabled(ctx, slog.LevelDebug) {
		return
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	busy := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	logger.DebugContext(ctx, message,
		"phase", e.Phase, "time_ms", e.TimeMs, "after_ms", e.AfterMs, "cores", e.Cores, "vessels", e.Vessels, "busy_ms", busy.Milliseconds())
}

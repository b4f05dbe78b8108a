package log

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/log/consensus"
)

const (
	admitFile = "admit"
	// An administrator's word is for the trouble at hand. One left behind must not lose records months later.
	admitLasts = 10 * time.Minute
)

// Admit tells the node that keeps its logs in dir to give up on the absent replicas of its logs that have no leader.
// Records that only those hold are then lost. It lasts until the node is ready.
func Admit(dir string) error {
	return os.WriteFile(filepath.Join(dir, admitFile), nil, 0o600)
}

func (l *Log) admitted() bool {
	info, err := os.Stat(filepath.Join(l.config.Dir, admitFile))
	return err == nil && time.Since(info.ModTime()) < admitLasts
}

func (l *Log) awaitAdmission(ctx context.Context) {
	checking := func(b heardBeat) bool { return b.fresh() && b.HoldsLogs && !b.Storing } // and so would seem absent
	every(ctx, 5*beatInterval, func() {
		switch {
		case !l.admitted():
		case l.Ready() == nil && !slices.ContainsFunc(l.Logs(), l.stuck):
			_ = os.Remove(filepath.Join(l.config.Dir, admitFile)) // otherwise it lapses
		case !slices.ContainsFunc(l.peers.beats(), checking):
			l.admit()
		}
	})
}

func (l *Log) stuck(s State) bool {
	return s.Leader == "" && slices.Contains(s.Replicas, l.config.Name)
}

func (l *Log) admit() {
	for name, g := range l.groups.all() {
		g.do(func(core *consensus.Group) {
			if core.Admit(l.config.firstSequence(name)) {
				l.config.Logger.Warn("an administrator has let a log go on without its absent replicas", "log", name, "with", core.State().Roster.Voters())
			}
		})
	}
}

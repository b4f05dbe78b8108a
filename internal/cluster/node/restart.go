package node

import (
	"context"
	"os"
	"syscall"
)

// startAgain puts a fresh process in this one's place, with the same id, so that it needs no supervisor.
// To the logs that is a kill and a restart. A node that was told to stop just ends.
func (n *node) startAgain(ctx context.Context, why string) {
	program, err := os.Executable()
	if err == nil && ctx.Err() == nil {
		n.logger.Warn("the node is starting itself again", "why", why)
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	n.logger.Error("the node ends, and must be started again", "why", why, "error", err)
	os.Exit(1)
}

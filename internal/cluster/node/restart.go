package node

import "context"

// startAgain puts a fresh process in this one's place. To the logs that is a kill and a restart. A node that was told to stop just ends.
func (n *node) startAgain(ctx context.Context, why string) {
	var err error
	if ctx.Err() == nil {
		n.logger.Warn("the node is starting itself again", "why", why)
		err = n.host.StartAgain()
	}
	n.logger.Error("the node ends, and must be started again", "why", why, "error", err)
	n.host.Exit()
}

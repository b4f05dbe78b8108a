package archive

import "coastpic/internal/cluster/log"

// rosterKeeper is a Log that is replicated. One that a kept program streams from its input is not.
type rosterKeeper interface{ State(id string) log.State }

// isSavedOn reports whether history that some nodes have is as safe as a record that the log has confirmed.
func (a *Archive) isSavedOn(holders []string) bool {
	state := log.State{Replicas: a.config.Replicas(a.index)}
	if keeper, is := a.config.Log.(rosterKeeper); is {
		state = keeper.State(a.id)
	}
	return state.HistoryIsSavedOn(holders)
}

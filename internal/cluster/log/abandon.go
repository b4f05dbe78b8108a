package log

import "slices"

// No log is ever deleted, so one that an admit has left without a use must not be waited for, nor be taken for a new one.

// SetAbandoned names the logs that nothing reads any more. Logs leaves them out, and so does whatever waits for every log.
func (l *Log) SetAbandoned(logs []string) { l.abandoned.Store(&logs) }

// inUse lists the configured logs, and then those that have been added and not abandoned.
func (l *Log) inUse() []string {
	names := slices.DeleteFunc(l.peers.directory().names(l.config.Logs), l.Unfoundable)
	if abandoned := l.abandoned.Load(); abandoned != nil {
		return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(*abandoned, name) })
	}
	return names
}

// Admits returns how often an administrator has let a log go on without its absent replicas. Any node knows.
func (l *Log) Admits(log string) int {
	if roster := l.peers.roster(log); roster != nil {
		return int(roster.Epoch.Number)
	}
	return 0
}

// Unused reports whether a log has surely never had a record. If an admit has given up its listing, only an absent node may know of it.
func (l *Log) Unused(log string) bool {
	if l.peers.roster(log).Founded() {
		state := l.State(log)
		return state.Leader != "" && state.Last == 0
	}
	_, absent := l.peers.attendance()
	return l.Admits(Directory) == 0 || len(absent) == 0
}

func (l *Log) unfounded(log string) bool {
	return l.peers.directory().added(log) && !l.peers.roster(log).Founded()
}

// Unfoundable reports whether an added log waits for a first replica that has been drained. Its name is then spent.
func (l *Log) Unfoundable(log string) bool {
	d := l.peers.directory()
	return l.unfounded(log) && slices.ContainsFunc(d.Logs, func(one listing) bool { return one.Name == log && slices.ContainsFunc(one.Nodes, d.drained) })
}

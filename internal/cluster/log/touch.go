package log

import "slices"

// inTouch reports whether this node hears enough others to be of use: most of the voters, or most replicas of a log that it holds.
// A gateway holds none, and any will do. So one sector goes on while the nodes of all the others are down. Its clock runs on as it was last agreed.
func (l *Log) inTouch(voters []string, heard func(node string) bool) bool {
	if mostOf(voters, heard) {
		return true
	}
	return slices.ContainsFunc(l.inUse(), func(log string) bool {
		roster := l.peers.roster(log)
		return roster.Founded() && (l.store == nil || slices.Contains(roster.Voters(), l.config.Name)) && len(those(roster.Voters(), heard)) >= max(roster.Majority(), len(roster.Voters())/2+1)
	})
}

func those(nodes []string, are func(node string) bool) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !are(node) })
}

func mostOf(nodes []string, heard func(node string) bool) bool {
	return len(those(nodes, heard)) > len(nodes)/2
}

// checkInTouch says why the node is cut off, if it is.
func (l *Log) checkInTouch() error {
	voters, absent := l.peers.attendance()
	if l.inTouch(voters, func(node string) bool { return !slices.Contains(absent, node) }) {
		return nil
	}
	return l.peers.hearMajority()
}

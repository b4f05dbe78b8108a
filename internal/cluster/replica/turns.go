package replica

import "slices"

// HasTurn shares out numbered work among the replicas of a sector that are furthest ahead. Turn 0 is to write history,
// and is the leader's, if that is one of them and can write.
func (s *Set) HasTurn(index, turn int) bool {
	statuses := slices.DeleteFunc(s.Statuses(index), func(status Status) bool { return status.Rules != s.rules })
	if turn == 0 {
		statuses = writers(statuses)
	}
	nodes := foremost(statuses, s.placement(index).Leader)
	return len(nodes) == 0 || nodes[turn%len(nodes)] == s.Node
}

// writers keeps the replicas that compute and write their history, if there are any.
func writers(statuses []Status) []Status {
	fit := slices.DeleteFunc(slices.Clone(statuses), func(s Status) bool { return s.Unwritten || s.FinalMs == 0 })
	if len(fit) == 0 {
		return statuses
	}
	return fit
}

func foremost(statuses []Status, leader string) (nodes []string) {
	var newestMs int64
	for _, status := range statuses {
		newestMs = max(newestMs, status.FinalMs)
	}
	for _, status := range statuses {
		switch {
		case status.FinalMs < newestMs-stepsBehindMs:
		case status.Node == leader:
			nodes = slices.Insert(nodes, 0, status.Node)
		default:
			nodes = append(nodes, status.Node)
		}
	}
	return nodes
}

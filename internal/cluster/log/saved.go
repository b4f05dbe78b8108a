package log

import "slices"

// Whoever asks whether enough nodes have something asks here. To count most replicas is not enough: the larger of two centres is
// most of them by itself, and the other may take over without it.

// IsSavedOn reports whether the nodes that pass a test could save a record by themselves. Any two such sets have a node in common, and
// so has each with any set that an administrator may let go on.
func (s State) IsSavedOn(has func(node string) bool) bool { return s.roster.IsSavedOn(has) }

// HistoryIsSavedOn is IsSavedOn for what a witness does not keep: it takes most of the full replicas, in both of two centres.
func (s State) HistoryIsSavedOn(nodes []string) bool {
	has := func(node string) bool { return slices.Contains(nodes, node) }
	return mostOf(s.Replicas, has) && s.roster.SpannedBy(those(s.Replicas, has))
}

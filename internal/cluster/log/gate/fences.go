package gate

import (
	"crypto/sha256"
	"fmt"
	"maps"
)

// Fences counts, for each node, the overrides that were given in its absence. After each, the logs may
// have gone on without records that the node holds, so its disk belongs to another history. A node that
// has missed a move may be fenced too.
//
// Counts only rise, and spread to every node. Two stores speak only if they started with the same
// Fences, and a node takes up its own count only as it gives up its old logs. So an old history
// can neither vote nor lead, however early it returns and whether or not it has heard the news.
// A Fences is never changed, only replaced.
type Fences map[string]uint64

// Raised returns the fences after an override in the absence of some nodes.
func (f Fences) Raised(absent []string) Fences {
	raised := Fences{}
	for _, node := range absent {
		raised[node] = f[node] + 1
	}
	return f.Merged(raised)
}

// Merged returns all that either knows.
func (f Fences) Merged(other Fences) Fences {
	if len(other) == 0 {
		return f
	}
	merged := maps.Clone(other)
	for node, count := range f {
		merged[node] = max(merged[node], count)
	}
	return merged
}

// History names the fences. It is empty in a cluster that has never had any.
func (f Fences) History() string {
	if len(f) == 0 {
		return ""
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(nil, map[string]uint64(f)))) // fmt sorts the keys
}

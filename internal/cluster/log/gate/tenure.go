package gate

import (
	"maps"
	"slices"
)

// Tenure is which logs a node has, and which other nodes may have missed the moves that it has seen.
// A Tenure is never changed, only replaced.
type Tenure struct {
	Members map[string][]string `json:",omitempty"` // of each log that it has, once they are known
	Unaware []Unaware           `json:",omitempty"`
}

// Unaware is a node that may not know that it was ousted from a log, or else that this node has dropped that log.
type Unaware struct {
	Node, Region string
	Ousted       bool   `json:",omitempty"`
	Last         uint64 `json:",omitempty"` // the log's last record when it was ousted
}

// Holding returns the tenure of a node that has a log, with these members and this last record.
func (t Tenure) Holding(region string, members []string, last uint64) Tenure {
	before, held := t.Members[region]
	if held && slices.Equal(before, members) {
		return t
	}
	next := t.Without(func(u Unaware) bool { return u.Region == region && (!u.Ousted || slices.Contains(members, u.Node)) })
	for _, node := range before {
		if !slices.Contains(members, node) {
			next.Unaware = append(next.Unaware, Unaware{node, region, true, last})
		}
	}
	next.Members = map[string][]string{}
	maps.Copy(next.Members, t.Members)
	next.Members[region] = members
	return next
}

// Dropping returns the tenure of a node that has just dropped a log, which no voter knows yet.
func (t Tenure) Dropping(region string, voters []string) Tenure {
	next := Tenure{maps.Clone(t.Members), slices.Clone(t.Unaware)}
	delete(next.Members, region)
	for _, voter := range voters {
		next.Unaware = append(next.Unaware, Unaware{Node: voter, Region: region})
	}
	return next
}

// Without returns the tenure less the nodes that no longer matter.
func (t Tenure) Without(settled func(Unaware) bool) Tenure {
	return Tenure{t.Members, slices.DeleteFunc(slices.Clone(t.Unaware), settled)}
}

package replica

import (
	"cmp"
	"slices"
)

// Agreement says how many of a sector's replicas are known to have computed the same step. With one, nothing has checked it.
type Agreement struct {
	Agreeing int   `json:"agreeing"`
	Replicas int   `json:"replicas"`
	TimeMs   int64 `json:"time_ms"` // when that step was due; 0 if none has computed any
	Tied     bool  `json:"-"`       // half have computed one thing, and the rest another
}

// Agreement counts those that agree with this node's replica, or else the largest group.
func (s *Set) Agreement(index int) Agreement {
	statuses := s.Statuses(index)
	for i := range statuses {
		if r := s.local(index); r != nil && statuses[i].Node == s.Node {
			statuses[i].Digests = r.digests.list()
		}
	}
	a := agreementOf(s.Node, statuses)
	a.Replicas = len(s.placement(index).Replicas)
	a.Tied = a.Tied && 2*a.Agreeing == a.Replicas
	return a
}

// agreementOf goes by the newest step that each pair have in common, since a difference lasts.
func agreementOf(node string, statuses []Status) (best Agreement) {
	statuses = slices.DeleteFunc(statuses, func(s Status) bool { return s.Phase != Current || len(s.Digests) == 0 })
	for _, one := range statuses {
		var a Agreement
		differing := 0
		for _, other := range statuses {
			if timeMs, same := compareNewest(one, other); same {
				a.Agreeing, a.TimeMs = a.Agreeing+1, min(timeMs, cmp.Or(a.TimeMs, timeMs))
			} else if timeMs != 0 && one.Rules == other.Rules {
				differing++
			}
		}
		a.Tied = differing == a.Agreeing
		if one.Node == node {
			return a
		}
		if a.Agreeing > best.Agreeing {
			best = a
		}
	}
	return best
}

func compareNewest(one, other Status) (timeMs int64, same bool) {
	for _, own := range slices.Backward(one.Digests) {
		if i := slices.IndexFunc(other.Digests, func(d Digest) bool { return d.TimeMs == own.TimeMs }); i >= 0 && !own.isOfSnapshot() {
			return own.TimeMs, one.Rules == other.Rules && other.Digests[i] == own
		}
	}
	return 0, false
}

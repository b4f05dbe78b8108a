package watch

import (
	"slices"

	"coastpic/internal/sector"
)

// stamp is a version, which also says which revision of which second it is.
type stamp int64

func stampOf(timeMs int64, revision int) stamp { return stamp(sector.Version(timeMs, revision)) }

func (s stamp) revision() int { return sector.RevisionOf(int64(s)) }

func (s stamp) timeMs() int64 { return s.dueMs() - int64(s.revision())*1000 }

// dueMs is the second in which the version was cut: revision k comes k seconds after its time.
func (s stamp) dueMs() int64 { return sector.SecondOfCutMs(int64(s)) }

func (s stamp) final() bool { return s.revision() == sector.FinalRevision }

// eager reports whether every replica computes this version, read or not.
func (s stamp) eager() bool { return s.revision() == 0 || s.final() }

// nearsFinal reports whether a revision outlasts the next step only to be replaced by the final, 1.4 s later. On a large coast
// nearly every step has one, which would pin two more of the tracker's memories. So its readers then get the final.
func (s stamp) nearsFinal() bool { return s.revision() == sector.FinalRevision-2 }

// mayFollow reports whether a later version can be the next. Each second's cuts end with a final, unless the finals are behind.
func (s stamp) mayFollow(before stamp, outOfOrder bool) bool {
	return s.dueMs() == before.dueMs() || s.dueMs() == before.dueMs()+1000 && (before.final() || outOfOrder)
}

// run is consecutive versions of a sector, rising. One that lies between its ends and is not in it does not exist,
// unless it is a final that was overtaken. A run is never changed, only replaced.
type run []stamp

// newest is 0 for an empty run.
func (r run) newest() stamp {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1]
}

func (r run) has(s stamp) bool {
	_, found := slices.BinarySearch(r, s)
	return found
}

func (r run) spans(s stamp) bool { return len(r) > 0 && r[0] <= s && s <= r.newest() }

// from returns the part that begins at a version, or after it.
func (r run) from(s stamp) run {
	i, _ := slices.BinarySearch(r, s)
	return r[i:]
}

// recent returns the part that was cut in its last feedMs.
func (r run) recent() run { return r.from(stampOf(r.newest().dueMs()-feedMs, 0)) }

// latest returns revision 0 of the latest second, or 0.
func (r run) latest() stamp {
	for _, s := range slices.Backward(r) {
		if s.revision() == 0 {
			return s
		}
	}
	return 0
}

// newestOf returns a second's highest revision, or 0.
func (r run) newestOf(timeMs int64) stamp {
	for _, s := range slices.Backward(r) {
		if s.timeMs() == timeMs {
			return s
		}
	}
	return 0
}

// join returns the run that reaches further, with as much of the other before it as leaves no gap.
func join(early, late run) run {
	if early.newest() > late.newest() {
		early, late = late, early
	}
	if len(early) == 0 || early.newest() < late[0] {
		return late
	}
	return slices.Concat(early[:len(early)-len(early.from(late[0]))], late)
}

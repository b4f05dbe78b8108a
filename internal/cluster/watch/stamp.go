package watch

import (
	"cmp"
	"slices"
)

// stamp names one version of a region's picture.
type stamp struct {
	timeMs   int64
	version  int64
	revision int
	final    bool
}

// dueMs is when the version was cut, to within the second: revision k comes k seconds after its time.
func (s stamp) dueMs() int64 { return s.timeMs + int64(s.revision)*1000 }

// eager reports whether some replica computes this version, read or not.
func (s stamp) eager() bool { return s.revision == 0 || s.final }

func (s stamp) stamped() stamp { return s }

// stamped is anything that embeds a stamp. Lists of them are kept in order of version.
type stamped interface{ stamped() stamp }

// place returns where a version is, or belongs, in a list.
func place[S stamped](list []S, version int64) (int, bool) {
	return slices.BinarySearchFunc(list, version, func(s S, v int64) int { return cmp.Compare(s.stamped().version, v) })
}

// last returns the newest stamp in a list, or the zero stamp.
func last[S stamped](list []S) stamp {
	if len(list) == 0 {
		return stamp{}
	}
	return list[len(list)-1].stamped()
}

// find returns one revision, or the Newest, of a second.
func find[S stamped](list []S, timeMs int64, revision int) (found S, ok bool) {
	for _, item := range slices.Backward(list) {
		if s := item.stamped(); s.timeMs == timeMs && (revision == Newest || s.revision == revision) {
			return item, true
		}
	}
	return found, false
}

package watch

import "time"

// A stream is in order of version, so revisions that are late hold up all that follows them. These rules say
// which of them a stream leaves out. Later revisions make up for those, or else the final does.
const (
	// A new second's first picture waits for the revisions before it only until the last of them would be late.
	holdUpFor = 400 * time.Millisecond
	// A revision that takes this long to send is late, since a report may have waited a second for its cut.
	revisionLateAfter = time.Second
	// A stream that cannot keep up would always lose the same revisions, the last of each second, and the oldest
	// pictures would wait for their finals. So for each late one it leaves out the odd revisions for a while.
	thinFor, longestThinning = 400 * time.Millisecond, 3 * time.Second
)

// overtaken reports whether a revision has held up a later second for as long as it may.
func (f *follower) overtaken(v *version) bool {
	if v.eager() || time.Since(f.began) < resumedWithin {
		return false
	}
	next := f.hub.feeds[v.region].firstAfter(v.version)
	return next != nil && time.Since(next.heard) >= holdUpFor
}

// noteDelay takes each version that has been sent or given up.
func (f *follower) noteDelay(v *version) {
	if v.eager() || v.heard.Before(f.began) || time.Since(v.heard) < revisionLateAfter {
		return
	}
	left := max(0, time.Until(f.thinUntil))
	f.thinUntil = time.Now().Add(min(left+thinFor, longestThinning))
}

// thinsOut leaves out a revision only if the next is to be expected, which it is if the last second had one of that number.
func (f *follower) thinsOut(v *version) bool {
	if v.revision%2 == 0 || time.Now().After(f.thinUntil) {
		return false
	}
	_, expected := f.hub.feeds[v.region].find(v.timeMs-2000, v.revision+1)
	return expected
}

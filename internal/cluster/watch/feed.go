package watch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	feedMs = 12_000 // by then a second's newest revision is its final, which any replica can name
	// A reader that is further behind than this skips to the newest picture.
	backlogMs = 3000
	// A replica that has missed four heartbeats is not asked for anything.
	silentReplica = 4 * heartbeat
	// Cuts are at most this far apart. After twice that, a region is electing a leader or is out of reach.
	longestGap   = 600 * time.Millisecond
	silentRegion = 2 * longestGap
	// No election takes this long, even with a majority in reach.
	deadRegion = 8 * time.Second
)

// feed is what this node knows of one region's newest versions, from all of its replicas.
type feed struct {
	mu        sync.Mutex
	versions  []*version
	unbroken  int64 // no version above this one was missed
	grew      time.Time
	replicas  map[string]hearing
	followers map[*follower]struct{}
}

// hearing is the last that was heard from one replica.
type hearing struct {
	at     time.Time
	newest stamp
}

func newFeed() *feed {
	return &feed{replicas: map[string]hearing{}, followers: map[*follower]struct{}{}}
}

func (f *feed) hear(a announcement, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.replicas[a.node] = hearing{at: now, newest: last(a.stamps)}
	if from := a.wholeFrom(); from > last(f.versions).version {
		f.unbroken = from
	}
	anyNew, newSecond := false, false
	for _, s := range a.stamps {
		i, known := place(f.versions, s.version)
		if known || s.dueMs() < last(f.versions).dueMs()-feedMs {
			continue
		}
		if i == len(f.versions) {
			f.grew = now
		}
		f.versions = slices.Insert(f.versions, i, &version{stamp: s, region: a.region, heard: now})
		anyNew, newSecond = true, newSecond || s.revision == 0
	}
	if anyNew {
		f.wakeLocked(newSecond)
	}
}

// wake tells the followers that a version has come, or is ready to send.
func (f *feed) wake(newSecond bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wakeLocked(newSecond)
}

func (f *feed) wakeLocked(newSecond bool) {
	for follower := range f.followers {
		if newSecond || follower.revisions {
			follower.wake()
		}
	}
}

func (f *feed) join(follower *follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followers[follower] = struct{}{}
}

func (f *feed) leave(follower *follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.followers, follower)
}

// alive tells an election, which consoles should sit out, from being cut off, when they should move:
// both are silent, but during an election most replicas can still be heard.
func (f *feed) alive(now time.Time, replicas int, cutOff bool) bool {
	silence := func() time.Duration {
		f.mu.Lock()
		defer f.mu.Unlock()
		return now.Sub(f.grew)
	}()
	if cutOff { // it may still hear them, and be unable to ask them for anything
		return silence < longestGap
	}
	return silence < silentRegion || silence < deadRegion && len(f.inReach(now)) > replicas/2
}

// inReach returns the replicas that have been heard lately, the most advanced first and equals at random.
func (f *feed) inReach(now time.Time) (nodes []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for node, heard := range f.replicas {
		if now.Sub(heard.at) < silentReplica {
			nodes = append(nodes, node)
		}
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b string) int {
		return cmp.Compare(f.replicas[b].newest.version, f.replicas[a].newest.version)
	})
	return nodes
}

// announced reports whether a replica has said that it has come as far as a version, and how long ago it was last heard.
func (f *feed) announced(node string, version int64) (announced bool, silence time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.replicas[node].newest.version >= version, time.Since(f.replicas[node].at)
}

// upcoming reports whether a version is unheard of, and would be among the newest or later still.
func (f *feed) upcoming(timeMs int64, revision int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, known := find(f.versions, timeMs, revision)
	return !known && stamp{timeMs: timeMs, revision: max(0, revision)}.dueMs() >= last(f.versions).dueMs()
}

// newest returns the highest version's stamp.
func (f *feed) newest() stamp {
	f.mu.Lock()
	defer f.mu.Unlock()
	return last(f.versions)
}

// latest returns revision 0 of the latest second, or nil.
func (f *feed) latest() *version {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := f.latestLocked(); i >= 0 {
		return f.versions[i]
	}
	return nil
}

func (f *feed) latestLocked() int {
	for i, v := range slices.Backward(f.versions) {
		if v.revision == 0 {
			return i
		}
	}
	return -1
}

// firstAfter returns the first revision 0 above a version, or nil.
func (f *feed) firstAfter(held int64) *version {
	f.mu.Lock()
	defer f.mu.Unlock()
	next, _ := place(f.versions, held+1)
	for _, v := range f.versions[next:] {
		if v.revision == 0 {
			return v
		}
	}
	return nil
}

// find returns a version, unless the newest is wanted and a newer one may have been missed.
func (f *feed) find(timeMs int64, revision int) (*version, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	v, known := find(f.versions, timeMs, revision)
	return v, known && (revision != Newest || v.final || v.version >= f.unbroken)
}

// after returns the versions to send to a reader that holds one. A reader that holds none, is too
// far behind or is told to skip starts at the latest second.
func (f *feed) after(held int64, revisions, skip bool) (due []*version) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next, _ := place(f.versions, held+1)
	if next == len(f.versions) {
		return nil
	}
	if skip || held == 0 || f.versions[next].dueMs() < last(f.versions).dueMs()-backlogMs {
		next = max(next, f.latestLocked())
	}
	for _, v := range f.versions[next:] {
		if v.revision == 0 || revisions && !f.supersededLocked(v) {
			due = append(due, v)
		}
	}
	return due
}

// supersededLocked spares a reader that lags the revisions that later ones have replaced. To work through
// them all would leave it so far behind that it skipped whole seconds.
func (f *feed) supersededLocked(v *version) bool {
	if v.eager() || time.Since(v.heard) < time.Second {
		return false
	}
	newest, _ := find(f.versions, v.timeMs, Newest)
	return newest != v
}

func (f *feed) sweep(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	oldestMs := last(f.versions).dueMs() - feedMs
	f.versions = slices.DeleteFunc(f.versions, func(v *version) bool { return v.dueMs() < oldestMs })
	for _, v := range f.versions {
		v.sweep(now)
	}
}

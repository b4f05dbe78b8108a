package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// Each replica tells the others the digests of this many steps: a final and a live one for each second.
// Each is the base of the next, so a difference lasts, and replicas that are a few seconds apart still have steps in common.
// It keeps five minutes of them, for a dispute.
const digestsTold, digestsKept = 8, 600

var errDissent = errors.New("its pictures or alerts differ from those of a majority of the replicas")

// Digest is the digest of a final, of a revision 0 and its alerts, or of a snapshot.
type Digest struct {
	TimeMs int64  `json:"time_ms"` // when the step was due, which tells the two apart
	Digest string `json:"digest"`
}

type digestWindow struct {
	mu        sync.Mutex
	newest    []Digest
	firstMs   int64 // when the first step of this run was due
	countedMs int64 // mismatches up to this time have been counted
}

func (w *digestWindow) add(d Digest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.firstMs = cmp.Or(w.firstMs, d.TimeMs)
	w.newest = append(slices.Clone(w.newest[max(0, len(w.newest)+1-digestsKept):]), d)
}

func (w *digestWindow) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest, w.firstMs = nil, 0
}

func (w *digestWindow) beganMs() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.firstMs
}

// list returns the newest digests, oldest first. They must not be changed.
func (w *digestWindow) list() []Digest {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest[max(0, len(w.newest)-digestsTold):]
}

func (w *digestWindow) at(timeMs int64) (_ Digest, known bool) {
	if timeMs == 0 {
		return Digest{}, false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.IndexFunc(w.newest, func(d Digest) bool { return d.TimeMs == timeMs }); i >= 0 {
		return w.newest[i], true
	}
	return Digest{}, false
}

// differedMs returns when the newest step was due about which the replica differed from another, or 0.
func (w *digestWindow) differedMs() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.countedMs
}

// count reports whether a mismatch at this time is news.
func (w *digestWindow) count(timeMs int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	news := timeMs > w.countedMs
	w.countedMs = max(w.countedMs, timeMs)
	return news
}

// compareDigests stands the replica down if a majority agree on another step than its own.
func (r *replica) compareDigests() {
	all, replicas := r.Statuses(r.index), len(r.placement(r.index).Replicas)
	told := r.toldDigests(all)
	for i := range all {
		if all[i].Node == r.Node {
			all[i].Digests = told
		}
	}
	r.compareSnapshots(all)
	others := withoutHastyVotes(all)
	for _, own := range told {
		against := opposition(own, r.rules, others)
		if against > 0 && !own.isOfSnapshot() && r.digests.count(own.TimeMs) {
			r.metrics.mismatches.WithLabelValues(r.id).Inc()
			r.logger.Error("replicas differ about a picture or its alerts", "time_ms", own.TimeMs, "digest", own.Digest)
		}
		if replicas > 0 && against > replicas/2 {
			r.dissent(own.TimeMs)
			return
		}
		if against > 0 && !own.isOfSnapshot() {
			r.noteDifference(own, others, replicas)
		}
	}
	r.reviewDispute(others, replicas)
	if isHasty(r.status(), others) {
		r.endRun(errNeeded)
	}
}

// compareFailures stands the replica down if its live steps panic where another's do not, which no final would show.
func (r *replica) compareFailures() {
	for _, other := range r.Statuses(r.index) {
		if other.Rules == r.rules && r.firsts.failedAt(other.PictureMs) {
			r.dissent(other.PictureMs)
		}
	}
}

func (r *replica) dissent(timeMs int64) {
	r.endRun(fmt.Errorf("%w, at time %d: suspect this machine's memory, disk or build", errDissent, timeMs))
}

func (r *replica) endRun(cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.abort(cause)
}

// opposition is the size of the largest group of replicas that agree on another digest than own.
func opposition(own Digest, rules string, replicas []Status) int {
	votes, most := map[string]int{}, 0
	for _, s := range replicas {
		for _, d := range s.Digests {
			if s.Rules == rules && d.TimeMs == own.TimeMs && d.Digest != own.Digest {
				votes[d.Digest]++
				most = max(most, votes[d.Digest])
			}
		}
	}
	return most
}

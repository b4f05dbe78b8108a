package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// Each replica keeps, and tells the others, the digests of this many steps: a final and a live one for each second.
// Each is the base of the next, so a difference lasts, and replicas that are a few seconds apart still have steps in common.
const digestsKept = 8

var errDissent = errors.New("its pictures or alerts differ from those of a majority of the replicas")

// Digest is the digest of a final, or of a revision 0 and its alerts.
type Digest struct {
	TimeMs int64  `json:"time_ms"` // when the step was due, which tells the two apart
	Digest string `json:"digest"`
}

type digestWindow struct {
	mu        sync.Mutex
	newest    []Digest
	countedMs int64 // mismatches up to this time have been counted
}

func (w *digestWindow) add(d Digest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest = append(slices.Clone(w.newest[max(0, len(w.newest)+1-digestsKept):]), d)
}

func (w *digestWindow) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest = nil
}

// list returns the digests, oldest first. They must not be changed.
func (w *digestWindow) list() []Digest {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest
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
	others, replicas := r.Statuses(r.index), len(r.placement(r.index).Replicas)
	for _, own := range r.digests.list() {
		against := opposition(own, r.rules, others)
		if against > 0 && r.digests.count(own.TimeMs) {
			r.metrics.mismatches.WithLabelValues(r.id).Inc()
			r.logger.Error("replicas differ about a picture or its alerts", "time_ms", own.TimeMs, "digest", own.Digest)
		}
		if replicas > 0 && against > replicas/2 {
			r.dissent(own.TimeMs)
			return
		}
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

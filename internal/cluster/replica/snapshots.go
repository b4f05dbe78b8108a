package replica

import (
	"slices"
	"strings"
	"sync"
	"time"
)

// An error may lie in a replica's state for any time before a picture shows it, and a replica that starts from that state then votes for it.
// So replicas compare their snapshots too. While two differ about one, both go on serving, since their pictures are the same. But no other starts
// from it: a recorder computes it again from the one before, and the odd replica stands down.

// snapshotMark begins the Digest of a snapshot. Its TimeMs is just after that of the step which the snapshot follows.
const snapshotMark = "snapshot "

// snapshotKeeper is a Memory that makes snapshots.
type snapshotKeeper interface {
	// SnapshotDigests returns those of this run's last snapshots, by when their steps were due.
	SnapshotDigests() map[int64]string
	// DoubtSnapshots has Recover begin before the step that was due at some time, as long as the sector is Disputed.
	DoubtSnapshots(fromMs int64)
}

func (d Digest) isOfSnapshot() bool { return strings.HasPrefix(d.Digest, snapshotMark) }

func (r *replica) snapshotDigests() (digests []Digest) {
	if keeper, is := r.memory.(snapshotKeeper); is {
		for dueMs, digest := range keeper.SnapshotDigests() {
			digests = append(digests, Digest{dueMs + 1, snapshotMark + digest})
		}
	}
	return digests
}

// snapshotDoubt outlasts the word of the replicas that differ, since one of them may fall silent.
type snapshotDoubt struct {
	mu     sync.Mutex
	fromMs int64     // the first snapshot about which they do
	seen   time.Time // when they last did
}

// doubtedFromMs returns 0 unless replicas have lately differed about a snapshot.
func (d *snapshotDoubt) doubtedFromMs() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.seen) > decisionWithin {
		return 0
	}
	return d.fromMs
}

func (d *snapshotDoubt) set(fromMs int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fromMs, d.seen = fromMs, time.Now()
}

// compareSnapshots also runs on a recorder, which has none of its own.
func (r *replica) compareSnapshots(all []Status) {
	var differing []int64
	for _, s := range all {
		for _, d := range s.Digests {
			if s.Rules == r.rules && d.isOfSnapshot() && opposition(d, r.rules, all) > 0 {
				differing = append(differing, d.TimeMs)
			}
		}
	}
	if len(differing) == 0 {
		return
	}
	fromMs := slices.Min(differing)
	if keeper, is := r.memory.(snapshotKeeper); is {
		keeper.DoubtSnapshots(fromMs)
	}
	r.dispute.snapshots.set(fromMs)
	if lastMs := slices.Max(differing); r.digests.count(lastMs) {
		r.metrics.mismatches.WithLabelValues(r.id).Inc()
		r.logger.Error("replicas have computed different snapshots", "time_ms", lastMs)
	}
	if r.digests.beganMs() > fromMs && !r.arbitrates.Load() {
		r.endRun(errNeeded)
	}
}

// owesSnapshot reports whether others differ about a snapshot that this replica has not computed, and is not about to.
func (r *replica) owesSnapshot() bool {
	fromMs, beganMs := r.dispute.snapshots.doubtedFromMs(), r.digests.beganMs()
	return fromMs != 0 && (beganMs == 0 || beganMs > fromMs)
}

package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// refuseNewFiles stands for any failure to write, such as a quota, an I/O error, or 70 MB free for a stretch of 90.
func (r *testReplica) refuseNewFiles() (relent func()) {
	drafts := filepath.Join(r.dir, r.id, "drafts")
	r.world.eventually("a file stands in the folder's place", func() bool {
		return os.RemoveAll(drafts) == nil && os.WriteFile(drafts, nil, 0o600) == nil
	})
	return func() { r.world.must(os.Remove(drafts)) }
}

// promises.md: /readyz says ok "only once old history has been copied back too".
func TestANewDiskThatFailedToCopyHistoryIsNotWhole(t *testing.T) {
	w := newWorld(t, 3)
	w.run(150)
	w.trim()
	r := w.replicas[2]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.start()
	task := &repair{Archive: r.Archive}

	relent := r.refuseNewFiles()
	task.pass(t.Context())
	if r.whole() == nil {
		t.Errorf("it passes for whole with %d of the %d stretches that both its peers have", r.count(0, endOfTime), w.replicas[0].count(0, endOfTime))
	}
	relent()
	task.pass(t.Context())
	if has, peers := r.count(0, endOfTime), w.replicas[0].count(0, endOfTime); has < peers {
		t.Errorf("once its disk works the refill does not try again: it has %d stretches of %d", has, peers)
	}
}

// administration.md: /readyz says that "its history is whole, or why not: wait for that before you touch the next node".
func TestANodeThatHasStoppedWritingHistoryIsNotWhole(t *testing.T) {
	w := newWorld(t, 3)
	w.run(35)
	r := w.replicas[2]
	defer r.refuseNewFiles()()
	r.blocked = true
	w.run(200)
	first := w.trim()
	r.repair()
	if r.whole() == nil {
		t.Errorf("it passes for whole, though its history ends at record %d and the log begins at %d", r.ownNewest().LastSequence, first)
	}
}

// With one replica, the node that is being drained has the only copy. If it is paused or restarts during the copying,
// drain must wait for it: afterwards its key is revoked, and the guide lets its disk go.
func TestADrainWaitsForTheOnlyNodeThatHasTheHistory(t *testing.T) {
	w := newWorld(t, 2)
	leaving, arriving := w.replicas[0], w.replicas[1]
	arriving.stop()
	w.run(200)
	w.log.setNow(w.nowMs)
	arriving.start()
	kept := leaving.count(0, endOfTime)
	if arriving.CopiedTo(t.Context(), []string{arriving.name}) == nil {
		t.Fatal("it has all before it has copied anything")
	}
	leaving.stop()
	if arriving.CopiedTo(t.Context(), []string{arriving.name}) == nil {
		t.Errorf("the move counts as done with %d of %d stretches copied", arriving.count(0, endOfTime), kept)
	}
}

func TestADeadNodeHoldsUpNoDrainOfAHistoryThatHasBegunToExpire(t *testing.T) {
	w := newWorld(t, 4)
	dead, arriving := w.replicas[2], w.replicas[3]
	arriving.stop()
	w.run(300)
	w.trim()
	for _, r := range w.replicas[:3] {
		r.config.Retention = time.Second
	}
	w.expire()
	dead.stop()
	arriving.start()
	var staying []string
	for _, r := range []*testReplica{w.replicas[0], w.replicas[1], arriving} {
		r.repair()
		staying = append(staying, r.name)
	}
	w.must(arriving.CopiedTo(t.Context(), staying))
}

package archive

import (
	"errors"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/known"
)

// upgradeWithoutTheLastOldReplica has that show some seconds alone. It is down when the other two come back with new rules.
func upgradeWithoutTheLastOldReplica(t *testing.T, seconds int) (w *world, last *testReplica, lastMs int64) {
	w = newWorld(t, 3)
	all := w.replicas
	w.stopHistory(20)
	all[0].stop()
	w.runOntoPages(12)
	all[1].stop()
	w.runOntoPages(seconds)
	lastMs = w.nowMs - 11_000
	all[2].stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	all[0].unwritten, all[0].blocked = false, true
	all[0].start()
	all[1].start()
	w.replicas, w.bystanders = all[:1], []string{all[0].name, all[1].name, all[2].name}
	w.restartUnder(w.layout)
	w.run(20)
	w.eventually("it waits, or closes the stretch", func() bool {
		return all[0].health.read().Problem != "" || all[0].shelf.Has(stretchOf(lastMs+11_000))
	})
	return w, all[2], lastMs
}

// bringBack starts a replica that only answers, and lets the first one's writer catch up.
func (w *world) bringBack(r *testReplica) {
	first := w.replicas[0]
	w.replicas = nil
	r.start()
	w.replicas, first.blocked = []*testReplica{first}, false
	w.run(1)
}

func TestTracksThatOnlyTheLastOldReplicaShowedOutlastItsRestart(t *testing.T) {
	for name, seconds := range map[string]int{"one second": 1, "a few": 4, "two stretches": 25} {
		t.Run(name, func(t *testing.T) {
			w, last, lastMs := upgradeWithoutTheLastOldReplica(t, seconds)
			if _, err := w.replicas[0].Stored(t.Context(), lastMs, Newest); errors.Is(err, ErrNotKept) {
				t.Error("meanwhile a reader is told that there is no such picture")
			}
			w.bringBack(last)
			w.replicas[0].requireStored(beginMs, lastMs)
		})
	}
}

// The replica answers from the moment that it has caught up, and its writer comes later.
func TestNoPictureOfTheOldRulesIsDeniedBeforeTheyHaveBeenRescued(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(55)
	shownMs := w.nowMs - 3000
	r.stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout, r.unwritten = coast.NewLayout(changed), true
	r.start()
	w.restartUnder(w.layout)
	w.run(1)
	if _, err := r.Stored(t.Context(), shownMs, 0); !errors.Is(err, errMissing) {
		t.Errorf("before the rescue it says: %v", err)
	}
	r.rescue(t.Context())
	_, err := r.Stored(t.Context(), shownMs, 0)
	w.must(err)
	if _, restMs := r.recent.list(); restMs >= shownMs {
		t.Error("a trail would still have to wait for the seal")
	}
}

func TestHistoryDoesNotWaitForAnAbsentReplicaIfItLacksNoPicture(t *testing.T) {
	w, _, lastMs := upgradeWithoutTheLastOldReplica(t, 0)
	w.replicas[0].blocked = false
	w.run(1)
	w.replicas[0].requireStored(beginMs, lastMs)
}

func (w *world) outwaitTheAbsent() {
	w.log.mutex.Lock()
	w.log.nowMs = w.nowMs + awaitAbsentFor.Milliseconds()
	w.log.mutex.Unlock()
	w.replicas[0].blocked = false
	w.run(1)
}

func TestHistoryGoesOnInTheEndWithoutTheLastOldReplica(t *testing.T) {
	w, _, lastMs := upgradeWithoutTheLastOldReplica(t, 4)
	w.outwaitTheAbsent()
	w.replicas[0].requireStored(beginMs, lastMs-4000)
}

func TestTracksThatOnlyTheLastOldReplicaShowedOutlastALongAbsence(t *testing.T) {
	known.Bug(t, "H-36")
	w, last, lastMs := upgradeWithoutTheLastOldReplica(t, 4)
	w.outwaitTheAbsent()
	w.bringBack(last)
	w.replicas[0].requireStored(beginMs, lastMs)
}

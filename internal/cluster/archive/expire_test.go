package archive

import (
	"testing"
	"time"
)

// expire lets the running replicas vote, and then act on the votes.
func (w *world) expire() {
	for range 2 {
		for _, r := range w.replicas {
			if r.Archive != nil {
				r.expire(w.Context())
			}
		}
	}
}

func TestNoRetentionDeletesWhatARestartNeeds(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(300)
	w.trim()
	r.config.Retention = -1000 * time.Hour
	w.expire()
	r.stop()
	r.start()
	w.run(5)
	r.requireExport(w.nowMs-60_000, endOfTime)
}

func TestALeapOfTheClocksAgesNothing(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(50)
	w.nowMs += 40 * 86_400_000
	w.run(250)
	r.stop()
	r.start()
	if w.expire(); !r.shelf.Has(beginMs) {
		t.Error("history was deleted five minutes after it was written")
	}
}

func TestHistoryExpiresOnlyByTheSettingOfAMajority(t *testing.T) {
	w := newWorld(t, 3)
	w.run(300)
	for i, want := range [][3]bool{{true, true, true}, {false, false, true}, {false, false, false}} {
		w.replicas[i].config.Retention = time.Second
		w.expire()
		for k, r := range w.replicas {
			if r.shelf.Has(beginMs) != want[k] {
				t.Errorf("with %d short retentions, %s keeps its oldest stretch: %t", i+1, r.name, !want[k])
			}
		}
	}
}

// A node from which a sector has moved keeps a month of its files, and GET /v1/history offers their times.
func TestHistoryExpiresOnANodeThatNoLongerHoldsItsSector(t *testing.T) {
	w := newWorld(t, 2)
	left := w.replicas[0]
	w.run(100)
	w.replicas = w.replicas[1:]
	for _, r := range []*testReplica{w.replicas[0], left} {
		r.config.Replicas = func(int) []string { return []string{w.replicas[0].name} }
	}
	w.run(600)
	w.log.setNow(w.nowMs)
	left.config.Log = logMovedAway{w.log}
	for _, r := range []*testReplica{w.replicas[0], left} {
		r.config.Retention = time.Minute
		r.expire(t.Context())
	}
	if left.shelf.Has(beginMs) {
		t.Error("with a retention of one minute, it still has a stretch that is eleven minutes old")
	}
}

func (l *memoryLog) setNow(ms int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nowMs = ms
}

type logMovedAway struct{ *memoryLog }

func (logMovedAway) Holds(string) bool { return false }

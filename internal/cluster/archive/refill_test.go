package archive

import (
	"os"
	"testing"
)

// Three disks that failed one after another once lost a stretch: the emptied ones left it to a scrub that never got its turn.
func TestAnEmptyDiskIsRefilledWithoutTheScrub(t *testing.T) {
	w := newWorld(t, 3)
	w.run(150)
	w.trim()
	r := w.replicas[2]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.start()
	if r.shelf.Has(beginMs) {
		t.Fatal("the start copied old history, which must not delay it")
	}
	(&refill{Archive: r.Archive}).pass(t.Context())
	r.requireWhole(9)
	if r.health.read().Refilling {
		t.Error("the status says that it is still copying")
	}
}

func TestARefillAsksAgainForWhatOnlyAnAbsentPeerHas(t *testing.T) {
	w := newWorld(t, 3)
	w.run(150)
	w.trim()
	r, absent := w.replicas[0], w.replicas[2]
	absent.stop()
	for _, other := range w.replicas[:2] {
		w.must(other.shelf.Remove(beginMs + stretchMs))
	}
	task := &refill{Archive: r.Archive}
	if task.pass(t.Context()); !r.health.read().Refilling {
		t.Fatal("the status hides that a stretch is missing")
	}
	absent.start()
	if task.pass(t.Context()); !r.shelf.Has(beginMs + stretchMs) {
		t.Error("the stretch was not copied when its holder came back")
	}
}

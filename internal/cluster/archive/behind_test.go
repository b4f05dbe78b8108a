package archive

import (
	"sync/atomic"
	"testing"
)

func TestAWriterReplaysNothingWhileItsReplicasStepsAreBehind(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	w.run(40)
	var asked atomic.Int64
	before := r.ownNewest().StartMs
	r.config.StepsBehind = func(int) bool {
		if r.ownNewest().StartMs != before {
			t.Error("it has not waited")
		}
		return asked.Add(1) < 2
	}
	writer := newWriter(r.Archive)
	defer writer.discard()
	w.must(writer.reach(t.Context(), r.next))
	if asked.Load() != 2 || r.ownNewest().StartMs == before {
		t.Errorf("it looked at the steps %d times, and closed %d ms more", asked.Load(), r.ownNewest().StartMs-before)
	}
}

package archive

import (
	"errors"
	"os"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// A new half runs before the last stretch of the whole is closed. A replay's search for that stretch asks the peers
// several times, and it may be closed during any of those.
func TestAReplayOfANewHalfNeverTakesTheLastStretchOfTheWholeForLost(t *testing.T) {
	layout := halvedLayout()
	w := newWorldOn(t, layout, 1)
	w.runOnTime(50, func() {})
	r := w.replicas[0]
	last := r.ownNewest()
	sealPath := r.shelf.Path(last.StartMs, shelf.SealFile)
	r.stop()
	fork := sector.Fork{Division: coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: last.StartMs + stretchMs}, FirstSequence: last.LastSequence + 1}
	own := &memoryLog{first: fork.FirstSequence}
	own.append(fork.AtMs, tick)
	bus, timeMs := w.bus.Join(r.name), last.StartMs+5000

	hidden := t.TempDir() + "/seal"
	for closesAt, asked := 1, 1; asked >= closesAt-1; closesAt++ {
		w.must(os.Rename(sealPath, hidden))
		asked = 0
		h := Open(Config{Dir: r.dir, Layout: layout, Log: own, Bus: bus, Node: r.name, Peers: func() []string {
			if asked++; asked == closesAt {
				w.must(os.Rename(hidden, sealPath))
			}
			return nil
		}})
		w.must(h.Divide(fork))
		half := h.Sector(1)
		half.applied.Store(fork.FirstSequence)
		half.clockMs.Store(fork.AtMs)
		if cut, err := half.Cut(t.Context(), timeMs, 0); err == nil {
			w.requireServed(cut)
		} else if !errors.Is(err, errMissing) {
			t.Errorf("when the stretch closes at question %d of %d, the answer is: %v", closesAt, asked, err)
		}
	}
}

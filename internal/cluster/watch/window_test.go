package watch

import (
	"testing"
	"time"

	"coastpic/api"
)

func TestAWindowLetsGoOfCutsAndThenOfPictures(t *testing.T) {
	w := newWindow()
	for second := range 100 {
		for revision := 0; revision <= min(10, second); revision++ {
			w.add(Cut{
				TimeMs: int64(second-revision) * 1000, Version: versionOf(second-revision, revision), Revision: revision, Final: revision == 10,
				Picture: func() (*api.Picture, []byte) { return nil, make([]byte, windowBudgetBytes/40) },
			})
		}
		if second == 0 || second == 99 {
			first, _ := w.find(int64(second)*1000, 0)
			first.compute()
		}
		if read, _ := w.find(int64(second-1)*1000, 1); read != nil {
			read.compute()
		}
		w.sweep(time.Now().Add(time.Minute), affordableMs([]*window{w}))
	}
	if got := affordableMs([]*window{w}); got < 20_000 || got > 20_001 {
		t.Errorf("a budget of 40 pictures lasts %d ms", got)
	}
	for _, c := range w.cuts {
		cut, binary := c.parts()
		if passedOver := !c.eager() && c.dueMs() < 99_000; passedOver && binary != nil {
			t.Errorf("the picture of %+v is still held", c.stamp)
		}
		if c.timeMs < 79_000 || cut != nil && (binary != nil || !c.eager() && c.timeMs < 99_000-shortestWindowMs) {
			t.Errorf("%+v is still held", c.stamp)
		}
	}
}

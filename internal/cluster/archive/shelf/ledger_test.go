package shelf

import (
	"io"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestBothHalvesOfASectorMayRemoveItsLedgersAtOnce(t *testing.T) {
	const ledgers, dividedMs = 200, 1000
	whole, half := At(t.TempDir()), At(t.TempDir())
	half.Inherit(whole, dividedMs)
	for startMs := range int64(ledgers) {
		if err := whole.ImportLedger(1+startMs, func(io.Writer) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	var removing errgroup.Group
	for _, s := range []*Shelf{whole, half} {
		removing.Go(func() error { return s.RemoveLedgers(dividedMs) })
	}
	if err := removing.Wait(); err != nil {
		t.Error(err)
	}
}

package parallel

import (
	"slices"
	"sync"
	"testing"
)

func TestCallersAtOnceEachCoverTheirItemsAndGiveTheCoresBack(t *testing.T) {
	var callers sync.WaitGroup
	for n := range 50 {
		callers.Go(func() {
			visits := make([]int, 37*n)
			Each(len(visits), 8, func(i int) { visits[i]++ })
			if slices.ContainsFunc(visits, func(count int) bool { return count != 1 }) {
				t.Errorf("of %d items, some were not visited exactly once", len(visits))
			}
		})
	}
	callers.Wait()
	if left := busy.Load(); left != 0 {
		t.Errorf("%d cores still count as busy", left)
	}
}

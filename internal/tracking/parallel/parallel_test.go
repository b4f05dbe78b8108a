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

func TestWhatIsGatheredKeepsItsOrder(t *testing.T) {
	for _, n := range []int{0, 1, 8, 1001} {
		var want []int
		for i := 0; i < n; i += 3 {
			want = append(want, i)
		}
		got := Gather(n, 8, func(found []int, i int) []int {
			if i%3 == 0 {
				return append(found, i)
			}
			return found
		})
		if !slices.Equal(got, want) {
			t.Errorf("of %d items, gathered %v", n, got)
		}
	}
}

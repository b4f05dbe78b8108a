package radix_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/internal/tracking/radix"
)

func TestOrderIsThatOfAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 300 {
		numbers, want := make([]float64, count), make([]int, count)
		for i := range numbers {
			numbers[i], want[i] = float64(random.IntN(count+1)-count/2)/float64(1+count%7), i
		}
		slices.SortStableFunc(want, func(a, b int) int { return cmp.Compare(numbers[a], numbers[b]) })
		got := radix.Order(count, func(i int) uint64 { return radix.Float(numbers[i]) })
		if !slices.EqualFunc(got, want, func(item radix.Item, place int) bool { return item.Place == place }) {
			t.Fatalf("%v were put in the order %v", numbers, got)
		}
	}
}

package process

import "testing"

func TestTheHeapKeepsItsBudgetUntilThatWouldCostTooMuch(t *testing.T) {
	for live, want := range map[int64]int{100: 100, 800: 50, 1000: 20, 1100: 31, 1200: 40, 5000: 40} {
		if got := roomPercent(1200, live); got != want {
			t.Errorf("with %d of 1200 alive the room is %d%%, want %d%%", live, got, want)
		}
	}
}

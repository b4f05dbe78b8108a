package process

import (
	"testing"
	"time"
)

func TestTheHeapKeepsItsBudgetUntilThatWouldCostTooMuch(t *testing.T) {
	for live, want := range map[int64]int{100: 100, 800: 50, 1000: 20, 1100: 31, 1200: 40, 5000: 40} {
		if got := roomPercent(1200, live); got != want {
			t.Errorf("with %d of 1200 alive the room is %d%%, want %d%%", live, got, want)
		}
	}
}

func TestANodeThatIsShortOfCoresKeepsMoreRoomForAWhile(t *testing.T) {
	p, began := pacer{budgetBytes: 1200}, time.Now()
	for _, c := range []struct {
		after   time.Duration
		hoarded int64
		short   bool
		want    int
	}{{0, 0, false, 20}, {time.Second, 0, true, 80}, {30 * time.Second, 0, false, 80}, {40 * time.Second, 900, false, 40}, {2 * time.Minute, 0, false, 20}} {
		if got := p.percent(began.Add(c.after), 1000, c.hoarded, c.short); got != c.want {
			t.Errorf("%+v: the room is %d%%", c, got)
		}
	}
}

func TestANodeThatIsShortOfCoresKeepsItsLargerBudget(t *testing.T) {
	p := pacer{budgetBytes: 1000}
	for live, want := range map[int64]int{100: 100, 1000: 80, 1520: 25, 5000: 40} {
		if got := p.percent(time.Now(), live, 0, true); got != want {
			t.Errorf("with %d alive the room is %d%%, want %d%%", live, got, want)
		}
	}
}

func TestOnlyWhatStaysAliveRaisesTheCeiling(t *testing.T) {
	p, began := pacer{budgetBytes: 1000}, time.Now()
	for _, c := range []struct{ second, live, want int64 }{{0, 1000, 2150}, {1, 2000, 2150}, {14, 2000, 2150}, {16, 4000, 2900}, {17, 1200, 2150}} {
		if got := p.ceiling(began.Add(time.Duration(c.second)*time.Second), c.live); got != c.want {
			t.Errorf("%+v: the ceiling is %d", c, got)
		}
	}
}

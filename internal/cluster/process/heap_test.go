package process

import (
	"testing"
	"time"
)

func TestTheHeapKeepsItsBudgetUntilThatLeavesHalfOfWhatIsAlive(t *testing.T) {
	for live, want := range map[int64]int{100: 100, 600: 100, 750: 60, 800: 50, 1200: 50, 5000: 50} {
		if got := roomPercent(1200, live); got != want {
			t.Errorf("with %d of 1200 alive the room is %d%%, want %d%%", live, got, want)
		}
	}
}

func TestANodeThatIsShortOfCoresKeepsMoreRoomForAWhile(t *testing.T) {
	p, began := pacer{budgetBytes: 1200, ceilingBytes: 3600}, time.Now()
	for _, c := range []struct {
		after   time.Duration
		hoarded int64
		short   bool
		want    int
	}{
		{0, 0, false, 50},
		{time.Second, 0, true, 100},
		{30 * time.Second, 0, false, 100},
		{40 * time.Second, 900, false, 40},
		{2 * time.Minute, 0, false, 50},
	} {
		if got := p.percent(began.Add(c.after), 1000, c.hoarded, c.short); got != c.want {
			t.Errorf("%+v: the room is %d%%", c, got)
		}
	}
}

func TestANodeThatIsShortOfCoresKeepsBelowItsCeiling(t *testing.T) {
	p := pacer{budgetBytes: 1000, ceilingBytes: 3000}
	for live, want := range map[int64]int{100: 100, 1000: 100, 1650: 60, 5000: 50} {
		if got := p.percent(time.Now(), live, 0, true); got != want {
			t.Errorf("with %d alive the room is %d%%, want %d%%", live, got, want)
		}
	}
}

func TestOnlyWhatStaysAliveRaisesTheCeiling(t *testing.T) {
	p, began := pacer{ceilingBytes: 2150}, time.Now()
	for _, c := range []struct{ second, live, want int64 }{{0, 1000, 2150}, {1, 2000, 2150}, {14, 2000, 2150}, {16, 4000, 2900}, {17, 1200, 2150}} {
		if got := p.ceiling(began.Add(time.Duration(c.second)*time.Second), c.live); got != c.want {
			t.Errorf("%+v: the ceiling is %d", c, got)
		}
	}
}

func TestTheCeilingFollowsTheCoresAsFarAsTheMemoryAllows(t *testing.T) {
	for _, c := range []struct{ cores, memoryGiB, wantMiB int64 }{{2, 8, 3600}, {4, 64, 3600}, {8, 32, 7200}, {32, 16, 8192}, {32, 4, 3600}, {8, 0, 3600}} {
		if got := ceilingFor(c.cores, c.memoryGiB<<30) >> 20; got != c.wantMiB {
			t.Errorf("%+v: the ceiling is %d MiB", c, got)
		}
	}
}

// P-1000. The heap grows as it did on the ocean, and Go's overheads are a fifth of it.
func TestTheCollectorKeepsItsRoomUntilTheMachineHasNoMore(t *testing.T) {
	const mib = 1 << 20
	for _, machineMiB := range []int64{0, 6000, 64_000} {
		p, began := pacer{ceilingBytes: 3600 * mib, machineBytes: machineMiB * mib}, time.Now()
		for second := range int64(80) {
			liveMiB := 40 * (second + 1)
			limitMiB := p.limit(began.Add(time.Duration(second)*time.Second), liveMiB*mib, liveMiB*mib/5) / mib
			isCramped, isFull := limitMiB-liveMiB-liveMiB/5 < liveMiB*45/100, limitMiB == machineMiB*85/100
			if isCramped && !isFull || machineMiB != 0 && limitMiB > machineMiB*85/100 {
				t.Fatalf("on a machine of %d MiB, with %d alive, the limit is %d", machineMiB, liveMiB, limitMiB)
			}
		}
	}
}

func TestGoReportsItsOverheads(t *testing.T) {
	if got := overheadBytes(); got <= 0 {
		t.Errorf("they are %d bytes", got)
	}
}

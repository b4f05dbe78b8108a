package sector

import (
	"testing"

	"coastpic/internal/tracking"
)

func TestAFinalKeepsItsPastsThroughLaterFixesAndSweeps(t *testing.T) {
	const senders, everyS, seconds = 600, 30, 900
	var all pasts
	finals := map[int64]closings{}
	for second := int64(1); second <= seconds; second++ {
		for mmsi := uint32(second % everyS); mmsi < senders; mmsi += everyS {
			if p := all.of("feed", mmsi); mmsi%2 == 0 || second <= everyS { // the odd ones send once
				all.open = append(all.open, p)
				p.add(tracking.Past{TimeMs: 1000 * second}, func(int64, *tracking.FarLeap) {})
			}
		}
		all.close(1000 * second)
		finals[1000*second] = all.closed
	}
	for _, finalMs := range []int64{100_000, 400_000, 900_000} {
		saved, want := finals[finalMs].at(finalMs)["feed"], senders
		if finalMs > tracking.ForgetAfterMs+1000*everyS {
			want /= 2
		}
		for _, p := range saved {
			if p.TimeMs > finalMs || p.MMSI%2 == 0 && p.TimeMs <= finalMs-1000*everyS {
				t.Fatalf("the final of %d has %+v", finalMs, p)
			}
		}
		if len(saved) != want {
			t.Errorf("the final of %d has %d pasts, want %d", finalMs, len(saved), want)
		}
	}
	if len(all.closed) > 4*senders {
		t.Errorf("%d closings are kept of %d senders", len(all.closed), senders)
	}
}

package site

import (
	"testing"
	"time"
)

func TestTheWindowFitsTheLink(t *testing.T) {
	const patience = 2 * time.Second
	for name, link := range map[string]struct {
		roundTrip, perScan time.Duration
		least              int
	}{
		"quick":         {10 * time.Millisecond, time.Millisecond, mostAtOnce},
		"long":          {1700 * time.Millisecond, time.Millisecond, mostAtOnce},
		"thin":          {10 * time.Millisecond, 600 * time.Millisecond, 1},
		"nearly full":   {10 * time.Millisecond, 950 * time.Millisecond, 1},
		"long and thin": {900 * time.Millisecond, 400 * time.Millisecond, 2},
	} {
		w := newWindow(patience)
		w.learn(outcome{answered: true, took: time.Millisecond}) // over another link, which then failed
		w.learn(outcome{})
		for range 100 {
			took := link.roundTrip + link.perScan*time.Duration(w.scans)
			if took > patience {
				t.Fatalf("%s: with %d under way, scans are given up on", name, w.scans)
			}
			w.learn(outcome{answered: true, took: took})
		}
		if w.scans < link.least {
			t.Errorf("%s: only %d may be under way", name, w.scans)
		}
	}
}

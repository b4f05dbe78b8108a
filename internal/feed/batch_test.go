package feed

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// B ends, and C ends and comes back. Whichever batches a reader takes, it is told of B's end once, and is left with A and C.
func TestAReaderThatSkipsABatchStillLearnsThatATrackHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlotter(newMetrics().meter(""))
		var batches []batch
		for _, ids := range []string{"A B C", "A", "A", "A", "A", "A", "A C", "A C", "A C"} {
			batches = append(batches, p.sentences(&scene{sightings: seen(time.Now().UnixMilli(), ids)}))
			time.Sleep(time.Second)
		}
		for skipped := range 1 << (len(batches) - 2) {
			statuses, turn := map[string][]string{}, 0
			for i, b := range batches {
				if (skipped<<1)>>i&1 == 1 {
					continue
				}
				for sentence := range strings.Lines(string(b.after(turn))) {
					if fields := strings.Split(sentence, ","); fields[0] == "$RATLL" {
						statuses[fields[6]] = append(statuses[fields[6]], fields[8])
					}
				}
				turn = b.turn
			}
			if c := statuses["C"]; !slices.Equal(statuses["B"], []string{"T", "L"}) || c[len(c)-1] != "T" || slices.Contains(statuses["A"], "L") {
				t.Fatalf("a reader that skips %07b is told %v", skipped, statuses)
			}
		}
		if first := string(batches[5].after(0)); strings.Contains(first, ",L,") {
			t.Errorf("a new reader is told of old ends: %q", first)
		}
	})
}

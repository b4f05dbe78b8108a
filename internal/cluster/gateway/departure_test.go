package gateway

import (
	"testing"

	"coastpic/internal/sector"
)

func TestOnlyTheScansOfManySitesWaitToLeaveTogether(t *testing.T) {
	const secondMs = 1798761600000
	for _, sites := range []int{1, manySites - 1, manySites} {
		d, passengers, leftMs := new(departures), make([]passenger, sites), map[int64]bool{}
		for k := range int64(2000) {
			if wait := d.wait(&passengers[int(k)%sites], secondMs+k); k >= 1000 {
				leftMs[k-1000+wait.Milliseconds()] = true
			}
		}
		want := 1000
		if sites == manySites {
			want = 1000/departEveryMs + 1
		}
		if len(leftMs) != want || !leftMs[sector.GraceMs-departBeforeCutMs] {
			t.Errorf("a second's scans of %d sites left at %d moments, where %d were due, with one just before the cut", sites, len(leftMs), want)
		}
		if wait := d.wait(&passengers[0], secondMs+5001); wait != 0 {
			t.Errorf("after a silence, a scan waits for %v", wait)
		}
	}
}

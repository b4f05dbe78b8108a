package sector_test

import (
	"testing"

	"coastpic/internal/sector"
)

// An overloaded neighbour's notices keep coming, ever later, and claim a vessel that has long since crossed.
func TestLateClaimsDoNotHideAVesselThatHasCrossed(t *testing.T) {
	p := newPair(borderedCoast(), func(nowMs int64) []int64 { return []int64{max(100, 2*(nowMs-milliseconds(20)))} })
	p.sailOne("1,e=-1000,ve=20", [2]float64{}, 125, nil)
	for second := 65; second < 110; second++ {
		for _, revision := range []int{0, sector.FinalRevision} {
			if s := p.sightingAt(second, revision); s.tracks == 0 || s.tracks == 2 && s.flagged == 0 {
				t.Fatalf("revision %d of second %d has %+v", revision, second, s)
			}
		}
	}
}

package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

const slowCrosser = "1,e=-300,ve=4"

// P-1003. The vessel crosses while the east computes no finals, and so sends no notices.
func TestFinalsWaitForANeighbourThatIsOnlySlowAndAreTheSameForIt(t *testing.T) {
	const untilS = 250
	calm, slow := sailWithStalls(slowCrosser, [2]float64{}, untilS), newPair(borderedCoast(), promptly)
	slow.slowFinals = []stall{{1, 30, 200}}
	slow.sailOne(slowCrosser, [2]float64{}, untilS, nil)
	for second := 15; second < untilS-12; second++ {
		for index := range 2 {
			if got, want := slow.finalAt(index, second), calm.finalAt(index, second); asJSON(got) != asJSON(want) {
				t.Fatalf("second %d of sector %d is %+v, and with cores to spare %+v", second, index, got, want)
			}
		}
		if s := slow.sightingAt(second, 0); s.tracks == 0 && s.unheard == 0 || s.tracks == 2 && s.flagged == 0 {
			t.Errorf("revision 0 of second %d has %+v", second, s)
		}
	}
}

func TestNoRevision0ShowsAnIDTwiceOrHidesACrosserSilentlyWhileANeighbourIsSlow(t *testing.T) {
	for slow := range 2 {
		for _, fromS := range []float64{15, 27, 38} {
			p := newPair(borderedCoast(), promptly)
			p.slowFinals = []stall{{slow, fromS, 100}}
			p.sail(0, 130)
			for second := 15; second < 129; second++ {
				var ids []string
				for _, cuts := range p.cuts {
					for _, track := range cutAt(cuts, float64(second), 0).Tiles[0].Tracks() {
						ids = append(ids, track.ID)
					}
				}
				slices.Sort(ids)
				if len(slices.Compact(slices.Clone(ids))) < len(ids) || len(ids) < len(crossers) && p.sightingAt(second, 0).unheard == 0 {
					t.Errorf("sector %d is slow from %v s, and second %d has %v", slow, fromS, second, ids)
				}
			}
		}
	}
}

// firstTimeoutS returns when the west first gave up waiting, after its start.
func (p *pair) firstTimeoutS() int64 {
	for _, entry := range p.logs[0] {
		if mail := entry.record.Mail; mail != nil && mail.Timeouts != nil && entry.stampMs > milliseconds(20) {
			return (entry.stampMs - epochMs) / 1000
		}
	}
	return 0
}

func TestTheWaitForASlowNeighbourEndsIfItFallsSilentOrNeverCatchesUp(t *testing.T) {
	for wantS, outages := range map[int64][]stall{64: {{1, 60, 1000}}, 322: nil} {
		p := newPair(borderedCoast(), promptly)
		p.slowFinals, p.outages = []stall{{1, 30, 1000}}, outages
		if gotS := p.sailOne(slowCrosser, [2]float64{}, int(wantS)+10, nil).firstTimeoutS(); gotS < wantS-1 || gotS > wantS+1 {
			t.Errorf("with the outages %v it ends at second %d", outages, gotS)
		}
	}
}

// P-1002
func TestTheLiveStepsGoOnWithoutTheFinalsForHalfAnHour(t *testing.T) {
	s := sector.New(smallCoast(), 0)
	for second := 0.0; second < 1830; second++ {
		scan := &api.Scan{Site: "a", TimeMs: milliseconds(second), Tracks: []api.Report{parseReport("1,ve=2", second)}}
		s.Apply(scan.TimeMs, sector.Record{Scan: scan})
		s.Apply(scan.TimeMs, sector.Record{Behind: second == 20})
		if want := 20 < second && second <= 1821; s.Overtakes() != want {
			t.Fatalf("at second %v they overtake: %v", second, !want)
		}
	}
}

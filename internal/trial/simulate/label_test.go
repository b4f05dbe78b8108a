package simulate_test

import (
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

// labelTroubles counts what happens to labels from one of their reports to the next.
type labelTroubles struct{ swaps, leaps, rightMMSIs, wrongMMSIs int }

func countLabelTroubles(f *finished) (n labelTroubles) {
	const closeM, farM, soonMs = 200, 1000, 3000
	last := map[[2]string]sample{}
	for s := range f.samples {
		if s.listing.Kind != coast.Radar || s.origin.Relayed {
			continue
		}
		if s.report.MMSI != 0 {
			n.rightMMSIs += count(s.report.MMSI == s.vessel.MMSI)
			n.wrongMMSIs += count(s.report.MMSI != s.vessel.MMSI)
		}
		label := [2]string{s.site.ID, s.report.Label}
		if was, used := last[label]; used && was.vessel.ID != s.vessel.ID && s.timeMs-was.timeMs < soonMs {
			movedM := apartM(s.report.Lat, s.report.Lon, was.report.Lat, was.report.Lon).Length()
			n.swaps += count(movedM < closeM && !s.vessel.Strata.Has(truth.Moored))
			n.leaps += count(movedM > farM)
		}
		last[label] = s
	}
	return n
}

func TestMuddledLabelsSwapLeapAndCarryMMSIs(t *testing.T) {
	t.Parallel()
	s := load(t, "small+labels", 120)
	s.Muddle.MMSIShare = 1
	muddled := countLabelTroubles(finish(t, s, simulate.Options{Seed: 41}))
	usual := countLabelTroubles(finish(t, load(t, "small", 120), simulate.Options{Seed: 41}))
	t.Logf("usually %+v; muddled %+v", usual, muddled)
	if muddled.swaps < 3*usual.swaps/2 || muddled.leaps < 5*usual.leaps+10 {
		t.Error("labels are about as steady as usual")
	}
	if usual.rightMMSIs > 0 || muddled.wrongMMSIs == 0 || muddled.rightMMSIs < 5*muddled.wrongMMSIs {
		t.Error("only muddled radars should pass on MMSIs, most of them right and some wrong")
	}
}

package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
)

func reportsOf(sources []api.Source) (reports []api.ReportID) {
	for _, source := range sources {
		reports = append(reports, api.ReportID{Site: source.Site, Label: source.Label, TimeMs: source.TimeMs})
	}
	return reports
}

func TestAnOperatorsMergeHoldsThroughNewLabelsUntilItIsUndone(t *testing.T) {
	s, bow, stern := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", e: -300, ve: 5}
	s.steadily(20, radars, bow, stern)
	ids := []string{s.trackOf(bow).ID, s.trackOf(stern).ID}
	s.rulings = []tracking.Ruling{{Parts: [2][]api.ReportID{reportsOf(s.trackOf(bow).Sources), reportsOf(s.trackOf(stern).Sources)}}}
	s.steadily(20, radars, bow.called("3"), stern)
	s.wantTracks(1)
	if got := s.trackOf(bow); got.ID != ids[0] || !slices.Equal(got.Was, ids[1:]) || len(got.Sources) != 6 {
		t.Errorf("%v became %+v", ids, got)
	}
	s.rulings = nil
	s.steadily(1, radars, bow.called("3"), stern)
	s.wantTracks(2)
}

func TestAnOperatorsMergeMakesNoEllipseSmaller(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 150, ve: 5}
	unmerged := newSea(t)
	s.steadily(20, radars, one, other)
	unmerged.steadily(20, radars, one, other)
	s.rulings = []tracking.Ruling{{Parts: [2][]api.ReportID{reportsOf(s.trackOf(one).Sources), reportsOf(s.trackOf(other).Sources)}}}
	for range 20 {
		s.steadily(1, radars, one, other)
		unmerged.steadily(1, radars, one, other)
		s.wantTracks(1)
		if got, alone := s.tracks[0].Cov, unmerged.trackOf(one).Cov; got[0] < 0.99*alone[0] || got[4] < 0.99*alone[4] {
			t.Fatalf("twice as many reports, all alike, took the covariance from %v to %v", alone, got)
		}
	}
}

func TestAnOperatorsSplitHoldsUntilItIsUndone(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(20, radars, v)
	before := s.trackOf(v)
	s.rulings = []tracking.Ruling{{Split: true, Parts: [2][]api.ReportID{reportsOf(before.Sources[:1]), reportsOf(before.Sources[1:])}}}
	for range 20 {
		s.steadily(1, radars, v)
		s.wantTracks(2)
	}
	s.rulings = nil
	s.steadily(4, radars, v)
	s.wantTracks(1)
}

func TestAnOperatorsSplitHoldsThoughTheBroadcastFitsTheOtherEchoesBetter(t *testing.T) {
	s, v, neighbour := newSea(t), ship{label: "1"}, ship{label: "2", e: 40}
	scans := func() {
		s.report(radars, v, neighbour)
		s.report(receiver, ship{e: max(0, min(36, 4*float64(s.nowS-10))), mmsi: mmsi1})
	}
	s.run(10, scans)
	s.rulings = []tracking.Ruling{{Split: true, Parts: [2][]api.ReportID{reportsOf(s.trackOf(v).Sources), reportsOf(s.trackOf(neighbour).Sources)}}}
	s.run(20, scans)
	s.wantSources(s.trackOf(v), "a:1", "b:1", "c:1", "ais:1")
}

package simulate_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// Sites know nothing of hulls, so they are overconfident about a long ship's centre. They must still be
// fair about the point that they follow, or an oracle that is told the offsets would be no yardstick.
func TestSitesFollowAPointOnTheHullAndNotItsCentre(t *testing.T) {
	t.Parallel()
	centre, followed := map[string]*tally{}, map[string]*tally{}
	for s := range finish(t, load(t, "small+real", 240), simulate.Options{Seed: 21}).samples {
		groups := groupsOf(s)
		for _, group := range groups {
			tallyOf(centre, group).add(s)
		}
		s.miss.Position = s.miss.Position.Minus(plane.Vector{X: s.origin.OffsetM[0], Y: s.origin.OffsetM[1]})
		for _, group := range groups {
			tallyOf(followed, group).add(s)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(centre)) {
		c, f := centre[group], followed[group]
		t.Logf("%-16s %7.0f reports: about the centre ANEES %6.2f, RMSE %3.0f m; about the point followed %.2f, %.1f%% inside",
			group, c.count, c.position, math.Sqrt(c.squareM), f.position, 100*f.inside/f.count)
	}
	for _, group := range []string{
		"ais", "ais, long", "ais, anchored", "camera", "radar", "radar, long", "radar, anchored", "radar, buoy", "radar, part", "radar, merged",
	} {
		if f := tallyOf(followed, group); f.position < 0.4 || f.position > 1.2 {
			t.Errorf("%s: ANEES %.2f about the point followed", group, f.position)
		}
	}
	for _, group := range []string{"ais, long", "radar, long", "radar, part", "radar, merged"} {
		if c := tallyOf(centre, group); c.position < 4 {
			t.Errorf("%s: ANEES only %.2f about the centre", group, c.position)
		}
	}
}

// The contract's fields must lead from the antenna to the centre, except where the truth says that they do not.
func TestBroadcastsDescribeTheirHullsUnlessMisdescribed(t *testing.T) {
	t.Parallel()
	var described, misdescribed tally
	for s := range finish(t, load(t, "small+hulls", 40), simulate.Options{Seed: 22}).samples {
		p := s.report.Particulars
		if s.listing.Kind != coast.AIS || s.origin.Relayed || !s.vessel.Strata.Has(truth.Long) {
			continue
		}
		if s.report.SeenMs > s.timeMs || !s.report.Status.Given {
			t.Fatalf("at %d came %+v", s.timeMs, s.report)
		}
		if s.report.HeadingDeg.Given {
			bow := plane.Heading(s.report.HeadingDeg.Value * plane.Radian)
			toCentre := bow.Times((p.ToBowM - p.ToSternM) / 2).Plus(bow.Right().Times((p.ToStarboardM - p.ToPortM) / 2))
			s.miss.Position = s.miss.Position.Plus(toCentre)
		}
		if s.vessel.Strata.Has(truth.Misdescribed) {
			misdescribed.add(s)
		} else {
			described.add(s)
		}
	}
	if described.count == 0 || described.position > 1.2 || misdescribed.position < 4 {
		t.Errorf("moved to the centre, broadcasts have ANEES %.2f, and misdescribed ones %.2f", described.position, misdescribed.position)
	}
}

func groupsOf(s sample) []string {
	kind := string(s.listing.Kind)
	if s.origin.Relayed {
		kind = "relayed"
	}
	groups := []string{kind}
	for name, holds := range map[string]bool{
		"long": s.vessel.Strata.Has(truth.Long), "weaving": s.vessel.Strata.Has(truth.Weaving), "anchored": s.vessel.Strata.Has(truth.Anchored),
		"alongside": s.vessel.Strata.Has(truth.Alongside), "shadowing": s.vessel.Strata.Has(truth.Shadowing),
		"buoy": s.vessel.Strata.Has(truth.Fixed), "part": s.origin.Part, "merged": s.origin.Merged,
	} {
		if holds && (kind == string(coast.Radar) || kind == string(coast.AIS)) {
			groups = append(groups, kind+", "+name)
		}
	}
	return groups
}

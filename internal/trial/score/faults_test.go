package score

import (
	"math"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

// wrongSite makes "b" wrong from the start. It is twice as sure as "a" and rightly so, but for its fault.
func wrongSite(kind truth.FaultKind, size float64, spoil func(*api.State)) toy {
	return toy{
		faults: []truth.Fault{{Kind: kind, Size: size, FromMs: toyStartMs}},
		onScan: func(_ int, arrival *api.Arrival, _ *api.Acknowledgement, _ []truth.Origin) {
			if arrival.Scan.Site != "b" {
				return
			}
			for v := range arrival.Scan.Tracks {
				state := &arrival.Scan.Tracks[v].State
				state.Lat, state.Lon = (state.Lat+toyTruth(v).Lat)/2, (state.Lon+toyTruth(v).Lon)/2
				state.Cov[0], state.Cov[4] = state.Cov[0]/4, state.Cov[4]/4
				spoil(state)
			}
		},
	}
}

// fromSite returns the line of sight from "b" to a report.
func fromSite(state *api.State) (eastM, northM float64) {
	plane := reference.PlaneAt(*state)
	eastM, northM = plane.OffsetM(toyCoast.Sites[1].Lat, toyCoast.Sites[1].Lon)
	return -eastM, -northM
}

func TestTheInformedOraclesUndoOrDropEachFault(t *testing.T) {
	for name, y := range map[string]toy{
		"bearing": wrongSite(truth.BearingOffset, 1, func(s *api.State) {
			east, north := fromSite(s)
			bearing, rangeM := math.Atan2(east, north)+reference.Degree, math.Hypot(east, north)
			*s = moved(*s, rangeM*math.Sin(bearing)-east, rangeM*math.Cos(bearing)-north)
		}),
		"range": wrongSite(truth.RangeOffset, 80, func(s *api.State) {
			east, north := fromSite(s)
			*s = moved(*s, 80*east/math.Hypot(east, north), 80*north/math.Hypot(east, north))
		}),
		"understated": wrongSite(truth.Understated, 20, func(s *api.State) {
			for i := range s.Cov {
				s.Cov[i] /= 20
			}
		}),
	} {
		result := y.score()
		all := &result.Revisions[1].Strata[All]
		near(t, name+": due, from 20 s on", float64(all.Due), toyVessels*(toySeconds-20), 0)
		near(t, name+": the correcting oracle's RMSE", all.Against[CorrectingOracle].Reference.RMSEM(), toySigmaM/math.Sqrt2, 0.4)
		near(t, name+": the correcting oracle's ANEES", all.Against[CorrectingOracle].Reference.PositionANEES(), 1, 0.1)
		near(t, name+": the dropping oracle's RMSE", all.Against[DroppingOracle].Reference.RMSEM(), toySigmaM*math.Sqrt2, 0.8)
		if anees := all.Against[Oracle].Reference.PositionANEES(); anees < 10 || !result.Troubles.Lies() || all.InformedOracle() != &all.Against[CorrectingOracle] {
			t.Errorf("%s: the plain oracle's ANEES is %.1f, and the limits are set by the %s", name, anees, all.InformedOracle().Name)
		}
	}
}

func TestSitesAreJudgedByTheRegionWithMostEvidence(t *testing.T) {
	y := wrongSite(truth.Frozen, 0, func(*api.State) {})
	y.audits = func(second int) []api.SiteAudit {
		return []api.SiteAudit{
			{Site: "a", Suspect: true, Evidence: 1},
			{Site: "a", Evidence: 9},
			{Site: "b", Suspect: second >= 23, Evidence: 9},
			{Site: "b", Evidence: 1},
			{Site: "c", Suspect: second == 2},
		}
	}
	result := y.score()
	if s := result.Sites; s.WrongSeconds != 10 || s.CaughtSeconds != 7 || s.Honest != 3 || s.Accused != 1 || len(s.Mistakes) != 2 {
		t.Errorf("the sites' score is %+v", s)
	}
	if misses := result.Misses(); misses[len(misses)-2].Name != "wrong sites suspect" || misses[len(misses)-1].Name != "honest sites ever suspect" {
		t.Errorf("it misses only %+v", misses)
	}
}

func TestFlagsAreHeldAgainstTheTruth(t *testing.T) {
	y := once(func(track *api.Track) { track.Flags = api.Disputed | api.MMSIConflict })
	y.strata = truth.Spoofing
	const scored = toyVessels * (toySeconds - 20)
	want := [...]Alarm{
		{Flag: "dark", Undeserved: scored}, {Flag: "disputed", Deserved: scored, Raised: 1}, {Flag: "mmsi_conflict", Undeserved: scored, Mistaken: 1},
	}
	if got := y.score().Revisions[0].Flags; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

package score

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

const toyDue = toyVessels * (toySeconds - 5)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %.4g, want %.4g ± %g", what, got, want, tolerance)
	}
}

func TestARightPictureScoresAsWorkedOutByHand(t *testing.T) {
	result := toy{strata: truth.Dark | truth.InStrait}.score()
	if misses := result.Misses(); len(misses) > 0 {
		t.Errorf("it misses %+v", misses)
	}
	for _, revision := range result.Revisions {
		all := &revision.Strata[All]
		near(t, "due", float64(all.Due), toyDue, 0)
		near(t, "due and dark in the strait", float64(revision.Strata[DarkInStrait].Due), toyDue, 0)
		near(t, "due in the open sea", float64(revision.Strata[OpenSea].Due), 0, 0)
		near(t, "ANEES of position", all.Tracks.PositionANEES(), 0.5, 0.03)
		near(t, "ANEES of the state", all.Tracks.StateANEES(), 0.5, 0.03)
		near(t, "RMSE", all.Tracks.RMSEM(), toySigmaM, 0.3)
		near(t, "area", all.Tracks.AreaM2(), math.Pi*reference.ChiSquare99*toySigmaM*toySigmaM, 30)
		near(t, "GOSPA", revision.GOSPA.PerVesselM(), toySigmaM, 0.3)
		near(t, "the best site's ANEES", all.Against[BestSite].Reference.PositionANEES(), 1, 0.06)
		near(t, "the best site's coverage", all.Against[BestSite].Reference.Coverage(), 0.99, 0.005)
		// The product's error has a variance of (9 + 1) / 16 of one sensor's, and it states a quarter.
		near(t, "the naive product's ANEES", all.Against[Naive].Reference.PositionANEES(), 2.5, 0.15)
	}
	if _, err := json.Marshal(result); err != nil {
		t.Errorf("empty strata spoil the JSON: %v", err)
	}
}

func everyTrack(change func(second int, track *api.Track)) toy {
	return toy{strata: truth.Dark | truth.InStrait, onPicture: func(second int, p *api.Picture) {
		for i := range p.Tracks {
			change(second, &p.Tracks[i])
		}
	}}
}

// once changes one track of one picture.
func once(change func(track *api.Track)) toy {
	return everyTrack(func(second int, track *api.Track) {
		if second == 20 && track.ID == "T7" {
			change(track)
		}
	})
}

func scaleCov(track *api.Track, factor float64) {
	for i := range track.Cov {
		track.Cov[i] *= factor
	}
}

func TestEachPlantedDefectMissesItsLimit(t *testing.T) {
	for _, test := range []struct {
		name    string
		toy     toy
		misses  []string
		example Defect
	}{
		{
			"the naive product's covariance", everyTrack(func(_ int, track *api.Track) { scaleCov(track, 0.25) }),
			[]string{"anees", "anees4", "aneesW", "in", "aneesX", "reach", "floor"},
			Overconfident,
		},
		{"wrong speeds", everyTrack(func(_ int, track *api.Track) { track.Ve += 2 }), []string{"anees4", "aneesW"}, Overconfident},
		{"huge ellipses", everyTrack(func(_ int, track *api.Track) { scaleCov(track, 1.3) }), []string{"area", "areaDS"}, Wide},
		{
			"a small bias", everyTrack(func(_ int, track *api.Track) { track.State = moved(track.State, 0, 9) }),
			[]string{"errDS"},
			Inaccurate,
		},
		{
			"every track on its neighbour, which matching by distance would pass",
			everyTrack(func(_ int, track *api.Track) { track.State = moved(track.State, 30, 0) }),
			[]string{"anees", "anees4", "aneesW", "in", "aneesX", "reach", "err", "errDS"},
			Inaccurate,
		},
		{"one vessel left out", toy{strata: truth.InStrait, onPicture: func(_ int, p *api.Picture) { p.Tracks = p.Tracks[1:] }}, []string{"miss", "missS"}, Missed},
		{"one vessel shown twice", toy{onPicture: func(_ int, p *api.Picture) {
			p.Tracks = append(p.Tracks, p.Tracks[0])
			p.Tracks[0].ID = "twin"
		}}, []string{"dbl"}, Doubled},
		{"clutter shown", toy{onScan: func(_ int, _ *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
			origins[0].Vessel = truth.Clutter
		}}, []string{"false"}, False},
		{"a new id", once(func(track *api.Track) { track.ID = "new" }), []string{"ids", "ids15"}, RenamedLate},
		{
			"an id twice", everyTrack(func(_ int, track *api.Track) { track.ID = strings.Replace(track.ID, "T99", "T0", 1) }),
			[]string{"twice"},
			RepeatedID,
		},
		{"one speed a little too sure", once(func(track *api.Track) { track.Cov[9] *= 0.999 }), []string{"floor"}, BelowFloor},
		{"too sure along a diagonal", once(func(track *api.Track) { track.Cov[1] = 5 }), []string{"floor"}, BelowFloor},
		{"an inflation listed but not applied", once(func(track *api.Track) { track.Sources[0].Inflation = 2 }), []string{"floor"}, BelowFloor},
		{"weights over 1", once(func(track *api.Track) { track.Sources[2].Weight = 0.01 }), []string{"wts"}, BadWeights},
		{"an old report", once(func(track *api.Track) { track.Sources[2].TimeMs -= 1000 }), []string{"src"}, StaleSource},
		{"an invented report", once(func(track *api.Track) { track.Sources[2].Label = "none" }), []string{"src"}, UnknownSource},
		{"a report from the future", once(func(track *api.Track) { track.Sources[2].TimeMs += 1000 }), []string{"src"}, UnknownSource},
		{"a late report merged", toy{onScan: func(second int, _ *api.Arrival, ack *api.Acknowledgement, _ []truth.Origin) {
			if second == 20 {
				ack.Add("7", api.Late, "")
			}
		}}, []string{"src"}, UnknownSource},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.toy.mustMiss(t, test.misses, test.example)
		})
	}
}

func TestNoPicturesAtAllCannotPass(t *testing.T) {
	result := toy{onPicture: func(_ int, p *api.Picture) { p.Revision, p.Final = 3, false }}.score()
	near(t, "missed", float64(result.Revisions[0].Strata[All].Missed), toyDue, 0)
	if misses := result.Misses(); misses[0].Short != "anees" {
		t.Errorf("it misses only %+v", misses)
	}
}

func TestRevisionZeroIsHeldOnlyToWhatHadArrived(t *testing.T) {
	result := toy{onScan: func(_ int, arrival *api.Arrival, _ *api.Acknowledgement, _ []truth.Origin) {
		arrival.ReceivedMs += 4000
	}}.score()
	first, final := &result.Revisions[0].Strata[All], &result.Revisions[1].Strata[All]
	near(t, "due in revision 0", float64(first.Due), toyDue-4*toyVessels, 0)
	near(t, "due in the final", float64(final.Due), toyDue, 0)
	// Four seconds at a speed that is wrong by 1 m/s add 16 m² on each axis.
	near(t, "the oracle's RMSE in revision 0", first.Against[Oracle].Reference.RMSEM(), math.Sqrt(2*116), 0.4)
	near(t, "the oracle's RMSE in the final", final.Against[Oracle].Reference.RMSEM(), math.Sqrt(2*100), 0.4)
}

func TestACoastingTrackKeepsItsSourcesButMustWiden(t *testing.T) {
	for _, widens := range []bool{true, false} {
		result := everyTrack(func(second int, track *api.Track) {
			if second > 3 && track.ID == "T7" {
				track.Flags = api.Coasting
				for i := range track.Sources {
					track.Sources[i].TimeMs = toyStartMs + 3000
				}
				if s := float64(second - 3); widens {
					track.Cov = [10]float64{0: 100 + s*s, 2: s, 4: 100 + s*s, 6: s, 7: 1, 9: 1}
				}
			}
		}).score()
		if breaches := result.Revisions[1].Breaches; (breaches[BelowFloor] == 0) != widens || breaches[UnknownSource]+breaches[StaleSource] > 0 {
			t.Errorf("widening: %t; breaches: %v", widens, breaches)
		}
	}
}

func TestPoolingAddsRunsUp(t *testing.T) {
	right, short := toy{}.score(), toy{onPicture: func(_ int, p *api.Picture) { p.Tracks = p.Tracks[10:] }}.score()
	all := &Pool([]*Result{right, short}).Revisions[0].Strata[All]
	near(t, "the share missed", all.Share(all.Missed), 0.05, 1e-9)
	near(t, "the area over the oracle's", all.Against[Oracle].AreaRatio(), 1, 1e-9)
}

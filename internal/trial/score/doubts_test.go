package score

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

func TestTheExtentCannotMakeUpTheFloor(t *testing.T) {
	once(func(track *api.Track) { track.Extent = [3]float64{1, 0, 1} }).mustMiss(t, []string{"floor"}, BelowFloor)
	once(func(track *api.Track) { track.Cov[0], track.Extent[0] = 99, -1 }).mustMiss(t, []string{"floor"}, BelowFloor)
	once(func(track *api.Track) { track.Cov[0], track.Extent[0] = 200, 100 }).mustMiss(t, nil, "")
}

func TestTheEllipseWithoutItsExtentMustReachTheHull(t *testing.T) {
	for headingDeg, want := range map[float64]float64{0: 1, 90: 0} {
		y := everyTrack(func(_ int, track *api.Track) {
			track.State, track.Extent[2] = moved(track.State, 0, 90), 8000
			track.Cov[4] += track.Extent[2]
		})
		y.onVessel = func(_ int, v *truth.Vessel) { v.Hull = truth.Hull{LengthM: 200, BeamM: 20, HeadingDeg: headingDeg} }
		all := &y.score().Revisions[0].Strata[All]
		near(t, "inside", all.Tracks.Coverage(), 1, 0.001)
		near(t, "inside without the extent", all.Bare.Coverage(), 0, 0)
		near(t, "the area without the extent", bareAreaRatio(all), 1, 1e-6)
		near(t, "the share that reaches the hull", all.TrackShare(all.Reaching), want, 0)
	}
}

func TestPartsAreCountedApartFromDoublesAndMisses(t *testing.T) {
	const due = toySeconds - 5
	for lengthM, wantMissed := range map[float64]int{0: due, 20: 0} {
		all := toy{
			onVessel: func(_ int, v *truth.Vessel) { v.Hull.LengthM = lengthM },
			onPicture: func(_ int, p *api.Picture) {
				p.Tracks = append(p.Tracks, p.Tracks[0])
				p.Tracks[0].ID, p.Tracks[0].PartOf, p.Tracks[1].PartOf = "bow", "T0", "T0"
			},
		}.score().Revisions[0].Strata[All]
		if all.Parts != toySeconds || all.Doubled != 0 || all.TakenForPart != due || all.Missed != wantMissed {
			t.Errorf("hulls of %g m: %d parts, %d doubled, %d taken for a part, %d missed", lengthM, all.Parts, all.Doubled, all.TakenForPart, all.Missed)
		}
	}
}

// Vessel 40 is 990 m from vessel 7, on which the track lies.
func TestOnlyATrackThatNoVesselFedHalfOfIsMatchedByDistance(t *testing.T) {
	for farWeight, wantMixed := range map[float64]int{0.45: 1, 0.5: 0} {
		all := once(func(track *api.Track) {
			s := track.Sources
			s[0].Label, s[2].Label = "40", "8"
			s[0].Weight, s[1].Weight, s[2].Weight = farWeight, 0.3, 0.7-farWeight
		}).score().Revisions[0].Strata[All]
		if all.Mixed != wantMixed || all.Tracks.Gross != 1-wantMixed {
			t.Errorf("with a weight of %g, %d tracks are mixed and %d are gross errors", farWeight, all.Mixed, all.Tracks.Gross)
		}
	}
}

func TestAMissAndADoubleAreUnflaggedUnlessAnAmbiguousTrackStandsForThem(t *testing.T) {
	for _, c := range []struct {
		flags           api.Flags
		boundM          float64
		missed, doubled int
	}{{0, 50, 1, 1}, {api.Ambiguous, 50, 0, 0}, {api.Ambiguous, 30, 1, 0}} {
		all := once(func(track *api.Track) {
			track.State, track.Sources[0].Label, track.Sources[1].Label = moved(toyTruth(7), 0, 40), "8", "8"
			track.Flags, track.BoundM = c.flags, c.boundM
		}).score().Revisions[0].Strata[All]
		if all.Missed != 1 || all.Doubled != 1 || all.MissedUnflagged != c.missed || all.DoubledUnflagged != c.doubled {
			t.Errorf("%+v: %d of %d misses and %d of %d doubles are unflagged", c, all.MissedUnflagged, all.Missed, all.DoubledUnflagged, all.Doubled)
		}
	}
}

func TestCrossedSourcesAreToldApartButStillMiss(t *testing.T) {
	for offM, want := range map[float64]int{0: 1, 100: 0} {
		all := once(func(track *api.Track) {
			track.State, track.Sources[0].Label, track.Sources[1].Label = moved(toyTruth(7), 0, offM), "8", "8"
		}).score().Revisions[0].Strata[All]
		if all.Missed != 1 || all.Doubled != 1 || all.Crossed != want {
			t.Errorf("%g m off: %d missed, %d doubled, %d crossed", offM, all.Missed, all.Doubled, all.Crossed)
		}
	}
}

package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/tracking/gaussian"
)

func TestACraftThatOneSharpRadarSeesNearAVesselThatItMissesIsShown(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range uint32(8) {
			w.launch(w.between(-8000, 8000), w.between(5000, 9000), w.between(3, 7), 0).sending(mmsi1+k, 10)
		}
		traffic := slices.Clip(w.boats)
		craft, other := w.launch(0, 3000, 5, 0), w.launch(0, 3055, 5, 0)
		w.receiver(6, traffic...)
		for k, sees := range []*boat{other, other, craft} {
			w.radar(4000*float64(k-1), append(traffic, sees)...).sigmaM = 8
		}
		w.sail(90)
		w.want("its own track", 90, 0.05, []*boat{craft}, w.hasTrack(isNear))
	})
}

// These are also the reports of a craft that only the third radar sees.
func TestAVesselIsNotDoubledByAThirdSharpRadarsTrackThatBeginsBesideIt(t *testing.T) {
	known.Bug(t, "T-530")
	onSeeds(t, func(w *waters) {
		others, third := w.launchBystanders(), newSensor()
		vessel := w.launch(0, 3000, 5, 0)
		w.radar(-4000, w.boats...).sigmaM = 5
		w.radar(0, w.boats...).sigmaM = 5
		third.sigmaM = 5
		third.offset = func(b *boat) gaussian.Vector { return map[*boat]gaussian.Vector{vessel: {N: 35}}[b] }
		seen := others
		w.site(coast.Radar, 4000, -3000, func() []api.Report { return w.look(third, seen) })
		w.sail(60)
		seen = w.boats
		w.want("no double", 175, 0.1, []*boat{vessel}, func(*boat) bool { return len(w.tracks) == len(w.boats) })
	})
}

func TestADarkTrackIsAmbiguousOnceItHasTakenInAnotherBoat(t *testing.T) {
	onSeeds(t, func(w *waters) {
		one, other := w.launch(0, 3000, 4, 0), w.launch(0, 3200, 4, -2)
		w.radar(-3000, one)
		w.radar(3000, one)
		w.radar(-1000, other)
		w.radar(1000, other)
		w.sail(100)
		other.V = 0
		for s := 0; s < 60 && len(w.tracks) > 1; s++ {
			w.sail(1)
		}
		w.want("a flag", 10, 0, w.boats[:1], func(*boat) bool { return w.tracks[0].Flags&api.Ambiguous != 0 })
	})
}

// These are the reports of six pairs that each radar sees one of, so all twelve tracks may be shown.
func TestEveryTrackOfAConvoyBetweenTwoShiftedRadarsBoundsItsVessel(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range 6 {
			w.launch(1500*float64(k-3), 4000, 5, 0)
		}
		w.radar(-3000, w.boats...)
		w.radar(3000, w.boats...).offset = func(*boat) gaussian.Vector { return gaussian.Vector{N: 150} }
		w.sail(60)
		w.want("flags, and bounds that hold", 60, 0, w.boats, func(b *boat) bool {
			tracks := w.tracksOf(b)
			return len(tracks) > 0 && !slices.ContainsFunc(tracks, func(track api.Track) bool { return !isBounding(b, &track) || track.Flags&api.Ambiguous == 0 })
		})
	})
}

// These are also the reports of six boats and a shifted radar, so a pair may share a track.
func TestPairsOnOppositeCoursesThatKeepOneGapAreShownOrFlaggedAndBounded(t *testing.T) {
	w := newWaters(t, 0)
	for k := range 12 {
		w.launch(1500*float64(k%6-3), 4000+150*float64(k/6), float64(5-10*(k%2)), 0)
	}
	w.radar(-3000, w.boats[:6]...)
	w.radar(3000, w.boats[6:]...)
	w.sail(60)
	w.want("its own track, or a flagged one that bounds it", 30, 0, w.boats, func(b *boat) bool {
		return w.hasTrack(isNear)(b) || slices.ContainsFunc(w.tracks, func(track api.Track) bool {
			return isBounding(b, &track) && track.BoundM < 500 && track.Flags&api.Disputed != 0 && track.Flags&api.Unchecked != 0
		})
	})
}

func TestBoatsAtRestAndUnderWayAreNoFormationBetweenShiftedRadars(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range 12 {
			w.launch(1000*float64(k-6), 2000+700*float64(k%4), 3*float64(k%2), 0)
		}
		sound, shifted := w.radar(-5000, w.boats...), w.radar(5000, w.boats...)
		sound.noise, shifted.noise = 0.002, 0.002
		shifted.offset = func(*boat) gaussian.Vector { return gaussian.Vector{N: 400} }
		for _, b := range w.boats { // the noise of young tracks would part them anyway
			sound.tracks[b], shifted.tracks[b] = w.noisy(b.Vector, 10, 0.3), w.noisy(b.Plus(1, shifted.offset(b)), 10, 0.3)
		}
		w.sail(40)
		w.want("few doubles", 40, 0, w.boats[:1], func(*boat) bool { return len(w.tracks) <= 18 })
	})
}

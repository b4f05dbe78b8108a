package tracking_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// Radars see only the launches, and only the dinghies broadcast. With so few other vessels, the audit blames the sites for the gaps.
func TestALaunchAndADinghyThatPartUnderWayAreBothShown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(18) {
		w := newWaters(t, 900+seed)
		var launches, dinghies []*boat
		speedMps := w.between(2, 5)
		for k := range oneOf(w, 1, 4, 8) {
			e, n := 2500*float64(k%4), 3000+4000*float64(k/4)
			launches = append(launches, w.launch(e, n, speedMps, 0))
			dinghies = append(dinghies, w.launch(e, n+6, speedMps, 0).sending(mmsi1+uint32(k), 4))
		}
		w.receiver(10, dinghies...)
		for k := range oneOf(w, 1, 1, 2) {
			w.radar(4000-6000*float64(k), launches...).everyS = oneOf[int64](w, 2, 3)
		}
		w.sail(90)
		const turnS = 10
		turns := make([][2]float64, len(launches))
		for k := range turns {
			turns[k][0], turns[k][1] = math.Sincos(w.between(0, 2*math.Pi))
		}
		for range turnS {
			for k, launch := range launches { // it then draws away at 1.6 m/s
				launch.U, launch.V = launch.U+1.6*turns[k][0]/turnS, launch.V+1.6*turns[k][1]/turnS
			}
			w.sail(1)
		}
		w.sail(70) // until the gap is 120 m
		w.want(fmt.Sprint("on seed ", seed, " a bound that holds it"), 50, 0, w.boats, func(b *boat) bool {
			return slices.ContainsFunc(w.tracks, func(track api.Track) bool { return isBounding(b, &track) })
		})
		w.want(fmt.Sprint("on seed ", seed, " a track within 100 m, and bounded, from a gap of 200 m"), 225, 0, w.boats, w.hasTrack(func(b *boat, track *api.Track) bool {
			return isNear(b, track) && isBounding(b, track) && track.MMSI == b.mmsi
		}))
	}
}

// The gap here grows by more than the velocities say, so it is the radar's fault, and no second craft.
func TestARadarThatDriftsOffItsBroadcastsDoublesNone(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range 8 {
			w.launch(2500*float64(k%4), 3000+4000*float64(k/4), w.between(2, 5), 0).sending(mmsi1+uint32(k), 10)
		}
		w.receiver(10, w.boats...)
		radar := newSensor()
		w.site(coast.Radar, 4000, -3000, func() []api.Report {
			reports := w.look(radar, w.boats)
			for k := range reports {
				reports[k].Lat += 1e-5 * max(0, float64(w.nowS-90))
			}
			return reports
		})
		w.sail(90)
		w.want("one track each", 150, 0, w.boats[:1], func(*boat) bool { return len(w.tracks) == len(w.boats) })
	})
}

// Its picture is turned as a whole, so each gap does grow as the velocities say.
func TestARadarWhoseBearingsAreOutDoublesNoShipThatSailsAway(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range 8 {
			w.launch(2500*float64(k-4), 1000, 0, w.between(5, 10)).sending(mmsi1+uint32(k), 10)
		}
		w.receiver(10, w.boats...)
		degrees := w.between(0.5, 1.2)
		w.radar(0, w.boats...).offset = func(b *boat) gaussian.Vector { return turned(b, 0, degrees) }
		w.sail(100)
		w.want("one track each", 400, 0.02, w.boats[:1], func(*boat) bool { return len(w.tracks) == len(w.boats) })
	})
}

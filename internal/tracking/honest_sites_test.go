package tracking_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/tracking/gaussian"
)

// launchBystanders adds four dark boats far out, so that a radar is plainly alive.
func (w *waters) launchBystanders() (boats []*boat) {
	for k := range 4 {
		boats = append(boats, w.launch(-3000+1500*float64(k), 9000, 3, 0))
	}
	return boats
}

func TestAMooredShipThatOnlyARadarSitePassesOnIsShownBetweenItsFixes(t *testing.T) {
	known.Bug(t, "T-343")
	onSeeds(t, func(w *waters) {
		others, radar := w.launchBystanders(), newSensor()
		radar.everyS = 1
		ship := w.launch(0, 3000, 0, 0).sending(mmsi1, 30)
		ship.status = api.Some[uint8](5)
		fix := w.fix(ship)
		fix.Ve, fix.Vn = 0, 0
		w.site(coast.Radar, 0, 0, func() []api.Report {
			(*gaussian.Matrix)(&fix.Cov).Predict(1, gaussian.Acceleration{EE: 1e-4, NN: 1e-4})
			return append(w.look(radar, others), fix)
		})
		w.sail(3)
		w.want("a track", 110, 0.05, []*boat{ship}, w.hasTrack(isNear))
	})
}

// Class B sends each three minutes at under two knots.
func TestABoatThatCreepsOffItsMooringBetweenTwoFixesIsNotDisputed(t *testing.T) {
	known.Bug(t, "T-344")
	onSeeds(t, func(w *waters) {
		w.launchBystanders()
		yacht := w.launch(0, 5000, 0, 0).sending(mmsi1, 12)
		w.radar(-5000, w.boats...).everyS = 1
		w.receiver(180, yacht)
		w.sail(10)
		yacht.U = 0.9
		w.want("no dispute", 200, 0.1, []*boat{yacht}, func(*boat) bool {
			return !slices.ContainsFunc(w.tracks, func(track api.Track) bool { return track.Flags&api.Disputed != 0 })
		})
	})
}

// The radar measures the craft at every look. Its error across the beam grows with the range.
func TestACraftThatLeavesARadarWhichRoundsVelocitiesToAKnotIsShown(t *testing.T) {
	known.Bug(t, "T-345")
	const everyS, unitMps, rangeM, bearing = 3, 0.5, 8.0, 0.15 * math.Pi / 180
	onSeeds(t, func(w *waters) {
		others, radar := w.launchBystanders(), newSensor()
		radar.everyS = everyS
		craft := w.launch(0, 2000, 0, 12)
		track := w.noisy(craft.Vector, 3, 0.2)
		w.site(coast.Radar, 0, 0, func() []api.Report {
			if w.nowS%everyS != 0 {
				return nil
			}
			acrossM := bearing * craft.N
			echo := craft.Plus(1, gaussian.Vector{E: acrossM * w.random.NormFloat64(), N: rangeM * w.random.NormFloat64()})
			track = track.carried(everyS, 0.002).times(echo, &gaussian.Matrix{gaussian.EE: 1 / (acrossM * acrossM), gaussian.NN: 1 / (rangeM * rangeM)})
			sent := track
			sent.mean.U, sent.mean.V = unitMps*math.Round(sent.mean.U/unitMps), unitMps*math.Round(sent.mean.V/unitMps)
			sent.cov.AddRound(0, unitMps*unitMps/12)
			return append(w.look(radar, others), sent.report(craft.label))
		})
		w.sail(30)
		w.want("a track", 116, 0.02, []*boat{craft}, w.hasTrack(isNear))
	})
}

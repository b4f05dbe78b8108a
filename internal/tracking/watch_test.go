package tracking_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// The two sound radars overstate their errors, and so agree as well as related sites do.
func TestAnInventedVesselIsDisputedByTwoCautiousRadars(t *testing.T) {
	onSeeds(t, func(w *waters) {
		for k := range 6 {
			w.launch(150+200*float64(k%3), 5000+200*float64(k/3), 0.3, 0)
		}
		inventor, afloat := newSensor(), w.boats
		w.site(coast.Radar, 0, -1000, func() []api.Report { return w.look(inventor, w.boats) })
		for _, mastE := range []float64{-9000, 9000} {
			radar := newSensor()
			w.site(coast.Radar, mastE, -3000, func() []api.Report {
				reports := w.look(radar, afloat)
				for k := range reports {
					(*gaussian.Matrix)(&reports[k].Cov).Scale(2)
				}
				return reports
			})
		}
		w.sail(30)
		ghost := w.launch(190, 4700, 2, 0)
		w.sail(90)
		isPlain := w.hasTrack(func(_ *boat, track *api.Track) bool { return track.Flags&api.Disputed == 0 })
		w.want("a dispute", 70, 0.25, []*boat{ghost}, func(b *boat) bool { return !isPlain(b) })
	})
}

package tracking_test

import (
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/tracking/gaussian"
)

// A slow slip shows in the radar's velocity, so its reports are those of a dark boat that leaves a moored ship.
func TestARadarThatSlipsOffItsOnlyVesselGivesNoDarkDouble(t *testing.T) {
	known.Bug(t, "T-246")
	onSeeds(t, func(w *waters) {
		ship := w.launch(0, 8000, 0, 0).sending(mmsi1, 30)
		radar := w.radar(-3000, ship)
		w.receiver(2, ship)
		w.sail(100)
		radar.offset = func(b *boat) gaussian.Vector { return turned(b, -3000, 1.2*min(1, float64(w.nowS-100)/60)) }
		w.sail(90)
		w.want("one track", 60, 0.05, w.boats, func(*boat) bool { return len(w.tracks) == 1 })
	})
}

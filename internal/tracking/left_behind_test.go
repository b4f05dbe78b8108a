package tracking_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
)

func TestABroadcastThatStaysAtTheMooringWhileItsEchoSailsOffStaysDisputed(t *testing.T) {
	known.Bug(t, "T-445")
	w := newWaters(t, 1)
	claimed, sender := w.launch(0, 2000, 0, 0).sending(mmsi1, 25), w.launch(0, 2000, 0, 0)
	w.radar(-3000, sender)
	w.radar(3000, sender)
	w.receiver(10, claimed)
	w.sail(120)
	for range 30 {
		sender.U += 0.1
		w.sail(1)
	}
	w.sail(60)
	w.want("a disputed broadcast", 60, 0, []*boat{claimed}, w.hasTrack(func(_ *boat, track *api.Track) bool { return track.Flags&api.Disputed != 0 }))
}

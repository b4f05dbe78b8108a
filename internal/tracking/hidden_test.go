package tracking_test

import (
	"testing"

	"coastpic/api"
)

// One radar holds a craft 22 m from a boat, for a minute. The others see one vessel.
func besideABoat(t *testing.T) *sea {
	s, boat := newSea(t), ship{ve: 5, sigma: 3}
	s.run(60, func() {
		s.report(radarA, boat, ship{label: "craft", n: 22, ve: 5, sigma: 3})
		s.report([]string{"b", "c"}, boat)
		s.report(receiver, boat.sending(mmsi1))
	})
	return s
}

func TestATrackThatMayHideACraftIsAmbiguous(t *testing.T) {
	if s := besideABoat(t); s.tracks[0].Flags&api.Ambiguous == 0 {
		t.Errorf("the only track has the flags %v", s.tracks[0].Flags.Names())
	}
}

func TestADarkCraftBesideABroadcastIsShown(t *testing.T) {
	besideABoat(t).wantTracks(2)
}

// There it may as well be the boat's wake.
func TestATrackCloseAsternOfABoatIsNotShown(t *testing.T) {
	s, boat := newSea(t), ship{ve: 5, sigma: 3}
	s.run(60, func() {
		s.report(radarA, boat, boat.moved(-22, 0).called("wake"))
		s.report([]string{"b", "c"}, boat)
		s.report(receiver, boat.sending(mmsi1))
	})
	s.wantTracks(1)
}

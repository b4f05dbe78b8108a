package tracking_test

import (
	"testing"

	"coastpic/api"
)

// The false fix is the only thing in its cells of the radars' fields of view, and so teaches them that they are blind there.
func TestAMooredLiarCannotTeachRadarsThatTheyAreBlind(t *testing.T) {
	s, sender := newSea(t), ship{label: "sender", n: -5500}
	s.run(120, func() { s.report(radars); s.report(receiver, sender.moved(0, 800).sending(mmsi1)) })
	sail := func() { s.report([]string{"a", "b"}, sender); s.report(receiver, sender.moved(0, 800).sending(mmsi1)) }
	s.run(30, sail)
	for range 300 {
		s.run(1, sail)
		s.wantNamesTrue(mmsi1, sender)
	}
}

func TestABoatThatOnlyOneRadarMightSeeStaysSharp(t *testing.T) {
	s, dark := newSea(t), ship{label: "dark", n: -5500}
	boat := dark.moved(0, 800).sending(mmsi1)
	s.run(100, func() { s.report([]string{"a", "copy"}, dark); s.report(receiver, boat) })
	if track := s.trackOf(boat); bareSigmaM(track) > 15 {
		t.Errorf("its track is %+v", track)
	}
}

// The broadcast sails unseen, and then for minutes on a vessel that radars had held elsewhere.
func TestEchoesThatABroadcastHasOnlyMetDoNotSoonClearIt(t *testing.T) {
	const meetS = 65
	s, traffic := watched(t)
	sender := ship{label: "sender", n: -700, ve: 2}
	fix, other := sender.moved(0, 700).sending(mmsi1), ship{label: "other", n: -4 * meetS, ve: 2, vn: 4, sigmaMps: 2}
	s.run(meetS-int(s.nowS), func() { traffic(); s.report(radars, other); s.report(receiver, fix) })
	for range 480 {
		s.run(1, func() {
			traffic()
			s.report(radars, sender, sender.moved(0, 700).called("other"))
			s.report(receiver, fix)
		})
		s.wantNamesTrue(mmsi1, sender)
	}
}

// heardSeldom has a receiver reckon a boat's fix on for 100 s, lose it for some more, and then hear it some way off its course.
func heardSeldom(t *testing.T, lostS int, offM float64) (s *sea, boat ship) {
	s, boat = newSea(t), ship{ve: 1.5, sigma: 4, mmsi: mmsi1}
	s.steadily(20, receiver, boat)
	old := boat
	s.run(100, func() {
		old.sigma, old.sigmaMps, old.seenS = 4+2*float64(s.nowS-20), 2, 20
		s.report(receiver, old)
	})
	s.steadily(lostS, receiver)
	s.steadily(30, receiver, boat.movedNorth(offM))
	return s, boat
}

func TestAFixThatIsFarOffAfterMinutesLeansBackForAWhile(t *testing.T) {
	for _, lostS := range []int{0, 25} {
		s, boat := heardSeldom(t, lostS, 340)
		s.wantNamesTrue(mmsi1, boat)
		if track := s.trackOf(boat.movedNorth(340)); track.Flags&api.Disputed != 0 {
			t.Errorf("it could have sailed there, and its track is %+v", track)
		}
		s.steadily(300, receiver, boat.movedNorth(340))
		if track := s.trackOf(boat.movedNorth(340)); bareSigmaM(track) > 15 {
			t.Errorf("five minutes later its track is %+v", track)
		}
	}
}

func TestAFixThatIsALittleOffAfterMinutesIsBelieved(t *testing.T) {
	if s, boat := heardSeldom(t, 25, 80); bareSigmaM(s.trackOf(boat.movedNorth(80))) > 15 {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

// The radars see only the dark ship that the tug lies beside.
func TestABroadcastWhoseEchoesAreListedApartIsUnconfirmed(t *testing.T) {
	for abeamM, want := range map[float64]api.Flags{0: 0, 45: api.Unconfirmed} {
		s, tug := newSea(t), tanker.moved(0, abeamM).broadcast(&api.Particulars{LengthM: 12, BeamM: 4})
		tug.e = tanker.e
		echo := []ship{{ve: tanker.ve, sigma: 20}}
		s.amongHulls(60, []ship{tug}, echo, echo, echo)
		if track := s.trackOf(tug); track.MMSI == 0 || track.Flags&api.Unconfirmed != want {
			t.Errorf("%.0f m from the echoes, the track is %+v", abeamM, track)
		}
	}
}

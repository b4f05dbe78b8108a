package tracking_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

// wantNamesTrue checks that every track with an MMSI has that MMSI's sender inside its ellipse.
func (s *sea) wantNamesTrue(mmsi uint32, sender ship) {
	s.Helper()
	for _, track := range s.tracks {
		if track.MMSI == mmsi && !s.covers(track, sender) {
			s.Fatalf("in second %d a track bears the MMSI of a vessel %.0f m away: %+v", s.nowS-1, s.offM(track, sender), track)
		}
	}
}

// A craft turns about. One receiver hears no more of it, and carries its last fix on beside another vessel.
func TestAVagueFixNamesNoOtherVessel(t *testing.T) {
	const turnS = 20
	s, craft, other := newSea(t), ship{label: "craft", ve: 8}, ship{label: "other", n: 90, ve: 8}
	stale := craft.sending(mmsi1)
	s.run(80, func() {
		if sinceS := float64(s.nowS - turnS); sinceS > 0 {
			craft.e, craft.ve = 16*turnS, -8
			stale.sigma, stale.sigmaMps, stale.seenS = 4+4*sinceS, 1, turnS
		}
		s.report(radars, craft, other)
		s.report(receiver, craft.sending(mmsi1))
		s.report([]string{"ais2"}, stale)
	})
	if track := s.trackOf(other); track.MMSI != 0 {
		t.Errorf("the other vessel's track is %+v", track)
	}
}

// The broadcast sails unseen for over half a minute. Then a vessel that radars have held all along falls in with it.
func TestAnUnseenBroadcastIsNotClearedByAnotherVesselsEchoes(t *testing.T) {
	s, traffic := watched(t)
	const meetS = 65
	sender := ship{label: "sender", n: -700, ve: 5}
	fix := sender.moved(0, 700)
	closing := ship{label: "other", n: -4 * meetS, ve: 5, vn: 4, sigmaMps: 2}
	sail := func(other ship) func() {
		return func() {
			traffic()
			s.report(radars, sender, other)
			s.report(receiver, fix.sending(mmsi1))
		}
	}
	s.run(meetS-int(s.nowS), func() { traffic(); s.report(radars, closing); s.report(receiver, fix.sending(mmsi1)) })
	for range 70 {
		s.run(1, sail(fix.called("other")))
		s.wantNamesTrue(mmsi1, sender)
	}
}

func TestABroadcastThatComesBackToItsOwnEchoIsSoonBelieved(t *testing.T) {
	s, traffic := watched(t)
	boat := ship{label: "boat", ve: 5}
	sail := func(offM float64) func() {
		return func() {
			traffic()
			s.report(radars, boat)
			s.report(receiver, boat.sending(mmsi1).moved(0, offM))
		}
	}
	s.run(20, sail(0))
	s.run(40, sail(-600))
	s.run(50, sail(0))
	if s.wantFlags(boat, 0); sigmaM(s.trackOf(boat)) > 15 {
		t.Errorf("its track is %+v", s.trackOf(boat))
	}
}

func TestABroadcastThatComesOutOfAShadowIsSoonBelieved(t *testing.T) {
	s, traffic := watched(t)
	boat := ship{label: "boat", ve: 5}
	s.run(25, func() { traffic(); s.report(receiver, boat.sending(mmsi1)) })
	s.wantFlags(boat, api.Disputed)
	s.run(30, func() { traffic(); s.report(radars, boat); s.report(receiver, boat.sending(mmsi1)) })
	if s.wantFlags(boat, 0); sigmaM(s.trackOf(boat)) > 15 {
		t.Errorf("its track is %+v", s.trackOf(boat))
	}
}

// A boat and a dark vessel sail abreast. The radars lose the boat for a minute, and then find it again.
func TestABoatThatRadarsLoseDoesNotLendItsNameToItsCompanion(t *testing.T) {
	s, traffic := watched(t)
	boat, companion := ship{label: "boat", n: -300, ve: 5}, ship{label: "companion", n: -600, ve: 5}
	sail := func(seconds int, seen ...ship) {
		for range seconds {
			s.run(1, func() { traffic(); s.report(radars, seen...); s.report(receiver, boat.sending(mmsi1)) })
			s.wantNamesTrue(mmsi1, boat)
		}
	}
	sail(30, boat, companion)
	sail(60, companion)
	sail(80, boat.called("again"), companion)
	s.wantFlags(boat, 0)
}

// Every fix is 600 m out from its first message. One lies on a dark vessel, which keeps station with its sender.
func TestItsNeighboursGiveAwayAFalseFixThatAlwaysLayOnAnEcho(t *testing.T) {
	s, traffic := watched(t)
	var echoes, fixes []ship
	for k := range 6 {
		v := ship{label: fmt.Sprint("v", k), e: float64(250*k - 900), n: -900, ve: 2 + float64(k), vn: float64(k%2) * 2}
		echoes, fixes = append(echoes, v), append(fixes, v.sending(mmsi1+uint32(k)).moved(0, 600))
	}
	sail := func() {
		traffic()
		s.report(radars, append(slices.Clone(echoes), echoes[0].called("dark").moved(0, 600))...)
		s.report(receiver, fixes...)
	}
	s.run(20, sail)
	for range 60 {
		s.run(1, sail)
		s.wantNamesTrue(mmsi1, echoes[0])
	}
}

// The false fix has always lain on a dark vessel. Just once the sender gives its true place, which is on its own echo.
func TestOneTrueFixGivesAwayABroadcastThatRidesAnotherVessel(t *testing.T) {
	s, traffic := watched(t)
	sender := ship{label: "sender", n: -300, ve: 5}
	ridden := sender.called("ridden").moved(0, -600)
	sail := func(fix ship) func() {
		return func() {
			traffic()
			s.report(radars, sender, ridden)
			s.report(receiver, fix.called("fix").sending(mmsi1))
		}
	}
	s.run(40, sail(ridden))
	s.run(1, sail(sender))
	s.run(20, sail(ridden))
	s.wantNamesTrue(mmsi1, sender)
}

// The receiver has reckoned the fix on until it fits anything, and the only echo near it is a neighbour's.
func TestATrackReachesTheVagueFixThatItIsNamedAfter(t *testing.T) {
	s, sender := newSea(t), ship{ve: 5, sigma: 300}
	s.run(20, func() {
		s.report(receiver, sender.sending(mmsi1))
		s.report(radars, ship{n: 400, ve: 5})
	})
	at := slices.IndexFunc(s.tracks, func(track api.Track) bool { return track.MMSI == mmsi1 })
	if at < 0 || !s.covers(s.tracks[at], sender) {
		t.Errorf("the sender is outside the ellipse of the track with its MMSI: %+v", s.tracks)
	}
}

package tracking_test

import (
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
)

// wantVessels checks the number of tracks that are no part, and that each part names one of the tracks.
func (s *sea) wantVessels(count int) {
	s.Helper()
	for _, track := range s.tracks {
		if track.PartOf == "" {
			continue
		}
		if count++; !slices.ContainsFunc(s.tracks, func(whole api.Track) bool { return whole.ID == track.PartOf && whole.ID != track.ID }) {
			s.Fatalf("%+v is a part of no other track", track)
		}
	}
	s.wantTracks(count)
}

// Two radars of three have a second track on a ship's hull. It may be the bow, or a pilot boat.
func TestAPieceInDoubtIsListedAsAPartAndKeepsItsIDWhenItLeaves(t *testing.T) {
	s, heard, craft := newSea(t), []ship{tanker.broadcast(bridgeAft)}, tanker.moved(100, 25).called("craft")
	both := func() []ship { return []ship{tanker, craft} }
	s.amongHulls(40, heard, both(), both(), wholeHull)
	s.wantVessels(2)
	part := s.trackOf(craft)
	if whole := s.trackOf(tanker); part.PartOf != whole.ID {
		t.Fatalf("%+v is no part of %+v", part, whole)
	}
	s.wantSources(part, "a:craft", "b:craft")
	for range 150 {
		craft.n++
		s.amongHulls(1, heard, both(), both(), wholeHull)
		s.wantID(craft, part.ID)
	}
	s.wantVessels(3)
}

// Echoes that lie far apart along a dark ship are a sign of hulls. Moored boats lie in line just as another ship's ends do.
func TestMooredBoatsAreNotListedAsTheEndsOfAShip(t *testing.T) {
	s, long := newSea(t), ship{label: "long", n: -3000, ve: 6, sigma: 12}
	bow, stern := tanker.moved(40, 0).called("bow"), tanker.moved(-40, 0).called("stern")
	var boats []ship
	for k := range 6 {
		boats = append(boats, ship{label: strconv.Itoa(k), e: 60 * float64(k), n: 3000, sigma: 5})
	}
	s.run(60, func() {
		apartM := min(40, float64(s.nowS))
		s.report(radars[:1], append([]ship{bow, stern, long.moved(apartM, 0)}, boats...)...)
		s.report(radars[1:2], append([]ship{bow, stern, long.moved(-apartM, 0)}, boats...)...)
	})
	if s.trackOf(bow).PartOf == "" && s.trackOf(stern).PartOf == "" {
		t.Error("neither end of the ship is a part")
	}
	for _, boat := range boats {
		if track := s.trackOf(boat); track.PartOf != "" {
			t.Errorf("boat %s is a part of %s", boat.label, track.PartOf)
		}
	}
}

// Two radars have a track at each end of the stated hull, and both move just as the ship does. The third sees its middle.
func TestThePlainEndsOfAShipAreFusedAndNotListed(t *testing.T) {
	s, heard, ends := newSea(t), []ship{tanker.broadcast(bridgeAft)}, []ship{tanker.moved(-84, 0), tanker.moved(84, 0).called("bow")}
	s.amongHulls(30, heard, wholeHull, wholeHull, wholeHull)
	for range 20 {
		s.amongHulls(1, heard, ends, ends, wholeHull)
		s.wantTracks(2)
	}
}

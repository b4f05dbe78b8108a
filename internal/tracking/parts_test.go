package tracking_test

import (
	"slices"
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

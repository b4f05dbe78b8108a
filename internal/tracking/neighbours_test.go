package tracking_test

import (
	"strconv"
	"testing"

	"coastpic/api"
)

// The rules here decide only near a threshold. So each scene lies well inside the band of distances in which its rule
// tips the balance, and its comment gives that band.

// From 18 to 28 m.
func TestAReceiverDoesNotVoteAgainstADarkNeighbour(t *testing.T) {
	s, v := newSea(t), ship{label: "1"}
	s.run(5, func() {
		s.report(radarA, v, ship{label: "2", e: 23})
		s.report(receiver, v.sending(mmsi1))
	})
	s.wantTracks(2)
}

// From 32 to 36 m. The vote counts the smaller group and the larger one apart, and here the broadcast is not in the larger.
func TestAReceiverDoesNotVoteAgainstADarkNeighbourThatMoreRadarsSee(t *testing.T) {
	s, v, dark := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", e: 34, ve: 5}
	s.run(5, func() {
		s.report(radarA, v, dark)
		s.report(radarB, dark)
		s.report(receiver, v.sending(mmsi1))
	})
	s.wantTracks(2)
}

// From 16 to 22 m.
func TestCopiesThatSeeOneVesselShareOneVoteAgainstTwo(t *testing.T) {
	s, v := newSea(t), ship{label: "1", ve: 5}
	s.run(5, func() {
		s.report([]string{"b", "c"}, v, ship{label: "2", e: 19, ve: 5})
		s.report([]string{"a", "copy"}, v)
	})
	s.wantTracks(2)
}

func TestTheGroupWithMoreSourcesSurvivesAMergeThoughItIsYounger(t *testing.T) {
	s, v, few := newSea(t), ship{}, []string{"a", "copy"}
	scans := func() {
		s.report(few, ship{e: max(0, min(200, 400-8*float64(s.nowS)))})
		s.report([]string{"b", "c", "ais2"}, v)
	}
	s.steadily(2, few, ship{e: 200})
	s.run(20, scans)
	id := s.trackOf(v).ID
	s.run(40, scans)
	s.wantTracks(1)
	s.wantID(v, id)
}

// From 3.25 to 4 of its sigmas, which is too far for a merge.
func TestAVagueSourceHasAsWideAGateAsASharpOne(t *testing.T) {
	s := newSea(t)
	s.run(5, func() {
		s.report([]string{"b", "c"}, ship{})
		s.report(radarA, ship{e: 3.6 * 300, n: -300, sigma: 300, sigmaMps: 10})
	})
	s.wantSources(s.trackOf(ship{}), "a:1", "b:1", "c:1")
}

// From 34 to 46 m.
func TestASkippedTrackKeepsItsPlaceAgainstItsSitesOtherTrack(t *testing.T) {
	s, v, neighbour := newSea(t), ship{label: "1"}, ship{label: "2", e: 40}
	s.run(22, func() {
		if s.report(radarB, v); s.nowS == 21 {
			s.report(radarA, neighbour)
		} else {
			s.report(radarA, v, neighbour)
		}
	})
	s.wantTracks(2)
	s.wantSources(s.trackOf(v), "a:1", "b:1")
}

// From 10 to 24 m. The skipped track is no evidence from another site, which its neighbour might join.
func TestALoneRadarsSkippedTrackDoesNotDrawItsNeighbourIn(t *testing.T) {
	s, v, neighbour := newSea(t), ship{label: "1"}, ship{label: "2", e: 17}
	s.steadily(20, radarA, v, neighbour)
	s.steadily(2, radarA, neighbour)
	s.steadily(1, radarA, v, neighbour)
	s.wantTracks(2)
}

// From -6 to 0 m. No receiver hears the MMSI, and it is new to both vessels.
func TestTwoRadarsThatPassOnOneMMSIAreDrawnToOneVessel(t *testing.T) {
	s, v, neighbour := newSea(t), ship{label: "1", e: 30}, ship{label: "2"}
	s.steadily(5, radarC, v, neighbour)
	s.run(1, func() {
		s.report(radarA, ship{e: 30, sigma: 5, mmsi: mmsi1})
		s.report(radarB, ship{e: -3, mmsi: mmsi1})
		s.report(radarC, v, neighbour)
	})
	s.wantSources(s.trackOf(v), "a:1", "b:1", "c:1")
}

// From 60 to 66 m. Left to themselves, the two vague tracks would take each other for one vessel.
func TestTheSharpestSitePlacesNewTracksFirst(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", sigma: 5}, ship{label: "2", e: 63, sigma: 5}
	s.run(1, func() {
		s.report(radarA, one, other)
		s.report(radarB, ship{label: "1", sigma: 30})
		s.report(radarC, ship{label: "2", e: other.e, sigma: 30})
	})
	s.wantSources(s.trackOf(other), "a:2", "c:2")
}

// From 30 m on. The first broadcast would gain by an exchange, but the second would lose more.
func TestAStrayingBroadcastDoesNotTakeTheEchoesOfAnother(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 40}
	s.run(25, func() {
		strayed := one.moved(max(0, min(36, 4*float64(s.nowS-10))), 0)
		s.report(radars, one, other)
		s.report(receiver, strayed.sending(mmsi1), other.moved(5, 0).sending(mmsi1+1))
	})
	s.wantTracks(2)
	s.wantSources(s.trackOf(one), "a:1", "b:1", "c:1", "ais:1")
}

// Ships are points here. Each long one begins with the radars' tracks astray beside a boat, which is no sign of a hull.
func TestANewShipBesideANeighbourTeachesNothingAboutHulls(t *testing.T) {
	s, dark := newSea(t), ship{label: "dark", sigma: 2}
	heard, seen := []ship{}, []ship{dark}
	for k := range uint32(10) {
		v := tanker.moved(0, float64(2000*(k+1))).called(strconv.Itoa(int(k)))
		boat := v.moved(60, 20).called("boat" + v.label)
		fix := v.broadcast(&api.Particulars{ToBowM: 150, ToSternM: 140}).moved(100, 0)
		heard, seen = append(heard, fix.sending(mmsi1+k), boat.sending(mmsi1+100+k)), append(seen, v.moved(60, 0), boat)
	}
	s.run(9, func() {
		s.report(receiver, heard...)
		s.report(radars, seen...)
	})
	if got := sigmaM(s.trackOf(dark)); got > 3 {
		t.Errorf("a dark vessel elsewhere has a sigma of %.1f m", got)
	}
}

// From 60 m on. The fleet is too large to be solved as one cluster, and must not be cut between a vessel and its new tracks.
func TestACrowdIsCutIntoClustersAtItsLoosestTies(t *testing.T) {
	s, fleet := newSea(t), []ship{}
	for k := range 300 {
		fleet = append(fleet, ship{label: strconv.Itoa(k), e: float64(75 * (k % 20)), n: float64(75 * (k / 20))})
	}
	s.steadily(5, radarA, fleet...)
	s.steadily(1, radars, fleet...)
	for _, v := range fleet {
		s.wantSources(s.trackOf(v), "a:"+v.label, "b:"+v.label, "c:"+v.label)
	}
}

// From 50 to 70 m. Without the limit the whole raft joins the vague track, and four are shown, since splits take time to undo that.
func TestAVagueTrackTakesInNoMoreThanThreeOfOneSitesLabels(t *testing.T) {
	s, vague, raft := newSea(t), ship{e: -26, n: 15, sigma: 30}, []ship{}
	for k := range 9 {
		raft = append(raft, ship{label: strconv.Itoa(k), e: float64(60 * (k%3 - 1)), n: float64(60 * (k/3 - 1)), sigma: 5})
	}
	s.steadily(5, radarB, vague)
	s.run(2, func() {
		s.report(radarA, raft...)
		s.report(radarB, vague)
	})
	if len(s.tracks) < 7 {
		t.Errorf("%d of the 9 boats are shown", len(s.tracks))
	}
}

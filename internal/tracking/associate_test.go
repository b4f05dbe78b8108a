package tracking_test

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
)

func TestVesselsSideBySideStayTwoIfTheSitesSeeTwo(t *testing.T) {
	s := newSea(t)
	s.steadily(20, radars, ship{label: "1"})
	s.steadily(5, radars, ship{label: "1"}, ship{label: "2", e: 18})
	s.wantTracks(2)
	s.wantSources(s.trackOf(ship{}), "a:1", "b:1", "c:1")
}

func TestOneSitesSecondLabelIsADoubleIfTheOthersSeeOne(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.run(20, func() {
		s.report(radarA, v, ship{label: "2", e: 18, ve: 5})
		s.report([]string{"b", "c"}, v)
	})
	s.wantTracks(1)
	s.wantSources(s.trackOf(v), "a:1", "a:2", "b:1", "c:1")
}

func TestADoubleThatIsPassedOnGetsNoMoreVotes(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.run(20, func() {
		s.report([]string{"a", "copy"}, v, ship{label: "2", e: 18, ve: 5})
		s.report(radarB, v)
	})
	s.wantTracks(1)
}

func TestADoubleTooFarOffToFuseIsListedAtNoWeight(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	scans := func() {
		s.report(radarA, v, ship{label: "2", e: 100, ve: 5})
		s.report([]string{"b", "c"}, v)
	}
	s.run(14, scans)
	if s.wantTracks(1); s.tracks[0].Sources[3].Weight != 0 {
		t.Errorf("the sources are %+v", s.tracks[0].Sources)
	}
	s.run(6, scans)
	s.wantTracks(2) // one that lasts is a craft that the others cannot see
}

func TestTwoMMSIsAreTwoVesselsHoweverClose(t *testing.T) {
	s := newSea(t)
	s.run(20, func() {
		s.report(receiver, ship{mmsi: mmsi1})
		s.report([]string{"ais2"}, ship{e: 1, mmsi: mmsi1 + 1})
	})
	s.wantTracks(2)
}

func TestAPassedMMSIDecidesBetweenNeighbours(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", mmsi: mmsi1}, ship{label: "2", e: 30, mmsi: mmsi1 + 1}
	s.steadily(5, receiver, one, other)
	s.run(1, func() {
		s.report(receiver, one, other)
		s.report(radarA, ship{e: 12}.sending(other.mmsi))
	})
	s.wantSources(s.trackOf(other), "a:1", "ais:2")
}

func TestATrackThatHopsToANeighbourIsReassigned(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 80}
	s.run(40, func() {
		s.report([]string{"b", "c"}, one, other)
		s.report(radarA, ship{e: min(80, max(0, 4*float64(s.nowS-10)))})
	})
	s.wantSources(s.trackOf(other), "a:1", "b:2", "c:2")
}

func TestALongHeldLinkOutlastsAClosePass(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", e: 40, ve: 5}
	scans := func(slipM float64) {
		s.report([]string{"b", "c"}, one, other)
		s.report(radarA, ship{e: slipM, ve: 5})
	}
	s.run(20, func() { scans(0) })
	s.run(12, func() { scans(min(31, 4*float64(s.nowS-20))) })
	s.wantSources(s.trackOf(one), "a:1", "b:1", "c:1")
}

func TestASourceOfAnyVaguenessFindsItsVessel(t *testing.T) {
	s := newSea(t)
	s.run(5, func() {
		s.report([]string{"b", "c"}, ship{})
		s.report(radarA, ship{sigma: 1800, sigmaMps: 150})
	})
	s.wantTracks(1)
	if got := s.tracks[0]; len(got.Sources) != 3 || math.Sqrt(got.Cov[0]) > 12 {
		t.Errorf("the track is %+v", got)
	}
}

func TestACrowdIsSortedOutInItsFirstSecond(t *testing.T) {
	s, fleet := newSea(t), []ship{}
	for k := range 400 {
		fleet = append(fleet, ship{label: strconv.Itoa(k), e: float64(70 * (k % 20)), n: float64(70 * (k / 20))})
	}
	s.steadily(1, radars, fleet...)
	s.wantTracks(400)
}

func TestACloseNeighbourWidensTheEllipseTowardsIt(t *testing.T) {
	s := newSea(t)
	s.steadily(10, radars, ship{label: "1"}, ship{label: "2", e: 25})
	if got := s.trackOf(ship{}); got.Cov[0] < 1.03*got.Cov[4] || got.Flags&api.Ambiguous == 0 {
		t.Errorf("the track is %+v", got)
	}
}

func TestTwoGroupsThatAreOneVesselMerge(t *testing.T) {
	s := newSea(t)
	s.run(60, func() {
		apartM := max(0, 300-6*float64(s.nowS))
		s.report([]string{"a", "copy"}, ship{})
		s.report([]string{"b", "c"}, ship{e: apartM})
	})
	s.wantTracks(1)
	for _, source := range s.tracks[0].Sources {
		if source.Weight == 0 {
			t.Errorf("%+v is not fused", source)
		}
	}
}

func TestOneSitesTwoLabelsAreOneVesselOnlyIfTheyAllButCoincide(t *testing.T) {
	s := newSea(t)
	s.steadily(5, radarA, ship{label: "1"}, ship{label: "2", e: 1}, ship{label: "3", n: 900}, ship{label: "4", e: 25, n: 900})
	s.wantTracks(3)
}

func TestASharpClaimDoesNotDriveTheOthersOut(t *testing.T) {
	s, v := newSea(t), ship{sigma: 5}
	s.steadily(20, radars, v)
	id := s.trackOf(v).ID
	s.run(40, func() {
		s.report([]string{"b", "c", "copy"}, ship{sigma: 15})
		s.report(radarA, ship{e: 3 * float64(s.nowS-20), sigma: 2.5})
	})
	s.wantID(v, id)
}

func TestABroadcastJoinsItsOwnMMSIThoughANeighbourIsCloser(t *testing.T) {
	s, v, neighbour := newSea(t), ship{label: "1"}, ship{label: "2", e: 30}
	scans := func() {
		s.report(radars, v, neighbour)
		s.report(receiver, v.sending(mmsi1))
	}
	s.run(5, scans)
	s.run(1, func() {
		scans()
		s.report([]string{"ais2"}, ship{e: 35, mmsi: mmsi1})
	})
	s.wantSources(s.trackOf(v), "a:1", "b:1", "c:1", "ais:1", "ais2:1")
}

func TestAnMMSIPinnedOnANeighbourTooDoesNotDrawThatTrackOver(t *testing.T) {
	s, v, neighbour := newSea(t), ship{label: "1"}, ship{label: "2", e: 25}
	s.run(10, func() {
		s.report(radars, v, neighbour)
		s.report([]string{"ais2"}, v.sending(mmsi1))
		if s.nowS > 5 {
			s.report(receiver, v.sending(mmsi1), neighbour.sending(mmsi1))
		}
	})
	s.wantSources(s.trackOf(v), "a:1", "b:1", "c:1", "ais:1", "ais2:1")
}

func TestAMooredTrackFollowsItsTrackerToTheNeighbour(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 40}
	s.run(32, func() {
		s.report([]string{"b", "c"}, one, other)
		s.report(radarA, ship{e: max(0, min(31, 4*float64(s.nowS-20)))})
	})
	s.wantSources(s.trackOf(other), "a:1", "b:2", "c:2")
}

func TestCopiesShareOneSayInTheConsensusAndTheGains(t *testing.T) {
	s, fleet := newSea(t), traffic()
	s.steadily(30, []string{"a", "copy", "b"}, fleet...)
	if sources := s.trackOf(fleet[0]).Sources; sources[1].Weight < 1.5*sources[0].Weight {
		t.Errorf("the sources are %+v", sources)
	}
}

func TestAVesselThatOneSiteTellsApartIsNotDrawnBackAsItsDouble(t *testing.T) {
	s, v := newSea(t), ship{label: "1"}
	s.run(40, func() {
		s.report(radarA, v, ship{label: "2", e: max(37, 100-3*float64(s.nowS))})
		s.report(radarB, v)
	})
	if s.wantTracks(2); len(s.tracks[0].Was)+len(s.tracks[1].Was) > 0 {
		t.Errorf("the two were merged meanwhile: %+v", s.tracks)
	}
}

func TestASiteThatOftenDoublesHasLessOfAVote(t *testing.T) {
	s, fleet, doubles := newSea(t), []ship{}, []ship{}
	for k := range 40 {
		fleet = append(fleet, ship{label: strconv.Itoa(k), e: float64(500 * k), ve: 5})
		doubles = append(doubles, ship{label: "d" + strconv.Itoa(k), e: float64(500*k + 15), ve: 5})
	}
	scans := func() {
		s.report(radarA, slices.Concat(fleet, doubles)...)
		s.report(radarB, fleet...)
	}
	s.run(30, scans)
	fleet, doubles = append(fleet, ship{label: "still", n: 3000}), append(doubles, ship{label: "dstill", e: 38, n: 3000})
	s.run(5, scans)
	s.wantTracks(len(fleet))
}

// The broadcasts begin on each other's echoes, and every copy holds the others there.
func TestCrossedBroadcastsExchangeTheirEchoes(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 40}
	scans := func() {
		e := max(0, min(40, 4*float64(20-s.nowS)))
		first, second := ship{label: "1", e: e, sigma: 8}, ship{label: "2", e: 40 - e, sigma: 8}
		s.report(radars, one, other)
		s.report([]string{"ais", "ais2"}, first.sending(mmsi1), second.sending(mmsi1+1))
		s.report([]string{"copy"}, first.moved(0, -8), second.moved(0, -8))
	}
	s.run(5, scans)
	id := s.trackOf(other).ID
	s.run(20, scans)
	s.wantSources(s.trackOf(one), "a:1", "b:1", "c:1", "copy:1", "ais:1", "ais2:1")
	s.wantID(one, id)
}

// Radar b has one vague track, which wanders from one of a's to the other.
func TestAVagueTrackCarriesNoIDFromOneVesselToAnother(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", sigma: 6}, ship{label: "2", e: 60, sigma: 6}
	scans := func() {
		s.report(radarA, one, other)
		s.report(radarB, ship{e: max(0, min(70, 3*float64(s.nowS-20))) - 13, n: 8, sigma: 15})
	}
	s.run(20, scans)
	ids := []string{s.trackOf(one).ID, s.trackOf(other).ID}
	for range 30 {
		s.run(1, scans)
		s.wantID(one, ids[0])
		s.wantID(other, ids[1])
	}
}

func TestOneMissedScanMergesNoNeighbours(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 32}
	for range 30 {
		s.run(1, func() {
			if s.nowS%5 == 0 {
				s.report(radarA, []ship{one, other}[s.nowS%2])
			} else {
				s.report(radarA, one, other)
			}
		})
		if s.wantTracks(2); len(s.tracks[0].Was)+len(s.tracks[1].Was) > 0 {
			t.Fatalf("in second %d the tracks are %+v", s.nowS-1, s.tracks)
		}
	}
}

func TestOneReceiversTwoMMSIsAreTwoVesselsThoughRadarsSeeOne(t *testing.T) {
	s := newSea(t)
	s.steadily(5, radars, ship{})
	s.run(1, func() {
		s.report(radars, ship{})
		s.report(receiver, ship{label: "1", mmsi: mmsi1}, ship{label: "2", e: 5, mmsi: mmsi1 + 1})
	})
	s.wantTracks(2)
}

func TestNeighboursThatOnlyReceiversReportAreNotAmbiguous(t *testing.T) {
	s, v := newSea(t), ship{label: "1", mmsi: mmsi1}
	s.steadily(5, receiver, v, ship{label: "2", e: 15, mmsi: mmsi1 + 1})
	s.wantFlags(v, 0)
}

func TestBesideANeighbourTheWeightGoesToTheBroadcast(t *testing.T) {
	s, v := newSea(t), ship{label: "1"}
	s.run(10, func() {
		s.report(radars, v, ship{label: "2", e: 30})
		s.report(receiver, ship{mmsi: mmsi1, sigma: 11})
	})
	if sources := s.trackOf(v).Sources; sources[3].Weight < 0.4 {
		t.Errorf("the sources are %+v", sources)
	}
}

func TestOneSitesTwoLabelsPartAsSoonAsTheyDrawApart(t *testing.T) {
	s := newSea(t)
	s.run(22, func() { s.report(radarA, ship{label: "1"}, ship{label: "2", e: min(30, 2*float64(s.nowS-1))}) })
	s.wantTracks(2)
}

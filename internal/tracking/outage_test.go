package tracking_test

import (
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
)

// wantOwnIDs checks that each track with some MMSI has the id that it should.
func (s *sea) wantOwnIDs(ids map[uint32]string) {
	s.Helper()
	for _, track := range slices.Concat(s.tracks, s.finals[s.nowS-1-finalLagS]) {
		if id := ids[track.MMSI]; id != "" && track.ID != id {
			s.Fatalf("in second %d, %d has the id %s and was %v, want %s", s.nowS-1, track.MMSI, track.ID, track.Was, id)
		}
	}
}

// The receiver passes on each message as it comes, so the ships coast for a minute.
func TestInAnOutageAShipThatCoastsTakesNoNeighboursID(t *testing.T) {
	for _, apartM := range []float64{30, 60, 120, 240} {
		for _, mmsi := range []uint32{0, mmsi1 + 1} {
			s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: apartM, ve: 5}
			s.run(45, func() {
				s.report(radars, one, other)
				if s.nowS%10 == 0 {
					s.report(receiver, slices.DeleteFunc([]ship{one.sending(mmsi1), other.sending(mmsi)}, func(v ship) bool { return v.mmsi == 0 })...)
				}
			})
			ids := map[uint32]string{mmsi1: s.trackOf(one).ID}
			if mmsi != 0 {
				ids[mmsi] = s.trackOf(other).ID
			}
			for range 70 {
				s.run(1, nil)
				s.wantOwnIDs(ids)
			}
		}
	}
}

func TestAVesselGetsItsIDBackThoughTheFirstSiteToReturnKnowsItByANewLabel(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(30, radars, v)
	id := s.trackOf(v).ID
	s.run(120, nil)
	s.steadily(4, radarA, v.called("9"))
	s.run(25, func() {
		s.report(radarA, v.called("9"))
		s.report([]string{"b", "c"}, v)
	})
	s.wantID(v, id)
}

// Its local tracks are still kept, and are too far off to be continued.
func TestAVesselThatTurnsInAnOutageGetsItsIDBackByItsLabels(t *testing.T) {
	for _, outageS := range []int{50, 70, 120} {
		s, v := newSea(t), ship{ve: 10}
		s.steadily(30, radars, v)
		id := s.trackOf(v).ID
		s.run(outageS, nil)
		back := ship{e: 600, ve: -10}
		s.steadily(25, radars, back)
		s.wantID(back, id)
	}
}

// One site comes back first, with the labels of two neighbours exchanged.
func TestOneMisleadingLabelAfterAnOutageGivesNoVesselItsNeighboursID(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 200, ve: 5}
	s.steadily(30, radars, one, other)
	ids := []string{s.trackOf(one).ID, s.trackOf(other).ID}
	s.run(120, nil)
	s.steadily(3, radarA, one.called("2"), other.called("1"))
	s.run(30, func() {
		s.report(radarA, one.called("2"), other.called("1"))
		s.report([]string{"b", "c"}, one, other)
	})
	s.wantID(one, ids[0])
	s.wantID(other, ids[1])
}

func TestOneVagueReportAfterAnOutageNeitherJoinsTwoVesselsNorExchangesTheirIDs(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", n: 60}
	s.steadily(30, radars, one, other)
	ids := []string{s.trackOf(one).ID, s.trackOf(other).ID}
	s.run(70, nil)
	s.steadily(3, []string{"copy"}, ship{n: -10, sigma: 25})
	s.steadily(25, radars, one, other)
	s.wantID(one, ids[0])
	s.wantID(other, ids[1])
}

// The sites fall silent a second apart, so that for a moment one alone reports the craft, beside a ship that has more behind it.
func TestACraftBesideAShipCoastsThoughItsSitesFallSilentOneByOne(t *testing.T) {
	s, craft, big := newSea(t), ship{label: "1", sigma: 25}, ship{label: "2", n: 45, sigma: 25}
	s.run(100, func() {
		s.report(radars, craft, big)
		s.report(receiver, ship{n: big.n, mmsi: mmsi1})
	})
	id := s.trackOf(craft).ID
	for second := range 18 {
		if s.run(1, func() {
			if second < 3 {
				s.report(radarA, craft, big)
				s.report(receiver, ship{n: big.n, mmsi: mmsi1})
			}
		}); !slices.ContainsFunc(s.finals[s.nowS-1-finalLagS], func(track api.Track) bool { return track.ID == id }) {
			t.Fatalf("the final of second %d lacks it", s.nowS-1-finalLagS)
		}
	}
}

// For some seconds one poor site alone is back, and its tracks of two ships wander past each other.
func TestASiteThatReturnsFirstFromAShortOutageExchangesNoIDs(t *testing.T) {
	for _, outageS := range []int{6, 10} {
		s, one, other := newSea(t), ship{label: "1", sigma: 5}, ship{label: "2", e: 40, sigma: 5}
		all := func() {
			s.report(radars, one, other)
			s.report(receiver, one.sending(mmsi1), other.sending(mmsi1+1))
		}
		s.run(30, all)
		ids := map[uint32]string{mmsi1: s.trackOf(one).ID, mmsi1 + 1: s.trackOf(other).ID}
		s.run(outageS, nil)
		for _, eastM := range []float64{0, 8, 16, 24, 32, 40} {
			s.steadily(1, []string{"copy"}, ship{label: "1", e: eastM, n: -10, sigma: 20}, ship{label: "2", e: 40 - eastM, n: -30, sigma: 20})
		}
		s.run(30, all)
		s.wantOwnIDs(ids)
	}
}

// They sail too close for any to be plainly itself, and their radar has new labels for them.
func TestVesselsAbreastKeepTheirIDsInTheFirstPictureAfterAShortOutage(t *testing.T) {
	s := newSea(t)
	var ships, relabelled []ship
	var ids []string
	for k := range 4 {
		ships = append(ships, ship{label: strconv.Itoa(k), n: 32 * float64(k), ve: 15, sigma: 5})
		relabelled = append(relabelled, ships[k].called(strconv.Itoa(k+10)))
	}
	s.steadily(30, radarA, ships...)
	for _, v := range ships {
		ids = append(ids, s.trackOf(v).ID)
	}
	s.run(27, nil)
	for range 30 {
		s.steadily(1, radarA, relabelled...)
		for k, v := range ships {
			s.wantID(v, ids[k])
		}
	}
}

// Its broadcast outlasts its radar tracks by minutes, and it is known again by their labels all the same.
func TestAMooredShipHasItsIDAtOnceThoughItsRadarsReturnBeforeItsBroadcast(t *testing.T) {
	for _, outageS := range []int{200, 400, 900} {
		s, v := newSea(t), ship{}
		s.report(receiver, v.sending(mmsi1))
		s.steadily(30, radars, v)
		id := s.trackOf(v).ID
		s.run(outageS, nil)
		for range 30 {
			s.steadily(1, radars, v)
			s.wantID(v, id)
		}
	}
}

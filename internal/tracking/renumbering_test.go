package tracking_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
)

// reportAnchorage has some radars report twelve ships in a grid, under the labels that they have been dealt. Every third ship broadcasts.
func (s *sea) reportAnchorage(apartM float64, sites []string, dealt map[string][]int) (ships []ship) {
	for k := range 12 {
		ships = append(ships, ship{label: strconv.Itoa(k), e: apartM * float64(k%4), n: apartM * float64(k/4)})
	}
	for _, site := range sites {
		seen := slices.Clone(ships)
		for k, label := range dealt[site] {
			seen[k].label = strconv.Itoa(label)
		}
		s.report([]string{site}, seen...)
	}
	if s.nowS%3 == 0 && len(sites) > 1 {
		s.report(receiver, ships[0].sending(mmsi1), ships[3].sending(mmsi1+1), ships[6].sending(mmsi1+2), ships[9].sending(mmsi1+3))
	}
	return ships
}

func TestRadarsThatRestartInAnOutageGiveNoVesselItsNeighboursID(t *testing.T) {
	for seed, restarted := range [][]string{radarA, {"a", "b"}, radars, radars} {
		s, apartM, dealt := newSea(t), 80+40*float64(seed), map[string][]int{}
		var ships []ship
		s.run(40, func() { ships = s.reportAnchorage(apartM, radars, nil) })
		owners := map[string]ship{}
		for _, v := range ships {
			owners[s.trackOf(v).ID] = v
		}
		s.run(120, nil)
		for k, site := range restarted {
			dealt[site] = rand.New(rand.NewPCG(uint64(seed), uint64(k*(seed%3)))).Perm(len(ships)) // in the last case all are dealt alike
		}
		s.run(3, func() { s.reportAnchorage(apartM, radarA, dealt) })
		s.run(30, func() { s.reportAnchorage(apartM, radars, dealt) })
		for _, v := range ships {
			owner, known := owners[s.trackOf(v).ID]
			if known && owner != v || !known && len(restarted) < len(radars) {
				t.Errorf("after %v restarted, ship %s has the id that was of %q", restarted, v.label, owner.label)
			}
		}
	}
}

func TestANewcomerUnderAVesselsOldLabelGivesItsIDBack(t *testing.T) {
	for _, outageS := range []int{100, 120, 150} {
		for _, mmsi := range []uint32{0, mmsi1} {
			s, v, newcomer := newSea(t), ship{label: "1"}, ship{label: "1", n: 250}
			broadcast := func() {
				if mmsi != 0 {
					s.report(receiver, v.sending(mmsi))
				}
			}
			s.run(30, func() { s.report(radars, v); broadcast() })
			id := s.trackOf(v).ID
			s.run(outageS, nil)
			s.steadily(5, radarA, newcomer)
			s.run(30, func() {
				s.report(radarA, newcomer, v.called("2"))
				s.report([]string{"b", "c"}, v, newcomer.called("2"))
				broadcast()
			})
			s.wantID(v, id)
		}
	}
}

func TestNoLabelGivesAShipTheIDOfOneWithAnotherMMSI(t *testing.T) {
	s, v, next := newSea(t), ship{}, ship{n: 200}
	s.run(30, func() { s.report(radars, v); s.report(receiver, v.sending(mmsi1)) })
	id := s.trackOf(v).ID
	s.run(600, nil)
	s.run(30, func() { s.report(radars, next); s.report(receiver, next.called("2").sending(mmsi1+1)) })
	if s.trackOf(next).ID == id {
		t.Error("it has the other ship's id")
	}
}

// The radar has kept its other labels.
func TestOneLabelAloneGivesNoIDToAVesselThatLiesWhereAnotherShould(t *testing.T) {
	s, ships := newSea(t), shipsAbreast(6, 0)
	s.steadily(30, radarA, ships...)
	id := s.trackOf(ships[0]).ID
	s.run(120, nil)
	ships[0].label, ships[1].label = ships[1].label, ships[0].label
	s.steadily(30, radarA, ships...)
	if s.trackOf(ships[1]).ID == id {
		t.Error("it has its neighbour's id")
	}
}

// Each lies just where it should, but no label is its own any more.
func TestVesselsKeepTheirIDsThoughAllTheirLabelsChangeInALongOutage(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 200, ve: 5}
	s.steadily(30, radars, one, other)
	id := s.trackOf(one).ID
	s.run(120, nil)
	s.steadily(30, radars, one.called("2"), other.called("1"))
	s.wantID(one, id)
}

// Every radar has exchanged the labels of each two neighbours. After the shorter outages their local tracks are still kept.
func TestNeighboursWhoseLabelsAreExchangedInAnOutageKeepTheirIDs(t *testing.T) {
	for _, outageS := range []int{40, 70, 120} {
		s, ships := newSea(t), shipsAbreast(4, 0)
		ships = append(ships, ship{label: "4", e: -2000}, ship{label: "5", e: -2100})
		s.steadily(30, radars, ships...)
		var ids []string
		for _, v := range ships {
			ids = append(ids, s.trackOf(v).ID)
		}
		s.run(outageS, nil)
		for k := range ships {
			ships[k].label = strconv.Itoa(k ^ 1)
		}
		for range 30 {
			s.steadily(1, radars, ships...)
			for k, v := range ships {
				s.wantID(v, ids[k])
			}
		}
	}
}

// They were abreast, and come back one behind the other, each with one radar's label of either.
func TestNeitherOfTwoVesselsThatCannotBeToldApartGetsAnEarlierID(t *testing.T) {
	for _, outageS := range []int{60, 120} {
		s := newSea(t)
		s.steadily(30, radars, ship{label: "1", n: -60, ve: 5}, ship{label: "2", n: 60, ve: 5})
		ids := []string{s.tracks[0].ID, s.tracks[1].ID}
		s.run(outageS, nil)
		one, other := ship{label: "1", e: -60, ve: 5}, ship{label: "2", e: 60, ve: 5}
		for range 30 {
			s.run(1, func() {
				s.report(radarA, one, other)
				s.report(radarB, one.called("2"), other.called("1"))
			})
			for _, track := range s.tracks {
				if slices.Contains(ids, track.ID) || slices.ContainsFunc(track.Was, func(id string) bool { return slices.Contains(ids, id) }) {
					t.Fatalf("in second %d, %s was %v, and the earlier ids are %v", s.nowS-1, track.ID, track.Was, ids)
				}
			}
		}
	}
}

// After ten minutes another boat may have taken the berth.
func TestAVesselUnderNewLabelsGetsItsIDBackByItsPlaceOnlyForAWhile(t *testing.T) {
	for outageS, isKept := range map[int]bool{120: true, 280: true, 600: false} {
		for _, v := range []ship{{}, {ve: 5}} {
			s := newSea(t)
			s.steadily(30, radars, v)
			id := s.trackOf(v).ID
			s.run(outageS, nil)
			s.steadily(30, radars, v.called("9"))
			if got := s.trackOf(v).ID; (got == id) != isKept {
				t.Errorf("after %d s at %g m/s, %s has become %s", outageS, v.ve, id, got)
			}
		}
	}
}

func TestAnOutageOfAWholeCoastLeavesEveryVesselItsID(t *testing.T) {
	s := newSea(t)
	var ships []ship
	for k := range 12_000 {
		ships = append(ships, ship{label: strconv.Itoa(k), e: 300 * float64(k%100), n: 300 * float64(k/100)})
	}
	s.steadily(3, radars, ships...)
	before := s.tracks
	s.nowS += 120
	s.batches = nil
	s.steadily(1, radars, ships...)
	if len(before) != len(ships) || !slices.EqualFunc(before, s.tracks, func(a, b api.Track) bool { return a.ID == b.ID }) {
		t.Errorf("the %d tracks before it have other ids than the %d after it", len(before), len(s.tracks))
	}
}

// Their reports are just those of two boats that have stayed where they were.
func TestTwoBoatsThatChangeBerthsAndLabelsInAnOutageAreFlagged(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", n: 100}
	s.steadily(30, radars, one, other)
	id := s.trackOf(one).ID
	s.run(120, nil)
	one, other = other, one
	for range 90 {
		s.steadily(1, radars, one, other)
		s.wantID(other, id)
		s.wantFlags(one, api.Dark|api.Reacquired)
		s.wantFlags(other, api.Dark|api.Reacquired)
	}
}

// One radar watches them, and nothing changes while its link is down.
func TestBoatsInAMarinaKeepTheirIDsThroughAnOutage(t *testing.T) {
	for _, c := range []struct {
		boats         int
		apartM, sigma float64
	}{{2, 20, 5}, {25, 15, 3}, {25, 60, 25}} {
		for _, outageS := range []int{16, 60, 120} {
			s := newSea(t)
			var boats []ship
			for k := range c.boats {
				boats = append(boats, ship{label: strconv.Itoa(k), e: c.apartM * float64(k%5), n: c.apartM * float64(k/5), sigma: c.sigma})
			}
			s.steadily(30, radarA, boats...)
			before := s.tracks
			s.run(outageS, nil)
			s.steadily(30, radarA, boats...)
			same := func(a, b api.Track) bool { return a.ID == b.ID && a.Sources[0].Label == b.Sources[0].Label }
			if !slices.EqualFunc(before, s.tracks, same) || !slices.EqualFunc(before, s.finals[s.nowS-1-finalLagS], same) {
				t.Errorf("%+v have other ids after %d s", c, outageS)
			}
		}
	}
}

// Under a new label, the radars have had to give it a new id by then.
func TestAMooredShipListsItsIDOnceItBroadcastsAgainAfterALongOutage(t *testing.T) {
	t.Run("under its old label", func(t *testing.T) { moorThroughALongOutage(t, "") })
	t.Run("under a new one", func(t *testing.T) { moorThroughALongOutage(t, "9") })
}

func moorThroughALongOutage(t *testing.T, labelAfter string) {
	s, v := newSea(t), ship{}
	s.report(receiver, v.sending(mmsi1))
	s.steadily(30, radars, v)
	id := s.trackOf(v).ID
	s.run(400, nil)
	v.label = labelAfter
	s.steadily(60, radars, v)
	s.report(receiver, v.sending(mmsi1))
	s.steadily(30, radars, v)
	for _, track := range []api.Track{s.trackOf(v), s.finals[s.nowS-1-finalLagS][0]} {
		if track.ID != id && !slices.Contains(track.Was, id) {
			t.Errorf("%s has become %s, and was %v", id, track.ID, track.Was)
		}
	}
}

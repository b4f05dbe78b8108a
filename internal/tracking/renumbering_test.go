package tracking_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"coastpic/internal/known"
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
	known.Bug(t, "S-32")
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 200, ve: 5}
	s.steadily(30, radars, one, other)
	id := s.trackOf(one).ID
	s.run(120, nil)
	s.steadily(30, radars, one.called("2"), other.called("1"))
	s.wantID(one, id)
}

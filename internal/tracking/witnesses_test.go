package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
)

// wantVouched checks what the newest step's track that is nearest to a ship says of itself, and that its bound holds the ship.
func (s *sea) wantVouched(v ship, witnesses int, unchecked bool) api.Track {
	s.Helper()
	track := slices.MinFunc(s.tracks, func(a, b api.Track) int { return int(s.offM(a, v) - s.offM(b, v)) })
	if track.Witnesses != witnesses || track.Flags&api.Unchecked != 0 != unchecked || s.offM(track, v) > track.BoundM {
		s.Fatalf("in second %d the ship is %.0f m from %+v; want %d witnesses, and unchecked %v", s.nowS-1, s.offM(track, v), track, witnesses, unchecked)
	}
	return track
}

// newSpacedSea gives each radar but the copy a mast of its own. Sites of one kind on one mast are never two witnesses.
func newSpacedSea(t *testing.T) *sea {
	s := newSea(t)
	s.sites[1].Lon, s.sites[2].Lon = seaLon-0.05, seaLon+0.07
	return s
}

func TestCopiesAreOneWitness(t *testing.T) {
	for witnesses, sites := range map[int][]string{1: {"a", "copy"}, 2: {"a", "b", "copy"}, 3: {"a", "b", "c", "copy"}} {
		s, ships := newSpacedSea(t), shipsAbreast(5, 0)
		s.sites[3].Lon += 0.2
		s.steadily(40, sites, ships...)
		if track := s.wantVouched(ships[0], witnesses, witnesses == 1); witnesses > 1 && track.BoundM > 100 {
			t.Errorf("with %d witnesses that claim 10 m, the bound is %v m", witnesses, track.BoundM)
		}
	}
}

func TestReceiversOfOneTransponderAreOneWitness(t *testing.T) {
	s, v := newSpacedSea(t), ship{ve: 5, mmsi: mmsi1}
	s.sites[4].Independent, s.sites[5].Independent = true, true
	s.steadily(30, []string{"ais", "ais2"}, v)
	if got := s.trackOf(v).Witnesses; got != 1 {
		t.Errorf("it has %d witnesses", got)
	}
}

func TestSitesThatTheCoastFileCallsIndependentAreWitnessesAtOnce(t *testing.T) {
	for witnesses, declared := range map[int]bool{1: false, 2: true} {
		s, v := newSpacedSea(t), ship{ve: 5}
		s.sites[0].Independent, s.sites[1].Independent = declared, declared
		s.steadily(2, []string{"a", "b"}, v)
		s.wantVouched(v, witnesses, !declared)
	}
}

// Its mast is 11 km to the south, so these are a turn of 1.5 degrees, a range that is 250 m out, and a clock that is 5 s out.
func TestALoneRadarThatIsOutByItsWholeToleranceStaysWithinTheBound(t *testing.T) {
	for _, out := range [][2]float64{{290, 0}, {0, 250}, {-50, 0}} {
		s, v := newSpacedSea(t), ship{ve: 10}
		s.steadily(30, radarA, v.moved(out[0], out[1]))
		s.wantVouched(v, 1, true)
	}
}

func TestATightToleranceGivesALoneRadarATightBound(t *testing.T) {
	s, v := newSpacedSea(t), ship{ve: 10}
	s.sites[0].Tolerance = api.Tolerance{BearingDeg: 0.1, RangeM: 20, ClockS: 0.5}
	s.steadily(30, radarA, v)
	if track := s.wantVouched(v, 1, false); track.BoundM > 200 {
		t.Errorf("the bound is %v m", track.BoundM)
	}
}

func TestSharedVesselsCheckARadarForThoseThatItAloneSeesUntilItFallsSilent(t *testing.T) {
	s, shared, lone := newSpacedSea(t), shipsAbreast(5, 0), ship{label: "lone", e: -3000, ve: 5}
	s.run(60, func() {
		s.report(radarB, shared...)
		s.report(radarA, append(slices.Clone(shared), lone)...)
	})
	s.wantVouched(lone, 1, false)
	s.run(30, nil)
	for range 30 {
		s.steadily(1, radarA, lone.movedNorth(250).called("new"))
		s.wantVouched(lone, 1, true)
	}
}

// Its only track states a speed and stays in one place, as a script's may. So the ellipse stays as it is.
func TestALoneTrackThatHasAlwaysBeenStuckIsBoundedByItsRun(t *testing.T) {
	s, v := newSpacedSea(t), ship{ve: 10}
	s.run(90, func() { s.report(radarA, v.moved(-v.ve*float64(s.nowS), 0)) })
	s.wantVouched(v, 1, true)
}

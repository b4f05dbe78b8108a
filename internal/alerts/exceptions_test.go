package alerts

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
)

// These hold each exception to an alert as narrow as the guide states it.

func (s *stage) raised(kind api.AlertKind) []api.Alert {
	return slices.DeleteFunc(s.memory.LatestAlerts(), func(a api.Alert) bool { return a.Kind != kind })
}

func TestAShipThatRunsDownALoneStoppedOneRaisesAnAlert(t *testing.T) {
	for seed := range uint64(30) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newStage(t)
		sin, cos := math.Sincos(2 * math.Pi * r.Float64())
		velocity, status := plane.Vector{East: sin, North: cos}.Times(1.6+5*r.Float64()), []uint8{0, 1, 2, 5, 7}[seed%5]
		s.add("A", 235_000_001, plane.Vector{}, plane.Vector{}).Status = api.Some(status)
		s.add("B", 235_000_002, velocity.Times(-60), velocity)
		if s.run(30); len(s.raised(api.AlertCollision)) != 1 {
			t.Errorf("seed %d: 30 s before it hits a ship of status %d at %.1f m/s, there is no alert", seed, status, velocity.Length())
		}
	}
}

func TestABoatThatSlowsToComeAlongsideRaisesNothing(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
	boat := s.add("B", 235_000_002, plane.Vector{East: -560, North: 10}, plane.Vector{East: 5, North: 0})
	for s.run(40); boat.Ve > 0; boat.Ve -= 0.035 {
		s.run(1)
	}
	s.expect()
}

func TestAClosePassThatIsSeenLateRaisesAnAlert(t *testing.T) {
	for _, mmsi := range []uint32{0, 235_000_002} {
		s := newStage(t)
		s.add("A", 235_000_001, plane.Vector{East: -56, North: 0}, plane.Vector{East: 4, North: 0})
		s.add("B", mmsi, plane.Vector{East: 210, North: 38}, plane.Vector{East: -15, North: 0})
		s.run(10)
		s.expect("collision [A B]")
	}
}

func TestAStoppedShipThatVanishesIsLostUnlessItIsBerthed(t *testing.T) {
	for name, c := range map[string]struct {
		status           uint8
		neighbours, lost int
	}{"stopped": {0, 0, 1}, "at anchor": {plane.StatusAtAnchor, 0, 1}, "moored": {plane.StatusMoored, 0, 0}, "in a harbour": {0, 2, 0}} {
		s := newStage(t)
		s.add("A", 235_000_001, plane.Vector{}, plane.Vector{}).Status = api.Some(c.status)
		for k := range c.neighbours {
			s.add(fmt.Sprint("N", k), uint32(235_000_002+k), plane.Vector{East: 200, North: 100 * float64(k)}, plane.Vector{})
		}
		s.run(20)
		delete(s.tracks, "A")
		if s.run(45); len(s.raised(api.AlertLost)) != c.lost {
			t.Errorf("%s: the alerts are %+v, want %d", name, s.raised(api.AlertLost), c.lost)
		}
	}
}

func TestAnAnchorThatNeverHoldsRaisesAnAlert(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 1, North: 0}).Status = api.Some[uint8](plane.StatusAtAnchor)
	s.run(330)
	s.expect("anchor [A]")
}

func TestRemovedSitesHideNoFailureOfAnother(t *testing.T) {
	s := newStage(t)
	s.run(5)
	for i := range 2 {
		s.sites[i].Excluded, s.sites[i].Removed, s.silent[s.sites[i].ID] = true, true, true
	}
	s.run(40)
	s.expect()
	s.silent["ais"] = true
	s.run(35)
	s.expect("blind []")
}

func TestASwitchOffDuringAnOutageIsRaisedOnceTheReceiverIsBack(t *testing.T) {
	s := newStage(t)
	ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 3, North: 0})
	s.run(20)
	s.silent["ais"] = true
	switchOff(ship)
	s.run(20)
	s.silent["ais"] = false
	s.run(29)
	s.expect()
	s.run(25)
	s.expect("ais_off [A]")
}

func TestEachPartOfACrowdThatPartsHasAnAlertWhereItIs(t *testing.T) {
	s := newStage(t)
	for k := range 72 {
		side := float64(k%12/6*2 - 1)
		s.add(fmt.Sprintf("B%02d", k), uint32(236_000_000+k), plane.Vector{East: float64(k % 12 * 160), North: float64(k / 12 * -160)}, plane.Vector{East: 16 * side, North: 0})
	}
	s.run(80)
	s.tracks["B00"].Vn, s.tracks["B11"].Vn = -4, -4
	s.run(20)
	for _, id := range []string{"B00", "B11"} {
		isNear := func(a api.Alert) bool {
			return calls.LatestPlace(&a).DistanceM(plane.PositionOf(&s.tracks[id].State)) < 1000
		}
		if all := s.raised(api.AlertCollision); !slices.ContainsFunc(all, isNear) {
			t.Errorf("no alert lies near %s: %+v", id, all)
		}
	}
}

func TestANamesakeThatComesBackFromAGapIsNotTakenForALostShip(t *testing.T) {
	for _, gapS := range []int{5, 310} {
		for _, backAs := range []string{"B", "C"} {
			s := newStage(t)
			s.add("A", 123_456_789, plane.Vector{}, plane.Vector{East: 0, North: 3}).Flags = api.MMSIConflict
			other := s.add("B", 123_456_789, plane.Vector{East: 2000, North: 0}, plane.Vector{East: 0, North: -1})
			other.Flags = api.MMSIConflict
			s.run(20)
			s.do(api.PutNote, api.Operation{Tracks: []api.Sighting{{ID: "A", MMSI: other.MMSI, SeenMs: s.nowMs}}, Text: "smuggler"})
			delete(s.tracks, "A")
			other.Flags = 0
			s.run(70)
			delete(s.tracks, "B")
			s.run(gapS)
			other.ID, s.tracks[backAs] = backAs, other
			s.run(3)
			if notes, lost := s.memory.Notes(Now), s.memory.SearchLost(""); notes[0].Track != "A" || len(lost) != 1 || lost[0].ID != "A" {
				t.Errorf("back as %s after %d s, the notes are %+v, and the lost %+v", backAs, gapS, notes, lost)
			}
		}
	}
}

func TestBerthsExcuseNoCollision(t *testing.T) {
	for name, c := range map[string]struct {
		mmsi                     uint32
		speedMps, otherMps, offM float64
		alerts                   int
	}{
		"two meet head on":             {235_000_002, 2, -2, 0, 1},
		"one runs at a dark boat":      {0, 2, 0, 0, 1},
		"one rams a stopped ship":      {235_000_002, 5, 0, 0, 1},
		"one creeps up to its berth":   {235_000_002, 2, 0, 0, 0},
		"one passes a dark boat clear": {0, 5, 0, 35, 0},
	} {
		s := newStage(t)
		s.add("A", 235_000_001, plane.Vector{East: -70 * c.speedMps, North: 0}, plane.Vector{East: c.speedMps, North: 0})
		s.add("B", c.mmsi, plane.Vector{East: -70 * c.otherMps, North: c.offM}, plane.Vector{East: c.otherMps, North: 0})
		for k := range 2 {
			s.add(fmt.Sprint("N", k), uint32(235_000_003+k), plane.Vector{East: 100 * float64(k), North: -200}, plane.Vector{})
		}
		if s.run(40); len(s.raised(api.AlertCollision)) != c.alerts {
			t.Errorf("%s: the alerts are %+v", name, s.raised(api.AlertCollision))
		}
	}
}

func TestADarkPassThatIsPredictedWideIsNotRaisedSoonerThanItMustBe(t *testing.T) {
	s := newStage(t)
	_, b := headOn(s, 58)
	b.MMSI = 0
	switchOff(b)
	s.run(62)
	s.expect()
	s.run(7)
	s.expect("collision [A B]")
}

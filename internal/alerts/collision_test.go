package alerts

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
)

func TestAPassOnTheLimitIsRaisedInTimeButNotForAMomentAtTheHorizon(t *testing.T) {
	for _, sheers := range []bool{false, true} {
		s := newStage(t)
		_, b := headOn(s, 53)
		if s.run(58); sheers {
			b.Vn = 1
		}
		if s.run(12); sheers {
			s.expect()
		} else {
			s.expect("collision [A B]")
		}
	}
}

func TestACourseThatSweepsAcrossANeighbourRaisesNoSecondAlert(t *testing.T) {
	for sweepsOn, want := range map[bool][]string{true: {"collision [A B]"}, false: {"collision [A B] ended", "collision [A B]"}} {
		s := newStage(t)
		_, b := headOn(s, 40)
		s.run(60)
		b.Vn = -1 // to meet after 40 s
		if s.run(8); sweepsOn {
			b.Vn = -2
		}
		s.run(7)
		s.expect(want...)
	}
}

func TestAnOldWarningDoesNotHideANewCollisionCourse(t *testing.T) {
	s := newStage(t)
	a, b := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 5, North: 0}), s.add("B", 235_000_002, plane.Vector{East: 0, North: 200}, plane.Vector{East: 5, North: -4})
	s.run(25)
	b.Vn = a.Vn // it escorts, 100 m abeam
	s.do(api.Acknowledge, api.Operation{Alert: s.expect("collision [A B]")[0].ID})
	s.run(120)
	b.Vn = -4
	s.run(12)
	s.expect("collision [A B] ended", "collision [A B]")
}

func TestOneSiteCannotInventAHarbourAroundACollision(t *testing.T) {
	for name, firstSource := range map[string]int{"that several see": 0, "that one other sees": 2} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			a, b := headOn(s, 0)
			a.Sources, b.Sources = a.Sources[firstSource:], b.Sources[firstSource:]
			for id, eastM := range map[string]float64{"C": 0, "D": 50} {
				boat := s.add(id, 0, plane.Vector{East: eastM, North: 200}, plane.Vector{})
				boat.Sources = boat.Sources[:1]
			}
			s.run(90)
			s.expect("collision [A B]")
		})
	}
}

func TestLargeShipsAreAlertedBeforeTheirHullsTouch(t *testing.T) {
	const touchS = 70
	for name, c := range map[string]struct {
		lengthM      uint32
		first, other plane.Vector
		touchingAt   plane.Vector // the other's centre, from the first's
	}{
		"overtaking":         {300, plane.Vector{East: 8.2, North: 0}, plane.Vector{East: 5.1, North: 0}, plane.Vector{East: 300, North: 10}},
		"small, overtaking":  {40, plane.Vector{East: 8.2, North: 0}, plane.Vector{East: 5.1, North: 0}, plane.Vector{East: 40, North: 0}},
		"slowly overtaking":  {300, plane.Vector{East: 6.2, North: 0}, plane.Vector{East: 5.1, North: 0}, plane.Vector{East: 300, North: 10}},
		"one lies at anchor": {300, plane.Vector{East: 4.1, North: 0}, plane.Vector{}, plane.Vector{East: 300, North: 10}},
		"head on":            {300, plane.Vector{East: 6.2, North: 0}, plane.Vector{East: -6.2, North: 0}, plane.Vector{East: 300, North: 10}},
		"into the side":      {300, plane.Vector{East: 6, North: 0}, plane.Vector{East: 0, North: 6}, plane.Vector{East: 175, North: 0}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.add("A", 235_000_001, c.first.Times(-touchS), c.first)
			s.add("B", 235_000_002, c.touchingAt.Minus(c.other.Times(touchS)), c.other)
			for _, ship := range s.tracks {
				ship.HeadingDeg, ship.Particulars = api.Some(90.0), &api.Particulars{LengthM: c.lengthM}
			}
			s.run(touchS - 48)
			s.expect()
			s.run(6)
			if why := s.expect("collision [A B]")[0].Reason; !strings.Contains(why, "collide in 4") {
				t.Errorf("the reason is %q", why)
			}
		})
	}
}

func TestACollisionAlertsWordsAndPlaceFollowIt(t *testing.T) {
	s := newStage(t)
	a, _ := headOn(s, 0)
	for _, step := range []struct {
		seconds int
		words   string
	}{{63, "collide in 36 s"}, {20, "collide in 16 s"}, {17, "hull to hull"}, {10, "108 m apart"}} {
		s.run(step.seconds)
		alert := s.memory.LatestAlerts()[0]
		if !strings.Contains(alert.Latest.Reason, step.words) || calls.LatestPlace(&alert).DistanceM(plane.PositionOf(&a.State)) > 25 {
			t.Errorf("it stands as %+v, want %q", alert.Latest, step.words)
		}
	}
	s.run(60)
	if last := s.expect("collision [A B] ended")[0].Latest; !strings.Contains(last.Reason, "no longer on course") {
		t.Errorf("it ended as %+v", last)
	}
}

func TestVesselsInCompanyThatYawAreNotColliding(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{East: 5, North: 0})
	consort := s.add("B", 0, plane.Vector{East: 0, North: 60}, plane.Vector{East: 5, North: 0})
	for _, vn := range []float64{0, 0, 0, 0, -2, 2, 0, -2, 2} {
		consort.Vn = vn
		s.run(5)
	}
	s.expect()
}

func TestAPieceOfAShipNeitherCollidesWithItNorIsLost(t *testing.T) {
	s := newStage(t)
	_, piece := headOn(s, 0)
	piece.MMSI, piece.PartOf = 0, "A"
	switchOff(piece)
	s.run(95)
	delete(s.tracks, "B")
	s.run(50)
	s.expect()
}

// jostle stages a fleet that sails north from the origin, with the errors of a radar's speeds, and runs it.
func jostle(s *stage, sources, seconds int) {
	random := rand.New(rand.NewPCG(1, 2))
	for range seconds {
		for k := range 40 {
			id := fmt.Sprint("boat", k)
			if s.tracks[id] == nil {
				boat := s.add(id, 0, plane.Vector{East: float64(k%8*70 - 250), North: float64(k / 8 * -70)}, plane.Vector{})
				boat.Sources = boat.Sources[:sources]
			}
			s.tracks[id].Ve, s.tracks[id].Vn = random.NormFloat64(), 4+random.NormFloat64()/2
		}
		s.run(1)
	}
}

func TestACrowdHasOneAlertAndEachVesselThatRunsIntoItAnother(t *testing.T) {
	for name, lengthM := range map[string]uint32{"a ship": 200, "a launch": 10} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.add("A", 235_000_001, plane.Vector{East: -900, North: 150}, plane.Vector{East: 8, North: 0}).Particulars = &api.Particulars{LengthM: lengthM}
			jostle(s, 2, 15)
			if why := s.expect("collision []")[0].Reason; !strings.Contains(why, "A crowd of 4") {
				t.Errorf("the reason is %q", why)
			}
			jostle(s, 2, 75)
			all := s.memory.Alerts(Now)
			if last := all[len(all)-1]; len(all) > 3 || last.Rank != api.Warning || last.Tracks[0] != "A" { // a caution may come first
				t.Errorf("the alerts are %+v", all)
			}
		})
	}
}

func TestOnlyADarkCraftThatIsSurelyThereRunsIntoACrowd(t *testing.T) {
	for existence, want := range map[float64]bool{0.99: true, 0.8: false} {
		s := newStage(t)
		s.add("A", 0, plane.Vector{East: -150, North: 150}, plane.Vector{East: 12, North: 0}).Existence = existence
		jostle(s, 2, 1)
		for i := range s.memory.Vessels { // as if it had long been among them
			s.memory.Vessels[i].BornMs -= 60_000
			s.twin.Vessels[i].BornMs -= 60_000
		}
		jostle(s, 2, 20)
		if all := s.memory.Alerts(Now); len(all) > 1 != want {
			t.Errorf("with an existence of %g, the alerts are %+v", existence, all)
		}
	}
}

func TestOneSiteCannotInventACrowdAroundACollision(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, plane.Vector{East: -120, North: 400}, plane.Vector{East: 2, North: 4})
	s.add("B", 235_000_002, plane.Vector{East: 120, North: 400}, plane.Vector{East: -2, North: 4})
	jostle(s, 1, 30)
	s.expect("collision []", "collision [A B]")
}

func TestBargesThatMeetOnARiverRaiseNothingUnlessTheyWillTouch(t *testing.T) {
	for apartM, want := range map[float64][]string{35: nil, 5: {"collision [A B]"}} {
		s := newStage(t)
		a, b := headOn(s, apartM)
		a.Sources, b.Sources, a.Ve, b.Ve = a.Sources[2:], b.Sources[2:], 4, -4
		s.run(120)
		s.expect(want...)
	}
}

package alerts

import (
	"testing"

	"coastpic/api"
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
	a, b := s.add("A", 235_000_001, vector{}, vector{5, 0}), s.add("B", 235_000_002, vector{0, 200}, vector{5, -4})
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
				boat := s.add(id, 0, vector{eastM, 200}, vector{})
				boat.Sources = boat.Sources[:1]
			}
			s.run(90)
			s.expect("collision [A B]")
		})
	}
}

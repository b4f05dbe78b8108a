package alerts

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// reckon runs some seconds in which no vessel is measured, and lets edit change each step.
func (s *stage) reckon(seconds int, edit func(*Second)) {
	seenMs := s.nowMs
	for range seconds {
		second := s.next()
		for i := range second.Tracks {
			second.Tracks[i].SeenMs = seenMs
		}
		edit(&second)
		s.memory, _ = s.memory.Advance(second)
	}
	s.twin = s.memory
}

func unedited(*Second) {}

// addHeard puts a ship on the stage that only the receiver holds.
func (s *stage) addHeard(id string, mmsi uint32, at, velocity plane.Vector) *api.Track {
	t := s.add(id, mmsi, at, velocity)
	t.Sources, t.Flags = t.Sources[2:], api.Unconfirmed
	return t
}

func moveTo(t *api.Track, at, velocity plane.Vector) {
	p := origin.Moved(at)
	t.Lat, t.Lon, t.Ve, t.Vn = p.Lat, p.Lon, velocity.East, velocity.North
}

// gate is a zone with a line that runs east through the origin, for some way to each side.
func gate(halfM float64) api.Zone {
	return harbour(func(z *api.Zone) {
		for _, eastM := range []float64{-halfM, halfM} {
			p := origin.Moved(plane.Vector{East: eastM})
			z.Line = append(z.Line, [2]float64{p.Lon, p.Lat})
		}
	})
}

// T-1000: the fix that showed a turn was taken for a jump.
func TestALineIsJudgedFromFixToFix(t *testing.T) {
	east, north, south := plane.Vector{East: 6}, plane.Vector{North: 6}, plane.Vector{North: -6}
	for name, c := range map[string]struct {
		halfM          float64
		before         plane.Vector
		gapS           int
		next, after    plane.Vector
		wantedCrossing int
	}{
		"it turns across":                    {1500, east, 29, plane.Vector{East: 60, North: 60}, north, 1},
		"it turns across, and a fix is lost": {1500, east, 59, plane.Vector{East: 60, North: 240}, north, 1},
		"it turns across and stops":          {1500, east, 29, plane.Vector{East: 60, North: 40}, plane.Vector{}, 1},
		"it turns through a narrow gate":     {60, east, 29, plane.Vector{East: 40, North: 70}, north, 1},
		"it is far beyond by the next fix":   {1500, east, 179, plane.Vector{East: 60, North: 3200}, north, 1},
		"it crosses as predicted":            {1500, north, 59, plane.Vector{North: 290}, north, 1},
		"it turns back unseen":               {1500, north, 59, plane.Vector{North: -200}, south, 1},
		"it holds its course":                {1500, east, 29, plane.Vector{East: 180, North: -70}, east, 0},
		"its position jumps":                 {1500, east, 29, plane.Vector{North: 900}, east, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, gate(c.halfM))
			craft := s.addHeard("A", 235000001, plane.Vector{North: -72}.Minus(c.before.Times(20)), c.before)
			s.run(20)
			s.reckon(c.gapS, unedited)
			moveTo(craft, c.next, c.after)
			if s.run(5); countOf(s, api.AlertZone) != c.wantedCrossing {
				t.Errorf("the alerts are %+v", s.memory.Alerts(Now))
			}
		})
	}
}

// T-1001: only a vessel that itself made 3 knots looked out.
func TestSlowShipsThatWillTouchRaiseACollision(t *testing.T) {
	for _, speeds := range [][2]float64{{1.3, 1.3}, {1.3, 0}, {0.4, 0.4}} {
		s := newStage(t)
		for k, way := range []float64{1, -1} {
			ship := s.add(string(rune('A'+k)), 235000001+uint32(k), plane.Vector{East: -way * (100 + 100*speeds[k])}, plane.Vector{East: way * speeds[k]})
			ship.Particulars, ship.HeadingDeg = &api.Particulars{LengthM: 200, BeamM: 30}, api.Some(90+180*float64(k))
		}
		s.run(70)
		s.expect("collision [A B]")
	}
}

func TestMooredBoatsWhoseTracksWanderDoNotCollide(t *testing.T) {
	s := newStage(t)
	a, b := s.add("A", 0, plane.Vector{}, plane.Vector{}), s.add("B", 0, plane.Vector{East: 80}, plane.Vector{})
	s.run(60)
	a.Ve, b.Ve = 1, -1
	s.run(6)
	s.expect()
}

// T-1002: a coasting track was taken for no vessel, whatever it had broadcast.
func TestAShipWhoseBroadcastWasLostCanStillBeRunDown(t *testing.T) {
	s := newStage(t)
	tanker := s.addHeard("A", 235000001, plane.Vector{}, plane.Vector{})
	s.addHeard("B", 235000002, plane.Vector{East: -800}, plane.Vector{East: 8})
	s.run(20)
	tanker.Flags |= api.Coasting
	s.run(50)
	s.expect("collision [A B]")
}

// T-1005, C-1007: the allowance for a turn was taken off the speed.
func TestAFastCraftBreachesASpeedLimitThoughItMayTurn(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.MostKnots = 10 }))
	for _, craft := range []*api.Track{
		s.addHeard("A", 235000001, plane.Vector{East: -1900}, plane.Vector{East: 18}),
		s.add("B", 0, plane.Vector{East: -1900, North: 1000}, plane.Vector{East: 9}),
		s.add("C", 0, plane.Vector{East: -1900, North: -1000}, plane.Vector{East: 6}), // it may be keeping to the limit
	} {
		craft.Cov[7], craft.Cov[9] = 64, 64
	}
	s.run(40)
	s.expect("zone [A]", "zone [B]")
}

// T-2421: a fix that stood for 30 s proved itself.
func TestOneBroadcastOfAWrongSpeedBreachesNoLimit(t *testing.T) {
	for broadcasts, want := range []int{0, 0, 1} {
		s := newStage(t, harbour(func(z *api.Zone) { z.MostKnots = 10 }))
		ship := s.addHeard("A", 235000001, plane.Vector{East: -1900}, plane.Vector{East: 3})
		for k := range 6 {
			if ship.Ve = 3; 2 <= k && k < 2+broadcasts {
				ship.Ve = 9
			}
			ship.Cov[7], ship.Cov[9] = 0.04, 0.04
			s.run(1)
			ship.Cov[7], ship.Cov[9] = 16, 16 // it may have turned since
			s.reckon(29, unedited)
		}
		if got := countOf(s, api.AlertZone); got != want {
			t.Errorf("%d broadcasts over the limit raise %d alerts", broadcasts, got)
		}
	}
}

// C-1005: it "made 5 knots, over the limit of 6", for good.
func TestASpeedAlertEndsOnceItsVesselHasSlowed(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.MostKnots = 6 }))
	ship := s.add("A", 235000001, plane.Vector{East: -1900}, plane.Vector{East: 6})
	ship.Cov[7], ship.Cov[9] = 0.25, 0.25
	s.run(30)
	ship.Ve = 2.6
	s.run(120)
	if said := s.expect("zone [A] ended")[0].AtLatest().Reason; !strings.Contains(said, "now makes 5 knots, but has been over") {
		t.Error(said)
	}
}

// C-1006: it had "stayed for over the 120 minutes" after 13.
func TestAStayIsJudgedByItsZonesPresentLimit(t *testing.T) {
	s := newStage(t, harbour(func(z *api.Zone) { z.LongestStayS = 60 }))
	s.add("A", 235000001, plane.Vector{}, plane.Vector{})
	s.run(70)
	s.zones = []api.Zone{harbour(func(z *api.Zone) { z.LongestStayS = 120 })}
	s.run(20)
	s.expect("zone [A] ended")
	s.run(35)
	s.expect("zone [A] ended", "zone [A]")
}

// T-1004: one of the two had to have made 3 knots.
func TestASlowApproachIsARendezvous(t *testing.T) {
	for _, speedMps := range []float64{1.3, 0.5} {
		s := newStage(t)
		s.add("A", 235000001, plane.Vector{North: 25}, plane.Vector{})
		runner := s.add("B", 235000002, plane.Vector{East: -450}, plane.Vector{East: speedMps})
		s.run(int(450 / speedMps))
		runner.Ve = 0
		s.run(130)
		s.expect("rendezvous [A B]")
	}
}

// P-2000: the title of a coasting track passed to the neighbour, and the alert ended with it.
func TestALossOutlastsTheTitleOfItsTrack(t *testing.T) {
	for _, flags := range []api.Flags{api.Coasting, 0} {
		s := newStage(t)
		ship := s.add("A", 235000001, plane.Vector{}, plane.Vector{East: 5})
		s.run(100)
		ship.Flags = flags
		s.reckon(45, unedited)
		seenMs := startMs + int64(100_000)
		s.reckon(20, func(second *Second) {
			second.Tracks[0].SeenMs = seenMs
			second.Owns, second.Claimed = func(*api.Track) bool { return false }, func(string) bool { return true }
		})
		delete(s.tracks, "A")
		s.run(60)
		s.expect("lost [A]")
	}
}

// P-2003: it waited to be missed by a receiver that had never heard it.
func TestACraftThatCameDarkOverABorderIsLostByItsEchoes(t *testing.T) {
	s := newStage(t)
	craft := s.add("A", 0, plane.Vector{East: -2000}, plane.Vector{East: 9})
	craft.MMSI = 235000001
	s.run(10)
	s.reckon(1, func(second *Second) { second.SwitchedOff = []string{"A"} })
	s.run(85)
	delete(s.tracks, "A")
	if s.run(60); countOf(s, api.AlertLost) != 1 {
		t.Errorf("the alerts are %+v", s.memory.Alerts(Now))
	}
}

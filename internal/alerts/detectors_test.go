package alerts

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
)

func TestDistressIsRaisedAtOnceButNotForATest(t *testing.T) {
	s := newStage(t)
	s.add("SART", 970_010_001, plane.Vector{}, plane.Vector{}).Status = api.Some[uint8](plane.StatusBeaconActive)
	s.add("TEST", 972_010_001, plane.Vector{East: 3000, North: 0}, plane.Vector{}).Status = api.Some[uint8](plane.StatusBeaconTest)
	s.add("SHIP", 235_000_001, plane.Vector{East: -3000, North: 0}, plane.Vector{}).Status = api.Some[uint8](plane.StatusAground)
	s.run(1)
	s.expect("distress [SART]", "distress [SHIP]")
	s.tracks["SHIP"].Status = api.Some[uint8](0)
	s.run(90)
	s.expect("distress [SART]", "distress [SHIP] ended")
}

// headOn stages two vessels that will pass some way apart after 100 s.
func headOn(s *stage, apartM float64) (a, b *api.Track) {
	return s.add("A", 235_000_001, plane.Vector{East: -600, North: 0}, plane.Vector{East: 6, North: 0}), s.add("B", 235_000_002, plane.Vector{East: 600, North: apartM}, plane.Vector{East: -6, North: 0})
}

func TestACollisionIsRaisedOnceAndEndsAfterThePass(t *testing.T) {
	s := newStage(t)
	headOn(s, 20)
	s.run(70)
	s.expect("collision [A B]")
	s.rename("A", "C")
	s.run(70)
	s.expect("collision [A B] ended")
}

func TestWhatMakesAPassTooClose(t *testing.T) {
	wide, muted := square("lane", 4000), square("port", 4000)
	wide.Entry, wide.CollisionM, muted.Entry, muted.Mute = api.EntryNone, 200, api.EntryNone, []api.AlertKind{api.AlertCollision}
	asIs := func(_, _ *api.Track) {}
	for name, c := range map[string]struct {
		apartM float64
		zones  []api.Zone
		alter  func(a, b *api.Track)
		raised bool
	}{
		"clear":             {150, nil, asIs, false},
		"by a zone's limit": {150, []api.Zone{wide}, asIs, true},
		"muted":             {20, []api.Zone{muted}, asIs, false},
		"a tug":             {20, nil, func(a, b *api.Track) { overtake(a, b); a.Particulars = &api.Particulars{ShipType: 52} }, false},
		"overtaking":        {20, nil, overtake, true},
		"however vague":     {20, nil, func(a, _ *api.Track) { a.Cov[4] = 1e6 }, true},
		"vague, and wide":   {100, nil, func(a, _ *api.Track) { a.Cov[4] = 1e6 }, false},
		"heard, and doubted": {20, nil, func(a, b *api.Track) {
			a.MMSI, a.Flags, b.MMSI, b.Flags, a.Cov[4] = 235_000_001, 0, 235_000_002, 0, 400*400
		}, true},
		"keeping company":      {20, nil, func(a, b *api.Track) { b.Lon, b.Ve = a.Lon+0.0003, 5.5 }, false},
		"fine, and both heard": {65, nil, func(a, b *api.Track) { a.MMSI, a.Flags, b.MMSI, b.Flags = 235_000_001, 0, 235_000_002, 0 }, false},
		"fine, and one dark":   {65, nil, func(a, _ *api.Track) { a.MMSI, a.Flags = 0, api.Dark }, true},
		"a long hull across":   {150, nil, func(_, b *api.Track) { lieAcross(b) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, c.zones...)
			c.alter(headOn(s, c.apartM))
			s.run(80)
			if raised := len(s.memory.Raised) > 0; raised != c.raised {
				t.Errorf("raised is %v", raised)
			}
		})
	}
}

// The first are an honest radar's tracks beside a loop that lags far.
func TestAPassThatIsPredictedTooCloseAlertsHoweverWideItsTracksAre(t *testing.T) {
	for _, c := range []struct {
		sigmaM, sigmaMps, missM float64
		raised                  bool
	}{{400, 9, 20, true}, {520, 0.2, 20, true}, {5, 20, 20, true}, {3000, 20, 20, true}, {3000, 20, 120, false}} {
		s := newStage(t)
		a, b := headOn(s, c.missM)
		a.Cov = [10]float64{0: c.sigmaM * c.sigmaM, 4: c.sigmaM * c.sigmaM, 7: c.sigmaMps * c.sigmaMps, 9: c.sigmaMps * c.sigmaMps}
		b.Cov = a.Cov
		s.run(65)
		if raised := len(s.memory.Raised) > 0; raised != c.raised {
			t.Errorf("%+v: 35 s before the pass, raised is %v", c, raised)
		}
	}
}

func overtake(a, b *api.Track) { b.Lon, b.Ve = a.Lon+0.004, 3 }

func lieAcross(t *api.Track) {
	t.Lon, t.Ve, t.HeadingDeg, t.Particulars = origin.Lon, 0, api.Some(180.0), &api.Particulars{LengthM: 300}
}

func TestAShipThatWasAlreadyAdriftIsNoNews(t *testing.T) {
	s := newStage(t)
	s.add("OLD", 235_000_001, plane.Vector{}, plane.Vector{}).Status = api.Some[uint8](plane.StatusNotUnderCommand)
	s.add("NEW", 235_000_002, plane.Vector{East: 3000, North: 0}, plane.Vector{}).Status = api.Some[uint8](0)
	s.run(5)
	s.tracks["NEW"].Status = api.Some[uint8](plane.StatusNotUnderCommand)
	s.run(1)
	s.expect("distress [NEW]")
}

func TestAPassAmongBerthedVesselsIsRoutine(t *testing.T) {
	s := newStage(t)
	headOn(s, 20)
	s.add("C", 0, plane.Vector{East: 0, North: 200}, plane.Vector{})
	s.add("D", 0, plane.Vector{East: 50, North: 200}, plane.Vector{})
	s.run(100)
	s.expect()
}

func TestAVesselOnAZonesEdgeRaisesOneAlert(t *testing.T) {
	s := newStage(t, square("range", 1000))
	boat := s.add("A", 0, plane.Vector{East: -599, North: 0}, plane.Vector{East: 5, North: 0})
	s.run(19)
	s.expect()
	s.run(1)
	if zone := s.expect("zone [A]")[0].Zone; zone != "range" {
		t.Errorf("the zone is %q", zone)
	}
	for _, ve := range []float64{-0.3, 0.3, -0.3, 0.3} {
		boat.Ve = ve
		s.run(30)
	}
	s.expect("zone [A]")
	boat.Ve = -5
	s.run(30)
	s.expect("zone [A] ended")
}

func TestAZoneCanAdmitSomeVessels(t *testing.T) {
	exempting, forDark := square("a", 1000), square("b", 1000)
	exempting.ExemptMMSI, forDark.Entry = []uint32{235_000_001}, api.EntryDark
	s := newStage(t, exempting, forDark)
	s.add("GUARD", 235_000_001, plane.Vector{}, plane.Vector{})
	s.run(10)
	s.expect()
	switchOff(s.tracks["GUARD"])
	s.run(1)
	s.expect("zone [GUARD]", "zone [GUARD]")
}

func TestASwitchOffIsRaisedUnlessTheReceiverFailed(t *testing.T) {
	for _, receiverFails := range []bool{false, true} {
		s := newStage(t)
		ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
		s.run(30)
		switchOff(ship)
		s.silent["ais"] = receiverFails
		s.run(60)
		if receiverFails {
			s.expect("blind []")
		} else {
			s.expect("ais_off [A]")
		}
	}
}

func TestASwitchOffIsRaisedThoughARelayKeepsTheMMSI(t *testing.T) {
	for _, switchesOff := range []bool{true, false} {
		s := newStage(t)
		s.sites = append(s.sites, s.sites[2])
		s.sites[3].ID = "relay"
		ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
		for i, id := range []string{"B", "C", "D", "E"} {
			s.add(id, 0, plane.Vector{East: float64(1000 * i), North: 2000}, plane.Vector{})
		}
		passOnAll := func(site string) {
			for _, track := range s.tracks {
				track.Sources = append(track.Sources, api.Source{Site: site})
			}
		}
		passOnAll("relay")
		s.run(30)
		if switchesOff {
			ship.Sources = slices.Delete(ship.Sources, 2, 3)
		} else { // the receiver still hears it, and only begins to pass tracks on
			passOnAll("ais")
		}
		if s.run(110); switchesOff {
			s.expect("ais_off [A]")
		} else {
			s.expect()
		}
	}
}

func TestAQuarantinedSiteIsNotCalledSilent(t *testing.T) {
	s := newStage(t)
	s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
	s.run(10)
	s.sites[2].Excluded, s.silent["ais"] = true, true
	s.run(40)
	if why := s.expect("blind []")[0].Reason; !strings.Contains(why, "administrator") {
		t.Errorf("the reason is %q", why)
	}
}

func TestWhatMakesASpoof(t *testing.T) {
	dispute := func(_ *stage, ship *api.Track) { ship.Flags = unseen }
	overrule := func(s *stage, ship *api.Track) { s.overrule(ship, 200) }
	leap := func(_ *stage, ship *api.Track) { ship.Lat += 0.02 }
	unsight := func(ship *api.Track) { ship.Sources = ship.Sources[2:] }
	leapAndWiden := func(s *stage, ship *api.Track) { // as the tracker shows a leap: its ellipse reaches both places
		leap(s, ship)
		unsight(ship)
		ship.Flags, ship.Cov[4] = api.Disputed, 2200*2200/2
	}
	twin := func(flags api.Flags) func(*stage, *api.Track) {
		return func(s *stage, ship *api.Track) {
			ship.Flags = api.MMSIConflict
			s.add("B", ship.MMSI, plane.Vector{East: 0, North: 150}, plane.Vector{East: 4, North: 0}).Flags = flags
		}
	}
	for name, c := range map[string]struct {
		honestS, thenS int
		turn           func(*stage, *api.Track)
		want           []string
	}{
		"never seen where it says":      {1, 70, dispute, []string{"spoof [A]"}},
		"where few radars reach":        {1, 170, func(s *stage, ship *api.Track) { dispute(s, ship); s.silent["radar-1"] = true }, nil},
		"seen there, and then hidden":   {30, 70, dispute, nil},
		"hidden for too long":           {30, 160, dispute, []string{"spoof [A]"}},
		"overruled by radars":           {30, 50, overrule, []string{"spoof [A]"}},
		"overruled for a moment":        {30, 30, overrule, nil},
		"a tug that lies far off":       {30, 50, func(s *stage, tug *api.Track) { overrule(s, tug); tug.Particulars = &api.Particulars{ShipType: 52} }, []string{"spoof [A]"}},
		"a little off for minutes":      {30, 410, func(s *stage, ship *api.Track) { s.overrule(ship, 100) }, []string{"spoof [A]"}},
		"disputed, but seen there":      {1, 400, func(_ *stage, ship *api.Track) { ship.Flags = api.Disputed }, nil},
		"a tug in a ship's echo":        {30, 170, func(s *stage, tug *api.Track) { s.overrule(tug, 100); tug.Particulars = &api.Particulars{ShipType: 52} }, nil},
		"a jump that no radar follows":  {30, 50, func(s *stage, ship *api.Track) { leap(s, ship); unsight(ship) }, []string{"spoof [A]"}},
		"a jump, and a wide ellipse":    {30, 25, leapAndWiden, []string{"spoof [A]"}},
		"a jump that the radars follow": {30, 50, leap, nil},
		"one MMSI in two places":        {30, 50, twin(api.MMSIConflict), []string{"spoof [A B]"}},
		"its own track, left to coast":  {30, 50, twin(api.MMSIConflict | api.Coasting), nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.sites = append(s.sites, s.sites[0], s.sites[1]) // so that enough radars are in range
			ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
			s.run(c.honestS)
			c.turn(s, ship)
			s.run(c.thenS)
			s.expect(c.want...)
		})
	}
}

func TestAMooredLiarIsFoundThoughItSendsOnlyEveryThreeMinutes(t *testing.T) {
	s := newStage(t)
	boat := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
	boat.Flags, s.displacedM = unseen, map[uint32]float64{boat.MMSI: 800}
	for range 60 {
		second := s.next()
		second.Tracks[0].SeenMs = startMs
		s.memory, _ = s.memory.Advance(second)
	}
	s.expect("spoof [A]")
}

func TestAMomentOfStrongEvidenceDoesNotCompleteAWeakProof(t *testing.T) {
	s := newStage(t)
	s.sites = append(s.sites, s.sites[0], s.sites[1]) // so that enough radars are in range
	ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	s.run(30)
	ship.Flags = unseen
	s.run(75) // half of what a hidden ship takes
	s.overrule(ship, 200)
	s.run(18) // and under half of what an overruled one does
	s.expect()
	s.run(8)
	s.expect("spoof [A]")
}

func TestABreakInWeakEvidenceDoesNotCountAsStrong(t *testing.T) {
	s := newStage(t)
	ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	ship.Flags = unseen
	s.run(10)
	ship.Flags = 0
	s.run(60) // which so weak a suspicion outlives
	s.overrule(ship, 200)
	s.run(30)
	s.expect()
	s.run(10)
	s.expect("spoof [A]")
}

func TestARendezvousOutlastsItsTracksErrors(t *testing.T) {
	for name, lie := range map[string]func(*stage, *api.Track){
		"a track wanders off by its sigma": func(s *stage, boat *api.Track) {
			for range 3 {
				s.run(40)
				boat.Lat += 15 / 111_250.
				s.run(40)
				boat.Lat -= 15 / 111_250.
			}
		},
		"the two are one track for minutes": func(s *stage, boat *api.Track) {
			delete(s.tracks, boat.ID)
			s.run(240)
			s.tracks[boat.ID] = boat
			s.run(130)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			ship, boat := s.add("A", 235_000_001, plane.Vector{East: -60, North: 0}, plane.Vector{East: 3, North: 0}), s.add("B", 0, plane.Vector{East: -60, North: 55}, plane.Vector{East: 3, North: 0})
			boat.Cov[0], boat.Cov[4] = 15*15, 15*15
			s.run(20)
			ship.Ve, boat.Ve = 0, 0
			lie(s, boat)
			if all := s.memory.Alerts(Now); !slices.ContainsFunc(all, func(a api.Alert) bool { return a.Kind == api.AlertRendezvous }) {
				t.Errorf("the alerts are %+v, want a rendezvous", all)
			}
		})
	}
}

func TestARendezvousIsAMeetingAwayFromOthers(t *testing.T) {
	for _, inAnchorage := range []bool{false, true} {
		s := newStage(t)
		a, b := s.add("A", 235_000_001, plane.Vector{East: -60, North: 0}, plane.Vector{East: 3, North: 0}), s.add("B", 0, plane.Vector{East: -60, North: 40}, plane.Vector{East: 3, North: 0})
		if inAnchorage {
			s.add("C", 0, plane.Vector{East: 300, North: 0}, plane.Vector{})
		}
		s.run(20)
		a.Ve, b.Ve = 0, 0
		s.run(200)
		if inAnchorage {
			s.expect()
		} else {
			s.expect("rendezvous [A B]")
		}
	}
}

func TestAReasonTellsTwoVesselsOfOneNameApart(t *testing.T) {
	s := newStage(t)
	a, b := s.add("A", 235_000_001, plane.Vector{East: -60, North: 0}, plane.Vector{East: 3, North: 0}), s.add("B", 235_000_002, plane.Vector{East: -60, North: 40}, plane.Vector{East: 3, North: 0})
	a.Particulars, b.Particulars = &api.Particulars{Name: "Tern"}, &api.Particulars{Name: "Tern"}
	s.run(20)
	a.Ve, b.Ve = 0, 0
	s.run(200)
	if got := s.expect("rendezvous [A B]")[0].Reason; !strings.HasPrefix(got, "Tern (track A) and track B of the same name have met") {
		t.Errorf("the reason is %q", got)
	}
}

func TestAnAnchorDragsOnlyBeyondItsSwingAndBelowSteerageWay(t *testing.T) {
	s := newStage(t)
	dragging, leaving := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{}), s.add("B", 235_000_002, plane.Vector{East: 0, North: 2000}, plane.Vector{})
	dragging.Status, leaving.Status = api.Some[uint8](plane.StatusAtAnchor), api.Some[uint8](plane.StatusAtAnchor)
	s.run(60)
	dragging.Ve, leaving.Ve = 1, 4
	s.run(150)
	s.expect()
	s.run(60)
	s.expect("anchor [A]")
}

func TestAWideEllipseDoesNotHideADraggingAnchor(t *testing.T) {
	s := newStage(t)
	ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
	ship.Status, ship.Cov[0], ship.Cov[4] = api.Some[uint8](plane.StatusAtAnchor), 100*100, 100*100
	s.run(60)
	ship.Ve = 1
	s.run(280)
	s.expect("anchor [A]")
}

func TestAVesselIsLostOnlyInsideWorkingCover(t *testing.T) {
	s := newStage(t)
	s.add("SUNK", 235_000_001, plane.Vector{}, plane.Vector{East: 4, North: 0})
	s.add("LEFT", 235_000_002, plane.Vector{East: 0, North: -15_000}, plane.Vector{East: 0, North: -4})
	s.add("DARK", 0, plane.Vector{East: -3000, North: 0}, plane.Vector{East: 4, North: 0})
	s.add("TWIN", 0, plane.Vector{East: 3000, North: 0}, plane.Vector{East: 4, North: 0})
	s.add("REAL", 0, plane.Vector{East: 3010, North: 0}, plane.Vector{East: 4, North: 0})
	s.run(90)
	for _, id := range []string{"SUNK", "LEFT", "TWIN", "DARK"} {
		delete(s.tracks, id)
	}
	s.run(70)
	s.expect("lost [SUNK]", "lost [DARK]")
	s.add("BACK", 235_000_001, plane.Vector{East: 400, North: 0}, plane.Vector{East: 4, North: 0})
	s.run(10)
	s.expect("lost [SUNK] ended", "lost [DARK]")
}

func TestATrackThatIsOnlyWideDoesNotStandInForALostVessel(t *testing.T) {
	s := newStage(t)
	s.add("DARK", 0, plane.Vector{}, plane.Vector{East: 4, North: 0})
	wide := s.add("WIDE", 0, plane.Vector{East: 0, North: 200}, plane.Vector{East: 4, North: 0})
	wide.Cov[0], wide.Cov[4] = 100*100, 100*100
	s.run(90)
	delete(s.tracks, "DARK")
	s.run(70)
	s.expect("lost [DARK]")
}

func TestWaterIsBlindOnlyIfNoOtherSiteCoversIt(t *testing.T) {
	s := newStage(t)
	s.add("A", 0, plane.Vector{}, plane.Vector{})
	s.run(10)
	s.silent["radar-1"] = true
	s.run(60)
	s.expect()
	clear(s.tracks)
	s.silent["radar-2"], s.silent["ais"] = true, true
	s.run(90)
	if all := s.expect("blind []"); len(all[0].Sites) != 3 {
		t.Errorf("the silent sites are %q", all[0].Sites)
	}
	clear(s.silent)
	s.run(10)
	s.expect("blind [] ended")
}

func TestOnlyWhatKeepsItsPlaceIsABuoy(t *testing.T) {
	s := newStage(t, square("range", 1000))
	s.add("BUOY", 992_350_001, plane.Vector{}, plane.Vector{})
	s.add("SLOW", 992_350_002, plane.Vector{East: -600, North: 200}, plane.Vector{East: 0.5, North: 0})
	s.run(220)
	s.expect("zone [SLOW]")
}

func TestAWideEllipseDoesNotMakeABuoyOfAVessel(t *testing.T) {
	s := newStage(t, square("range", 200))
	s.add("A", 992_350_001, plane.Vector{East: -400, North: 0}, plane.Vector{East: 5, North: 0}).Cov = [10]float64{0: 400 * 400, 4: 400 * 400, 7: 9, 9: 9}
	s.run(90)
	s.expect("zone [A]")
}

func TestASecondGroundingIsAnEmergencyThoughTheShipHasDriftedSinceTheFirst(t *testing.T) {
	for adriftS, want := range map[int][]string{20: {"distress [A]"}, 90: {"distress [A] ended", "distress [A]"}} {
		s := newStage(t)
		ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{})
		for _, status := range []uint8{plane.StatusAground, plane.StatusNotUnderCommand, plane.StatusAground} {
			ship.Status = api.Some(status)
			s.run(adriftS)
		}
		s.expect(want...)
	}
}

func TestABroadcastThatACompanionMayHideIsGivenLonger(t *testing.T) {
	for name, c := range map[string]struct {
		at, velocity plane.Vector
		flags        api.Flags
		soon         bool
	}{
		"alongside": {plane.Vector{East: 0, North: 70}, plane.Vector{East: 5, North: 0}, 0, false},
		"as unseen": {plane.Vector{East: 0, North: 70}, plane.Vector{East: 5, North: 0}, api.Unconfirmed, true},
		"well off":  {plane.Vector{East: 0, North: 200}, plane.Vector{East: 5, North: 0}, 0, true},
		"passing":   {plane.Vector{East: -70, North: 70}, plane.Vector{East: 7, North: 0}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			for _, site := range s.sites[:2] { // so that enough radars are in range
				site.ID += "-twin"
				s.sites = append(s.sites, site)
			}
			s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 5, North: 0}).Flags = unseen
			s.add("B", 235_000_002, c.at, c.velocity).Flags = c.flags
			if s.run(160); !c.soon {
				s.expect()
				s.run(750)
			}
			s.expect("spoof [A]")
		})
	}
}

func TestOnlyTheHullOfAVesselThatIsSeenHidesABroadcast(t *testing.T) {
	for name, c := range map[string]struct {
		at   plane.Vector
		make func(*api.Track)
		soon bool
	}{
		"astern of a long ship":    {plane.Vector{East: 250, North: 0}, func(b *api.Track) { b.Particulars = &api.Particulars{LengthM: 400} }, false},
		"far abeam of a long ship": {plane.Vector{East: 0, North: 250}, func(b *api.Track) { b.Particulars = &api.Particulars{LengthM: 400} }, true},
		"beside a lost track":      {plane.Vector{East: 0, North: 70}, func(b *api.Track) { b.Flags |= api.Coasting }, true},
		"beside a doubtful track":  {plane.Vector{East: 0, North: 70}, func(b *api.Track) { b.Existence = 0.3 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			for _, site := range s.sites[:2] { // so that enough radars are in range
				site.ID += "-twin"
				s.sites = append(s.sites, site)
			}
			s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 5, North: 0}).Flags = unseen
			c.make(s.add("B", 235_000_002, c.at, plane.Vector{East: 5, North: 0}))
			if s.run(70); c.soon {
				s.expect("spoof [A]")
			} else {
				s.expect()
			}
		})
	}
}

// For one second a beacon's MMSI lay on a track 3 km from it. An alert stays where it was raised.
func TestABeaconWhoseTrackLeapsGetsAnAlertWhereItIs(t *testing.T) {
	s := newStage(t)
	beacon := s.add("A", 970_000_102, plane.Vector{East: 3000, North: 0}, plane.Vector{})
	s.run(1)
	beacon.Lat, beacon.Lon = origin.Lat, origin.Lon
	s.run(5)
	if all := s.expect("distress [A]", "distress [A]"); (plane.Point{Lat: all[1].Lat, Lon: all[1].Lon}).DistanceM(origin) > 10 {
		t.Errorf("the alerts are %+v", all)
	}
}

func TestAgroundIsOnlyACautionIfItWasAlwaysSaidUnderWay(t *testing.T) {
	s := newStage(t)
	ship := s.add("A", 235_000_001, plane.Vector{}, plane.Vector{East: 4.6, North: 0})
	for _, step := range []struct {
		status uint8
		ve     float64
		want   api.Rank
	}{{plane.StatusAground, 4.6, api.Caution}, {plane.StatusAground, 0, api.Caution}, {0, 4.6, api.Caution}, {plane.StatusAground, 4.6, api.Emergency}} {
		ship.Status, ship.Ve = api.Some(step.status), step.ve
		if s.run(3); s.memory.Raised[len(s.memory.Raised)-1].Rank != step.want {
			t.Fatalf("after %+v the alerts are %+v", step, s.memory.Alerts(Now))
		}
	}
}

func TestADamagedMessageOrALateCopyIsNoSpoof(t *testing.T) {
	for name, c := range map[string]struct {
		off  plane.Vector
		once bool
		want []string
	}{
		"one message, far off":      {plane.Vector{East: 0, North: 9000}, true, nil},
		"copies, three minutes old": {plane.Vector{East: -1080, North: 0}, false, nil},
		"a second sender":           {plane.Vector{East: 0, North: 9000}, false, []string{"spoof [B A]"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			ship := s.add("A", 235_000_001, plane.Vector{East: -180, North: 0}, plane.Vector{East: 6, North: 0})
			ship.Sources = ship.Sources[2:]
			s.run(30)
			other := s.add("B", ship.MMSI, c.off, plane.Vector{East: 6, North: 0})
			ship.Flags, other.Flags, other.Sources = api.MMSIConflict, api.MMSIConflict, other.Sources[2:]
			for heardMs := s.nowMs + 1000; s.nowMs < heardMs+60_000; {
				second := s.next()
				if c.once {
					second.Tracks[1].SeenMs = heardMs
				}
				s.memory, _ = s.memory.Advance(second)
			}
			s.expect(c.want...)
		})
	}
}

func TestAFullTableOfConditionsSaysSo(t *testing.T) {
	second := newStage(t).next()
	for k := range conditions.MostConditions + 1 {
		second.Calls = append(second.Calls, Call{Caller: calls.Caller{MMSI: uint32(972_000_000 + k), Site: "ais", Lat: 50}, Kind: api.BeaconCall})
	}
	_, raised := new(Memory).Advance(second)
	if last := raised[len(raised)-1]; len(raised) != conditions.MostConditions+2 || last.Lat != 50 || !strings.Contains(last.Reason, "distress alerts may be missing") {
		t.Errorf("the last of %d alerts is %+v", len(raised), last)
	}
}

package tracking_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// outOfOrder has the radars report a ship at once, and the receiver deliver three scans in four 6 s late.
// The receiver always hears another ship, and this one in the seconds that heard allows.
func outOfOrder(s *sea, v ship, heard func(second int64) bool) func() {
	scan := func(second int64) {
		ships := []ship{{label: "other", n: 3000, mmsi: mmsi1 + 1}}
		if heard(second) {
			ships = append(ships, v.sending(mmsi1))
		}
		s.reportAt(second, "ais", ships...)
	}
	return func() {
		s.report(radars, v)
		if s.nowS%4 == 0 {
			scan(s.nowS)
		}
		if late := s.nowS - 6; late > 0 && late%4 != 0 {
			scan(late)
		}
	}
}

func TestASwitchOffShowsSoonThoughTheScansComeOutOfOrder(t *testing.T) {
	s, v := newSea(t), ship{ve: 3}
	scans := outOfOrder(s, v, func(second int64) bool { return second <= 40 })
	s.run(40, scans)
	s.wantFlags(v, 0)
	s.run(8, scans)
	s.wantFlags(v, api.Dark)
}

func TestOneSkippedReportAmongLateScansIsNoSwitchOff(t *testing.T) {
	s, v := newSea(t), ship{ve: 3}
	scans := outOfOrder(s, v, func(second int64) bool { return second != 40 })
	s.run(30, scans)
	for range 20 {
		s.run(1, scans)
		s.wantFlags(v, 0)
	}
}

// hungAt returns the ships as a tracker that hung in some second goes on reporting them now.
func (s *sea) hungAt(second int64, ships []ship) {
	scale := geo.ScaleAt(seaLat)
	var reports []api.Report
	for _, v := range ships {
		reports = append(reports, api.Report{Label: v.label, Existence: 0.98, State: api.State{
			Lat: seaLat + (v.n+10)/scale.NorthM, Lon: seaLon + (v.e+v.ve*float64(second))/scale.EastM,
			Ve: v.ve, Cov: [10]float64{0: 100, 4: 100, 7: 0.1, 9: 0.1},
		}})
	}
	s.batches = append(s.batches, batchOf(s.number("a"), msAt(s.nowS), reports, &s.directory))
}

// docs/fusion.md: the reports of a tracker that has hung are left out, and a track whose reports stop coasts for 10 s.
func TestAHungTrackersVesselsAreNotShownForEver(t *testing.T) {
	for _, count := range []int{5, 2} {
		s, ships := newSea(t), shipsAbreast(count, 0)
		s.run(30, func() {
			s.report(radarA, ships...)
			s.report(radarB, shipsAbreast(5, 9000)...)
		})
		s.run(300, func() {
			s.hungAt(30, ships)
			s.report(radarB, shipsAbreast(5, 9000)...)
		})
		second := s.nowS - 1 - finalLagS
		for _, track := range s.finals[second] {
			if track.Sources[0].Site == "a" {
				t.Errorf("with %d vessels, %d s after the tracker hung, the final shows one %.0f m behind its place, with a sigma of %.0f m and seen %d s ago",
					count, second-30, 5*float64(second-30), math.Sqrt(track.Cov[0]), (msAt(second)-track.SeenMs)/1000)
				break
			}
		}
	}
}

// Ships sail in file, so that after a break in the link each hung track lies where the one behind it was heading.
func TestAHungTrackerStaysHungAcrossABreakInItsLink(t *testing.T) {
	s := newSea(t)
	var ships []ship
	for k, label := range []string{"1", "2", "3", "4", "5"} {
		ships = append(ships, ship{label: label, e: 120 * float64(k), ve: 12})
	}
	s.run(30, func() { s.report(radarA, ships...) })
	s.run(60, func() { s.hungAt(30, ships) })
	s.run(9, func() {})
	for range 20 {
		s.run(1, func() { s.hungAt(30, ships) })
		s.wantTracks(0)
	}
}

// One track goes on moving, so the radar is never called hung. Its only peer is an honest receiver.
func TestStuckTracksAreNoWitnessesAgainstAnotherSite(t *testing.T) {
	y := newVoyage(newSea(t), loop{radars: 1, ships: 40, filtered: true, sigmaM: 15, fixEveryS: 2}, 2)
	y.watch(40)
	stuck := slices.Clone(y.said[y.nowS-1][0])
	y.run(60, func() {
		y.sail(y.nowS)
		stuck[0] = y.said[y.nowS][0][0]
		y.say(0, stuck)
		y.hearFixes()
	})
	sharp := 0 // a few broadcasts are in doubt, since they seem to have left their echoes
	for _, track := range y.tracks {
		if track.MMSI != 0 && bareSigmaM(track) < 30 && y.offM(track, ship{e: y.truth[track.MMSI-mmsi1].x[0], n: y.truth[track.MMSI-mmsi1].x[1]}) < 30 {
			sharp++
		}
	}
	if 4*sharp < 3*y.ships {
		t.Errorf("only %d of %d broadcasts are still shown to 30 m", sharp, y.ships)
	}
}

// The receiver repeats each fix until the next, so most of its tracks are stuck in any second. The radar is 1.5° out.
func TestAReceiverThatRepeatsItsFixesIsStillAWitness(t *testing.T) {
	const everyS = 3
	s, scale := newWideSurvey(t, 25), geo.ScaleAt(seaLat)
	whole := s.fleet
	sail := func(seconds int, degrees float64) {
		s.run(seconds, func() {
			s.scan("a", func(k int, v *ship) {
				nowS := float64(s.nowS)
				east, north := distortions["bearing"](whole[k].e+v.ve*nowS-0.01*scale.EastM, whole[k].n+v.vn*nowS+0.1*scale.NorthM, v, nowS)
				v.e, v.n = v.e+degrees*east, v.n+degrees*north
			})
			var reports []api.Report
			for k, v := range whole {
				fixS := float64(s.nowS - (s.nowS+int64(k))%everyS)
				fix := belief{x: [2]float64{v.e + v.ve*fixS, v.n + v.vn*fixS}, v: [2]float64{v.ve, v.vn}, pp: 16, vv: 0.04}
				reports = append(reports, fix.report(k, mmsi1+uint32(k)))
			}
			s.batches = append(s.batches, batchOf(s.number("ais"), msAt(s.nowS), reports, &s.directory))
		})
	}
	sail(30, 0)
	sail(70, 1.5)
	s.wantCovered()
	s.wantTracks(len(whole))
	if wide := slices.DeleteFunc(s.tracks, func(track api.Track) bool { return bareSigmaM(track) < 100 }); len(wide) > 0 {
		t.Errorf("%d tracks have sigmas of over 100 m", len(wide))
	}
}

// The radar looks every 5 s, and repeats what it saw in the scans between.
func TestATrackerThatRepeatsItselfBetweenLooksKeepsItsVessels(t *testing.T) {
	s, ships := newSea(t), shipsAbreast(5, 0)
	repeating := func() { s.hungAt(s.nowS/5*5, ships) }
	s.run(30, repeating)
	for range 30 {
		s.run(1, repeating)
		if s.wantTracks(len(ships)); s.aneesOf(ships) > 1 {
			t.Fatalf("in second %d the ANEES is %.1f", s.nowS-1, s.aneesOf(ships))
		}
	}
	s.run(20, func() { s.hungAt(60, ships) })
	s.wantTracks(0)
}

// Its first look comes just after its first scan, so that nothing is yet known of its pauses.
func TestATrackerThatRepeatsItselfKeepsItsVesselsFromTheStart(t *testing.T) {
	for _, lookS := range []int64{5, 12} {
		s, ships := newSea(t), shipsAbreast(5, 0)
		for range 60 {
			s.run(1, func() { s.hungAt((s.nowS+lookS-2)/lookS*lookS-lookS+2, ships) })
			if s.wantTracks(len(ships)); s.nowS > 2 && s.aneesOf(ships) > 1 {
				t.Fatalf("with a look every %d s, the ANEES in second %d is %.1f", lookS, s.nowS-1, s.aneesOf(ships))
			}
		}
	}
}

// The only radar's tracker stops taking echoes, and carries its tracks straight on with the same ellipses. The ships turn north.
func TestATrackerThatHangsAndReckonsOnIsNotBelieved(t *testing.T) {
	s := newSurvey(t, 15)
	s.watch(40, "a", func(_ int, v *ship) {
		east, north, at := 0.3*s.random.NormFloat64(), 0.3*s.random.NormFloat64(), float64(s.nowS)
		v.ve, v.vn, v.e, v.n = v.ve+east, v.vn+north, v.e-at*east, v.n-at*north
	})
	s.steadily(60, radarA, s.fleet...)
	for k := range s.fleet {
		v := &s.fleet[k]
		v.e, v.n, v.ve, v.vn = v.e+40*v.ve, v.n+40*(v.vn-6), 0, 6
	}
	if anees := s.aneesOf(s.fleet); anees > 1 {
		t.Errorf("after a minute the ANEES is %.0f", anees)
	}
}

// The only receiver does the same, while the ships turn at 2° a second.
func TestAReceiverThatHangsAndReckonsOnIsNotBelievedMeanwhile(t *testing.T) {
	s := newSurvey(t, 15)
	s.watch(40, "ais", func(_ int, v *ship) { v.turn(0.05*s.random.NormFloat64(), s.nowS) })
	hung := slices.Clone(s.fleet)
	for k := range hung {
		hung[k].mmsi, hung[k].sigma = mmsi1+uint32(k), 10
	}
	for range 60 {
		s.turnFleet(2 * math.Pi / 180)
		if s.steadily(1, []string{"ais"}, hung...); s.aneesOf(s.fleet) > 2 {
			t.Fatalf("in second %d the ANEES is %.1f", s.nowS-1, s.aneesOf(s.fleet))
		}
	}
}

// One track hangs among sound ones, as when a relay passes on a hung tracker's. Its ship turns about.
func TestOneTrackThatIsOnlyReckonedOnIsWidened(t *testing.T) {
	s := newSurvey(t, 15)
	s.watch(40, "a", nil)
	hung := s.fleet[0]
	s.fleet[0].n, s.fleet[0].vn = 80*hung.vn, -hung.vn
	reckon := func(k int, v *ship) {
		if k == 0 {
			*v = hung
		}
	}
	wantNoWiderThanNeeded := func() {
		for _, track := range s.tracks {
			widestM := 100.0 // as the hulls that are assumed make it
			if track.Sources[0].Label == hung.label {
				widestM += 2 * hung.vn * float64(s.nowS-40) // the furthest that its ship can be
			}
			if sigmaM(track) > widestM {
				t.Fatalf("in second %d a sigma is over %.0f m: %+v", s.nowS-1, widestM, track)
			}
		}
	}
	s.watch(10, "a", reckon)
	for range 100 {
		s.watch(1, "a", reckon)
		if s.wantTracks(15); s.aneesOf(s.fleet) > 2 {
			t.Fatalf("in second %d the ANEES is %.1f", s.nowS-1, s.aneesOf(s.fleet))
		}
		wantNoWiderThanNeeded()
	}
	s.watch(200, "a", reckon)
	wantNoWiderThanNeeded()
	if s.wantTracks(15); s.aneesOf(s.fleet) > 2 { // for all that is known, a ship is there
		t.Errorf("after five minutes the ANEES is %.1f", s.aneesOf(s.fleet))
	}
}

func TestARadarThatRoundsItsVelocitiesHasNotHung(t *testing.T) {
	s := newSurvey(t, 15)
	s.watch(200, "a", nil) // no velocity ever changes
	s.wantTracks(15)
	s.wantTrusted("a")
	for _, track := range s.tracks {
		if sigmaM(track) > 100 { // as the hulls that are assumed make it
			t.Errorf("a track has a sigma of %.0f m", sigmaM(track))
		}
	}
}

// Site copy passes on the tracks of a, which hangs, beside sound ones of its own. It gives the stale ones new labels.
func TestARelaysCopiesOfAHungTrackersTracksAreLeftOut(t *testing.T) {
	s, ships, own := newSea(t), shipsAbreast(5, 0), shipsAbreast(5, 9000)
	ships[0].ve = 1 // too slow to seem stuck
	s.steadily(30, radarA, ships...)
	s.run(30, func() {
		s.hungAt(30, ships)
		copies := slices.Clone(own)
		for _, v := range ships {
			v.e -= v.ve * float64(s.nowS-30)
			copies = append(copies, v.called("a"+v.label))
		}
		s.report([]string{"copy"}, copies...)
	})
	if s.wantTracks(len(own)); s.aneesOf(own) > 1 {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

// The relay fuses one hung track with something else, so that its copy's velocity keeps changing a little.
func TestARelaysBlendOfAHungTrackIsWidened(t *testing.T) {
	s, ships, own := newSea(t), shipsAbreast(5, 0), shipsAbreast(5, 9000)
	s.steadily(30, radarA, ships...)
	s.run(60, func() {
		s.hungAt(30, ships)
		copies := slices.Clone(own)
		for k, v := range ships {
			v.e -= v.ve * float64(s.nowS-30)
			if change := 0.1 * float64(1+s.nowS%2); k == 2 {
				v.vn, v.n = v.vn+change, v.n-change*float64(s.nowS-10)
			}
			copies = append(copies, v.called("a"+v.label))
		}
		s.report([]string{"copy"}, copies...)
	})
	s.wantTracks(len(own) + 1)
	for _, track := range s.tracks {
		if track.Sources[0].Label == "a"+ships[2].label && squaredSigmasOff(track, ships[2], s.nowS-1) > 2 {
			t.Errorf("the track is %+v", track)
		}
	}
}

// A ship at anchor states the speed of the current. Its echoes are noisy, or its site's times are.
func TestATrackThatStatesASpeedAndGoesNowhereIsShown(t *testing.T) {
	for name, across := range map[string]float64{"noisy": 1, "noisy along its course alone": 0} {
		t.Run(name, func(t *testing.T) {
			s, anchored := newSurvey(t, 15), ship{e: -5000, n: -5000}
			for range 300 {
				s.watch(1, "a", func(k int, v *ship) {
					if k == 0 {
						v.ve, v.vn = 2, 0
						v.e, v.n = anchored.e-v.ve*float64(s.nowS)+5*s.random.NormFloat64(), anchored.n+5*across*s.random.NormFloat64()
					}
				})
				s.wantTracks(15)
			}
			track := s.trackOf(anchored)
			if track.Ve*track.Ve > 2*track.Cov[7] || across > 0 && sigmaM(track) > 100 {
				t.Errorf("its speed should be in doubt, and a place that is measured should not: %+v", track)
			}
		})
	}
}

// The receiver hears each ship every 5 s, and widens the fix that it reckons on. Then it hangs, and its ellipses grow no more.
func TestAReceiverThatReckonedBetweenFixesIsNotBelievedOnceItHangs(t *testing.T) {
	s := newSurvey(t, 15)
	fixes := slices.Clone(s.fleet)
	s.run(60, func() {
		for k, v := range s.fleet {
			if fixes[k].sigma++; s.nowS%5 == 1 {
				fixes[k] = v.sending(mmsi1+uint32(k)).moved(4*s.random.NormFloat64(), 4*s.random.NormFloat64())
				fixes[k].sigma = 4
			}
		}
		s.report(receiver, fixes...)
	})
	for range 60 {
		s.turnFleet(2 * math.Pi / 180)
		if s.steadily(1, receiver, fixes...); s.aneesOf(s.fleet) > 2 {
			t.Fatalf("in second %d the ANEES is %.1f", s.nowS-1, s.aneesOf(s.fleet))
		}
	}
}

func (s *survey) turnFleet(radians float64) {
	for k := range s.fleet {
		s.fleet[k].turn(radians, s.nowS)
	}
}

func (v *ship) turn(radians float64, second int64) {
	sin, cos := math.Sincos(radians)
	ve, vn, at := v.ve*cos-v.vn*sin, v.ve*sin+v.vn*cos, float64(second)
	v.e, v.n, v.ve, v.vn = v.e+at*(v.ve-ve), v.n+at*(v.vn-vn), ve, vn
}

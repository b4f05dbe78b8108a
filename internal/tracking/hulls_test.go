package tracking_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// tanker is the centre of a 300 m ship that steams east, with its antenna 100 m aft of that.
var tanker = ship{ve: 6}

var (
	bridgeAft     = &api.Particulars{ToBowM: 250, ToSternM: 50, ToPortM: 20, ToStarboardM: 20}
	bridgeForward = &api.Particulars{ToBowM: 50, ToSternM: 250, ToPortM: 20, ToStarboardM: 20}
)

func (v ship) moved(e, n float64) ship {
	v.e, v.n = v.e+e, v.n+n
	return v
}

// broadcast is what a ship like the tanker sends, if it says this of itself.
func (v ship) broadcast(particulars *api.Particulars) ship {
	v.e, v.sigma, v.mmsi, v.heading, v.particulars = v.e-100, 4, mmsi1, api.Some(90.0), particulars
	return v
}

// amongHulls runs the sea with an honest long ship far off, which shows that ships are not points here. Each radar
// reports what it is given, in the order of radars.
func (s *sea) amongHulls(seconds int, heard []ship, seen ...[]ship) {
	far := tanker.moved(0, 5000).called("far")
	s.run(seconds, func() {
		s.report(receiver, append(heard, far.broadcast(bridgeAft).sending(mmsi1+1))...)
		for k, site := range radars {
			ships := []ship{far}
			if k < len(seen) {
				ships = append(ships, seen[k]...)
			}
			s.reportAt(s.nowS, site, ships...)
		}
	})
}

// wantCovered checks that the track nearest to a ship has it inside its 99% ellipse, and returns that track.
func (s *sea) wantCovered(v ship) api.Track {
	s.Helper()
	if len(s.tracks) == 0 {
		s.Fatal("nothing is shown")
	}
	track := slices.MinFunc(s.tracks, func(a, b api.Track) int { return cmp.Compare(s.offM(a, v), s.offM(b, v)) })
	scale, t, cov := geo.ScaleAt(seaLat), float64(s.nowS-1), gaussian.Matrix(track.Cov)
	east, north := (track.Lon-seaLon)*scale.EastM-v.e-v.ve*t, (track.Lat-seaLat)*scale.NorthM-v.n-v.vn*t
	if distance := cov.Position().Distance(east, north); distance > 9.21 {
		s.Errorf("the ship is %.0f m, and %.1f sigmas, from its track", math.Hypot(east, north), math.Sqrt(distance))
	}
	return track
}

func sigmaM(track api.Track) float64 { return math.Sqrt(max(track.Cov[0], track.Cov[4])) }

// bareSigmaM is that of the ellipse that consoles draw, which leaves out the extent.
func bareSigmaM(track api.Track) float64 {
	cov := track.WithoutExtent().Cov
	return math.Sqrt(max(cov[0], cov[4]))
}

var (
	wholeHull = []ship{tanker}
	bothEnds  = []ship{tanker.moved(-90, 0).called("stern"), tanker.moved(90, 0).called("bow")}
)

func TestAShipThatTheRadarsBearOutIsShownSharplyAtItsCentre(t *testing.T) {
	s := newSea(t)
	s.amongHulls(30, []ship{tanker.broadcast(bridgeAft)}, wholeHull, wholeHull, bothEnds)
	s.wantTracks(2)
	if track := s.wantCovered(tanker); sigmaM(track) > 12 {
		t.Errorf("its sigma is %.0f m", sigmaM(track))
	}
}

func TestAShipThatDescribesItselfWronglyIsStillCovered(t *testing.T) {
	wrongCompass := tanker.broadcast(bridgeAft)
	wrongCompass.heading = api.Some(200.0)
	for name, heard := range map[string]ship{
		"bow for stern": tanker.broadcast(bridgeForward), "no size": tanker.broadcast(nil).moved(55, 0), "compass": wrongCompass,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSea(t)
			s.amongHulls(30, []ship{heard}, wholeHull, wholeHull, wholeHull)
			s.wantTracks(2)
			s.wantCovered(tanker)
		})
	}
	s := newSea(t) // where no radar can tell, the chance of it is allowed for
	s.steadily(5, receiver, tanker.broadcast(bridgeAft))
	if got := bareSigmaM(s.tracks[0]); got < 20 {
		t.Errorf("unchecked, its sigma is %.0f m", got)
	}
}

func TestTheCourseOverrulesAHeadingFarFromIt(t *testing.T) {
	s, heard := newSea(t), tanker.broadcast(bridgeAft)
	heard.heading = api.Some(200.0)
	s.steadily(5, receiver, heard)
	s.trackOf(tanker)
}

func TestAShipThatHasNotSaidItsSizeIsCoveredAndABoatIsSharp(t *testing.T) {
	s, large, boat := newSea(t), tanker.broadcast(nil).moved(30, 0), ship{label: "2", n: 900, sigma: 4, mmsi: mmsi1 + 1}
	large.status = api.Some[uint8](0)
	s.steadily(5, receiver, large, boat)
	s.wantCovered(tanker)
	if got := bareSigmaM(s.trackOf(boat)); got > 4.5 {
		t.Errorf("the boat's sigma is %.1f m", got)
	}
}

func TestADarkShipThatSomeRadarsSplitIsOneTrack(t *testing.T) {
	s := newSea(t)
	s.amongHulls(40, nil, bothEnds, wholeHull, bothEnds)
	s.wantVessels(2)
	for _, source := range s.wantCovered(tanker).Sources {
		if source.Weight == 0 {
			t.Errorf("%+v is not fused", source)
		}
	}
	s.amongHulls(15, nil, bothEnds[:1], bothEnds[:1], bothEnds[:1])
	s.wantCovered(tanker) // since its length is remembered
}

func TestACraftThatEveryRadarTellsFromAShipIsShown(t *testing.T) {
	s, craft := newSea(t), tanker.moved(130, 35).called("craft")
	both := []ship{tanker, craft}
	s.amongHulls(30, []ship{tanker.broadcast(bridgeAft)}, both, both, both)
	s.wantTracks(3)
}

func TestOneSensorsSecondTrackOnABoatIsNotAnotherBoat(t *testing.T) {
	s, boat := newSea(t), ship{ve: 1, sigma: 3}
	s.run(30, func() {
		s.report(radarA, boat, boat.moved(-20, 0).called("wake"))
		s.report(radarB, boat)
	})
	s.wantVessels(1)
}

func TestAShipIsOneTrackWhileOnlySomeReceiversHaveItsSize(t *testing.T) {
	for _, joinsS := range []int64{1, 10} {
		s := newSea(t)
		for range 20 {
			s.run(1, func() {
				s.report(receiver, tanker.broadcast(nil))
				if s.nowS >= 10 {
					s.report([]string{"ais2"}, tanker.broadcast(bridgeAft))
				} else if s.nowS >= joinsS {
					s.report([]string{"ais2"}, tanker.broadcast(nil))
				}
			})
			s.wantTracks(1)
		}
		s.trackOf(tanker)
	}
}

func TestATrackThatARadarOnlyCarriesOnCoversATurn(t *testing.T) {
	s, craft := newSea(t), ship{ve: 20}
	s.steadily(10, radarA, craft)
	if got := sigmaM(s.tracks[0]); got > 12 {
		t.Errorf("while it is measured its sigma is %.0f m", got)
	}
	s.run(15, func() {
		craft.sigma = float64(s.nowS)
		s.report(radarA, craft)
	})
	s.wantCovered(craft.moved(-200, 250)) // it has turned north
}

func TestOneEchoAfterALongGapDoesNotMakeALostTrackSure(t *testing.T) {
	s, craft := newSea(t), ship{ve: 20}
	s.run(25, func() {
		craft.sigma = float64(s.nowS + 10)
		s.report(radars, craft)
	})
	s.steadily(1, radars, craft)
	s.wantCovered(craft.moved(-200, 250))
}

func TestAnOldFixOfAFastCraftCoversATurnAndAShipsStaysSharp(t *testing.T) {
	s := newSea(t)
	craft, steamer := ship{ve: 20, sigma: 4, mmsi: mmsi1, seenS: 1}, ship{label: "2", n: 5000, ve: 6, sigma: 4, mmsi: mmsi1 + 1, seenS: 1}
	s.steadily(15, receiver, craft, steamer)
	s.wantCovered(craft.moved(-200, 250))
	if got := bareSigmaM(s.trackOf(steamer)); got > 5 {
		t.Errorf("the ship's sigma is %.0f m", got)
	}
}

// One radar tells six boats at their moorings apart. The others make one echo of each two.
func TestARowOfMooredBoatsIsNotAHull(t *testing.T) {
	var apart, merged []ship
	for k, label := range []string{"1", "2", "3", "4", "5", "6"} {
		boat := ship{label: label, e: 60 * float64(k%2), n: 90 * float64(k/2), sigma: 5}
		if apart = append(apart, boat); k%2 == 0 {
			merged = append(merged, boat)
		}
	}
	s := newSea(t)
	s.amongHulls(60, nil, apart, merged, merged)
	s.wantTracks(7)
}

func TestAYachtThatGivesItsSizeDoesNotGrowIntoAShip(t *testing.T) {
	s, yacht := newSea(t), ship{sigma: 4, mmsi: mmsi1, particulars: &api.Particulars{ToBowM: 5, ToSternM: 5}}
	west, east, neighbour := ship{e: -22}, ship{e: 22}, ship{label: "2", n: 60, sigma: 5}
	s.amongHulls(90, []ship{yacht}, []ship{west, neighbour}, []ship{east, neighbour}, []ship{west})
	s.wantTracks(3)
}

func TestAnAnchoredShipThatEveryRadarSplitsIsOneTrack(t *testing.T) {
	s, anchored := newSea(t), ship{}
	ends := []ship{anchored.moved(-90, 0).called("stern"), anchored.moved(90, 0).called("bow")}
	s.amongHulls(30, []ship{anchored.broadcast(bridgeAft)}, ends, ends, ends)
	s.wantVessels(2)
}

func TestATransponderWithoutAnMMSIIsNotTheShipBesideIt(t *testing.T) {
	s, nameless := newSea(t), tanker.moved(60, 25).called("0")
	nameless.status = api.Some[uint8](0)
	s.amongHulls(30, []ship{tanker.broadcast(bridgeAft), nameless}, wholeHull, wholeHull, wholeHull)
	s.wantTracks(3)
}

func TestALoneTrackThatIsOnlyCarriedOnIsHidden(t *testing.T) {
	s := newSea(t)
	s.run(40, func() { s.report(radarA, ship{sigma: float64(s.nowS + 10)}) })
	s.wantTracks(0)
}

func TestADarkVesselAmongHullsIsNotTakenForAPoint(t *testing.T) {
	s, nearSide := newSea(t), []ship{{n: -8, sigma: 1.5}}
	s.amongHulls(30, nil, nearSide, nearSide, nearSide)
	s.wantCovered(ship{})
}

// Two radars of three see two things, 150 m apart in line. It is the third that tells what they are.
func TestTwoTracksAreOneHullIfAnotherRadarHasOneBetweenThem(t *testing.T) {
	both := []ship{tanker, tanker.moved(150, 0).called("2")}
	for thirdM, tracks := range map[float64]int{0: 3, 60: 2} {
		s := newSea(t)
		s.amongHulls(10, nil)
		s.run(30, func() {
			s.report(radarA, both...)
			s.report(radarB, both...)
			s.report([]string{"c"}, tanker.moved(thirdM, 0))
		})
		if shown := slices.DeleteFunc(s.tracks, func(t api.Track) bool { return t.MMSI != 0 || t.PartOf != "" }); len(shown) != tracks-1 {
			t.Errorf("with the third %v m from the first, %d are shown", thirdM, len(shown))
		}
	}
}

func TestACraftThatHasBeenToldFromAShipIsNotSwallowedInAMoment(t *testing.T) {
	s, heard := newSea(t), []ship{tanker.broadcast(bridgeAft)}
	both := []ship{tanker, tanker.moved(130, 35).called("craft")}
	s.amongHulls(30, heard, both, both, both)
	s.amongHulls(2, heard, both, both, both[1:]) // one radar loses the ship
	s.wantTracks(3)
}

func TestAnAnchoredShipWhoseCompassIsOutIsOneTrack(t *testing.T) {
	s, heard, echo := newSea(t), ship{}.broadcast(bridgeAft), []ship{{}}
	heard.heading = api.Some(0.0)
	s.amongHulls(30, []ship{heard}, echo, echo, echo)
	s.wantVessels(2)
}

func TestAStillShipLiesAlongItsEchoesWhateverCourseTheirNoiseGivesIt(t *testing.T) {
	s, still := newSea(t), ship{vn: 0.9, sigmaMps: 2}
	ends := []ship{still.moved(-70, 0).called("stern"), still.moved(70, 0).called("bow")}
	s.amongHulls(30, nil, ends, []ship{still}, []ship{still})
	s.wantVessels(2)
	if cov := s.wantCovered(still).Cov; cov[gaussian.EE] < 2*cov[gaussian.NN] {
		t.Errorf("its covariance is %.0f", cov)
	}
}

func TestAnAntennaSaidToBeExactlyAmidshipsIsSoonDoubted(t *testing.T) {
	s, heard := newSea(t), tanker.broadcast(&api.Particulars{ToBowM: 150, ToSternM: 150}).moved(55, 0)
	s.amongHulls(30, []ship{heard}, wholeHull, wholeHull, wholeHull)
	s.wantCovered(tanker)
}

func TestABoatIsNotTheWakeOfOneThatCameLater(t *testing.T) {
	s, first, second := newSea(t), ship{ve: 1, sigma: 3}, ship{label: "2", n: 28, ve: 1, sigma: 2}
	s.steadily(20, radarA, first)
	s.run(20, func() {
		s.report(radarA, first, second)
		s.report(radarB, second)
	})
	s.wantTracks(2)
}

// The ship has bow for stern, so its broadcast lies on a craft that follows it, and its own echoes pass for a dark ship.
func TestANeighboursEchoesDoNotBearOutAShipThatHasBowForStern(t *testing.T) {
	s, both := newSea(t), []ship{tanker, tanker.moved(-200, 0).called("craft")}
	s.amongHulls(30, []ship{tanker.broadcast(bridgeForward)}, both, both, both)
	at := slices.IndexFunc(s.tracks, func(track api.Track) bool { return track.MMSI == mmsi1 })
	if at < 0 || !s.covers(s.tracks[at], tanker) {
		t.Errorf("the ship is outside the ellipse of the track with its MMSI: %+v", s.tracks)
	}
}

func TestAShipAtAnchorThatNoRadarSeesMayLieAnyWayRoundItsAntenna(t *testing.T) {
	s, heard := newSea(t), ship{}.broadcast(&api.Particulars{ToBowM: 275, ToSternM: 25, ToPortM: 20, ToStarboardM: 20}).moved(100, 0)
	s.steadily(30, receiver, heard)
	for _, centre := range []ship{{e: 125}, {e: -125}, {n: 125}, {n: -125}} {
		if !s.covers(s.tracks[0], centre) {
			t.Errorf("a centre %v m east and %v m north of the antenna is outside", centre.e, centre.n)
		}
	}
}

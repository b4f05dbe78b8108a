package tracking_test

import (
	"math"
	"strconv"
	"testing"

	"coastpic/api"
)

// traffic is enough vessels, north of the middle, for the radars' views of it to be learned.
func traffic() (fleet []ship) {
	for k := range 8 {
		fleet = append(fleet, ship{label: "t" + strconv.Itoa(k), e: float64(200 * k), n: 500})
	}
	return fleet
}

func TestALoneSiteWithACleanRecordIsTakenAtItsWord(t *testing.T) {
	s, likely, unlikely := newSea(t), ship{label: "1", existence: 0.7}, ship{label: "2", e: 3000, existence: 0.3}
	s.steadily(90, []string{"a", "copy"}, likely, unlikely)
	if s.wantTracks(1); math.Abs(s.trackOf(likely).Existence-0.7) > 0.001 {
		t.Errorf("the track is %+v", s.tracks[0])
	}
}

func TestFeedsThatAgreeAreSurerThanEither(t *testing.T) {
	s := newSea(t)
	s.steadily(1, radars, ship{existence: 0.6})
	if got := s.trackOf(ship{}).Existence; got < 0.95 {
		t.Errorf("the existence is %v", got)
	}
}

func TestNoSiteHasAVeto(t *testing.T) {
	s := newSea(t)
	s.run(30, func() {
		s.report(radarA, ship{existence: 0.9})
		s.report(radarB, ship{label: "1", existence: 1e-9}, ship{label: "2", existence: 1e-9}, ship{label: "3", existence: 1e-9})
	})
	s.trackOf(ship{})
}

func TestSilenceDelaysATrackWhereOthersAreKnownToSee(t *testing.T) {
	s, seen, hidden := newSea(t), ship{label: "1", e: 700, existence: 0.9}, ship{label: "2", e: -15_000, n: -12_000, existence: 0.9}
	s.steadily(40, radars, traffic()...)
	scans := func() {
		s.report(radars, traffic()...)
		s.report(radarA, seen, hidden)
	}
	if s.run(2, scans); s.shows(seen) || !s.shows(hidden) {
		t.Errorf("a track is shown where others see: %v; and where they do not: %v", s.shows(seen), s.shows(hidden))
	}
	s.run(45, scans)
	s.wantFlags(seen, api.Dark|api.Disputed)
}

func TestASiteThatIsDownIsNotSilentAboutAnything(t *testing.T) {
	s, v := newSea(t), ship{e: 700, existence: 0.8}
	s.steadily(40, radars, traffic()...)
	s.steadily(15, radarA, traffic()...)
	s.steadily(1, radarA, append(traffic(), v)...)
	s.trackOf(v)
}

func TestASiteWhoseTracksComeToNothingMustWait(t *testing.T) {
	s, still, moving := newSea(t), ship{label: "still", n: -3000, sigmaMps: 1, existence: 0.95}, ship{label: "moving", n: -4000, ve: 5, sigmaMps: 1, existence: 0.95}
	s.run(60, func() {
		s.report(radarA, ship{label: strconv.Itoa(int(s.nowS / 3)), e: float64(3000 * (s.nowS / 3 % 7))})
	})
	unsure := ship{label: "unsure", n: -5000, ve: 5, sigmaMps: 1, existence: 0.8}
	s.steadily(1, radarA, still, moving, unsure)
	if len(s.tracks) > 0 {
		t.Errorf("a new track of such a site is shown at once: %+v", s.tracks)
	}
	for !s.shows(moving) && s.nowS < 100 {
		s.steadily(1, radarA, still, moving, unsure)
	}
	if s.shows(unsure) {
		t.Error("a track that such a site is not sure of is shown")
	}
	if s.shows(still) || !s.shows(moving) {
		t.Errorf("a still track is shown: %v; and a moving one: %v", s.shows(still), s.shows(moving))
	}
	s.steadily(30, radarA, still, moving)
	s.trackOf(still)
}

func TestAnEstablishedTrackCoastsAndABriefOneDoesNot(t *testing.T) {
	s, other, established, brief := newSea(t), ship{label: "0", n: 5000}, ship{label: "1", ve: 5}, ship{label: "2", e: 3000}
	s.steadily(20, radars, other, established)
	s.steadily(2, radars, other, established, brief)
	s.steadily(8, radars, other)
	s.wantTracks(2)
	s.wantFlags(established, api.Dark|api.Coasting)
	s.steadily(3, radars, other)
	s.wantTracks(1)
}

func TestCopiesAreOneFeedFromTheirFirstSecond(t *testing.T) {
	s := newSea(t)
	if s.steadily(1, []string{"a", "copy"}, ship{existence: 0.7}); s.step.Belief(s.tracks[0].ID) > 0.71 {
		t.Errorf("the existence is %v", s.step.Belief(s.tracks[0].ID))
	}
}

func TestABroadcastIsShownWhereRadarsAreSilent(t *testing.T) {
	s, v := newSea(t), ship{e: 700, existence: 0.8, mmsi: mmsi1}
	s.steadily(40, radars, traffic()...)
	s.run(1, func() {
		s.report(radars, traffic()...)
		s.report(receiver, v)
	})
	s.trackOf(v)
}

// A camera's tracker that has lost its vessel runs off, and may cross another's.
func TestSilenceUndoesMotionAndVagueAgreement(t *testing.T) {
	for name, c := range map[string]struct {
		sites []string
		ship
	}{
		"moving":          {radarA, ship{e: 500, ve: 5, existence: 0.8}},
		"vague":           {radarA, ship{e: 700, n: -400, sigma: 45}},
		"seen by another": {[]string{"a", "b"}, ship{e: 700, existence: 0.53}},
	} {
		s := newSea(t)
		s.steadily(60, radars, traffic()...)
		s.run(1, func() {
			s.report(radars, traffic()...)
			s.report(c.sites, c.ship)
		})
		if len(s.tracks) != len(traffic()) {
			t.Errorf("a %s track is shown: %+v", name, s.trackOf(c.ship).Existence)
		}
	}
}

func TestATrackDoesNotFlickerAtTheThreshold(t *testing.T) {
	s := newSea(t)
	s.steadily(1, radarA, ship{existence: 0.52})
	s.steadily(1, radarA, ship{existence: 0.48})
	s.wantTracks(1)
}

func TestAFadedTrackDoesNotCoast(t *testing.T) {
	s, other := newSea(t), ship{label: "2", n: 5000}
	s.steadily(20, radarA, other, ship{existence: 0.55})
	s.steadily(2, radarA, other)
	s.wantTracks(1)
}

func TestTheLiveMemoryLearnsForItselfUntilTheFinalHasCaughtUp(t *testing.T) {
	s, v := newSea(t), ship{e: 700, existence: 0.8}
	s.steadily(8, radars, traffic()...)
	s.run(1, func() {
		s.report(radars, traffic()...)
		s.report(radarA, v)
	})
	s.wantTracks(len(traffic()))
}

func TestASlowCopyDoesNotKeepAFadedTrackAlive(t *testing.T) {
	s := newSea(t)
	s.run(14, func() {
		existence := map[bool]float64{true: 0.9, false: 0.2}[s.nowS <= 12]
		s.report(radarA, ship{existence: existence})
		s.reportAt(s.nowS-4, "copy", ship{existence: 0.9})
	})
	s.wantTracks(0)
}

func TestAVesselThatSeveralHaveJustSeenOutlastsTheirSilence(t *testing.T) {
	s, v := newSea(t), ship{e: 700, existence: 0.9}
	s.steadily(40, radars, traffic()...)
	s.steadily(3, radars, append(traffic(), v)...)
	s.run(3, func() {
		s.report(radars, traffic()...)
		s.report(radarA, v)
	})
	s.trackOf(v)
}

func TestCopiesAreSilentWithOneVoice(t *testing.T) {
	s, v, sites := newSea(t), ship{e: 700}, []string{"a", "copy", "b"}
	s.steadily(40, sites, traffic()...)
	s.run(40, func() {
		s.report(sites, traffic()...)
		s.report(radarB, v)
	})
	s.wantFlags(v, api.Dark)
}

func TestASiteCannotEarnASayWithTracksThatOnlyItSees(t *testing.T) {
	s, v := newSea(t), ship{e: 700, existence: 0.7}
	s.steadily(40, radarA, traffic()...)
	s.run(1, func() {
		s.report(radarA, traffic()...)
		s.report(radarB, v)
	})
	s.trackOf(v)
}

func TestACallForHelpIsShownAtOnceWhicheverSiteHasItFirst(t *testing.T) {
	s, v := newSea(t), ship{mmsi: mmsi1, status: api.Some[uint8](0)}
	s.run(20, func() {
		s.report(receiver, v)
		s.report(radars, ship{})
	})
	aground, beacon := v, ship{label: "2", n: 900, mmsi: 972_000_001, existence: 0.2}
	aground.status = api.Some[uint8](6)
	s.run(1, func() {
		s.report(receiver, v)
		s.report(radarA, aground, beacon)
	})
	if s.trackOf(v).Status != aground.status || s.trackOf(beacon).Flags&api.Distress == 0 {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

func TestASitesSteadyTracksDoNotExcuseItsClutter(t *testing.T) {
	s, fleet, v := newSea(t), make([]ship, 40), ship{label: "v", n: -3000, sigmaMps: 1.5, existence: 0.99}
	for k := range fleet {
		fleet[k] = ship{label: "t" + strconv.Itoa(k), e: float64(200 * k), n: 500}
	}
	s.run(90, func() {
		s.report(radarA, append(fleet, ship{label: strconv.Itoa(int(s.nowS / 3)), e: float64(3000 * (s.nowS / 3 % 7)), n: 4000})...)
	})
	if s.steadily(1, []string{"a", "copy"}, append(fleet, v)...); s.shows(v) {
		t.Error("its new track is shown, on the word of a site that passes it on")
	}
}

func TestOneBriefTrackDoesNotHideASitesNextSharpOne(t *testing.T) {
	s, steady, sharp, vague := newSea(t), ship{label: "0", n: 5000}, ship{label: "2", e: 3000}, ship{label: "3", e: 6000, sigmaMps: 1.5}
	s.steadily(40, radarA, steady)
	s.steadily(5, radarA, steady, ship{})
	s.steadily(22, radarA, steady)
	if s.steadily(1, radarA, steady, sharp, vague); !s.shows(sharp) || s.shows(vague) {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

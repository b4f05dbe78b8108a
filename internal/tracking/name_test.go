package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
)

func TestTheLiveIDIsTheFinalsAsSoonAsASlowFounderIsHeard(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	scans := func() {
		if s.report(radarB, v); s.nowS > 3 {
			s.reportAt(s.nowS-3, "a", v)
		}
	}
	s.run(3, scans)
	first := s.trackOf(v).ID
	s.run(1, scans)
	renamed := s.trackOf(v)
	s.run(20, scans)
	if want := s.finals[1][0].ID; renamed.ID != want || !slices.Equal(renamed.Was, []string{first}) {
		t.Errorf("%s became %s, with was %v; the final has %s", first, renamed.ID, renamed.Was, want)
	}
}

// The live memory began late, and so made an id of its own.
func TestTheLiveMemoryTakesUpTheFinalsName(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(30, radars, v)
	id := s.trackOf(v).ID
	s.live = nil
	s.steadily(12, radars, v)
	s.wantID(v, id)
}

func TestEveryReceiverGivesABroadcastTheSameID(t *testing.T) {
	one, other, v := newSea(t), newSea(t), ship{mmsi: mmsi1}
	one.steadily(1, []string{"a", "ais"}, v)
	other.steadily(1, []string{"ais2"}, v.called("7"))
	other.wantID(v, one.trackOf(v).ID)
}

func TestTwoVesselsWithOneMMSIHaveTwoIDs(t *testing.T) {
	s := newSea(t)
	s.steadily(1, receiver, ship{label: "1", e: 1000, n: 1000, mmsi: mmsi1}, ship{label: "2", e: 2000, n: 1000, mmsi: mmsi1})
	if s.wantTracks(2); s.tracks[0].ID == s.tracks[1].ID {
		t.Errorf("both are %s", s.tracks[0].ID)
	}
}

func TestAMergeKeepsOneIDAndListsTheOther(t *testing.T) {
	s, v := newSea(t), ship{}
	scans := func() {
		s.report([]string{"a", "b"}, v)
		s.report(radarC, ship{e: max(0, min(320, 640-8*float64(s.nowS)))})
	}
	s.run(40, scans)
	before := []string{s.trackOf(v).ID, s.trackOf(ship{e: 320}).ID}
	s.run(45, scans)
	s.wantTracks(1)
	if got := s.trackOf(v); got.ID != before[0] || !slices.Equal(got.Was, before[1:]) {
		t.Errorf("%v became %s, with was %v", before, got.ID, got.Was)
	}
}

func TestAVesselGetsItsIDBackAfterAnOutage(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(20, radarB, v)
	s.steadily(20, radars, v)
	s.steadily(30, radarA, v)
	id := s.trackOf(v).ID
	s.run(60, nil)
	s.wantTracks(0)
	s.steadily(1, radarA, v)
	s.wantID(v, id)
}

func TestNamesPassToAnotherTracker(t *testing.T) {
	old, next, v := newSea(t), newSea(t), ship{ve: 5}
	old.steadily(20, radars, v)
	next.nowS, next.names = old.nowS, []tracking.Name{{ID: old.trackOf(v).ID}}
	for _, source := range old.trackOf(v).Sources {
		next.names[0].Labels = append(next.names[0].Labels, tracking.Label{Site: source.Site, Label: source.Label})
	}
	next.steadily(1, radars, v)
	next.wantID(v, old.trackOf(v).ID)
	next.names = []tracking.Name{{ID: "not an id", Labels: next.names[0].Labels}}
	next.steadily(1, radars, v)
	next.wantID(v, old.trackOf(v).ID)
}

func TestASplitLeavesTheIDWithTheOlderTracksAndTellsTheOther(t *testing.T) {
	for _, side := range []float64{-1, 1} {
		s, v, launch := newSea(t), ship{label: "2"}, ship{label: "1", e: 25 * side}
		s.steadily(20, []string{"a", "b", "c", "copy"}, v)
		id := s.trackOf(v).ID
		for range 14 { // the final sees the split only after 11 s, and must not undo it meanwhile
			s.run(1, func() {
				s.report([]string{"a", "b"}, v, launch)
				s.report([]string{"c", "copy"}, v)
			})
			s.wantID(v, id)
		}
		if got := s.trackOf(launch); !slices.Contains(got.Was, id) {
			t.Errorf("the launch is %+v", got)
		}
	}
}

func TestAnIDGoesWithItsBroadcastBetweenNeighbours(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 60}
	scans := func() {
		s.report(radars, one, other)
		s.report(receiver, ship{e: max(0, min(60, 5*float64(s.nowS-30))), mmsi: mmsi1})
	}
	s.run(30, scans)
	id := s.trackOf(one).ID
	for range 30 {
		s.run(1, scans)
		for _, track := range s.tracks {
			if track.MMSI != 0 && track.ID != id {
				t.Fatalf("in second %d the broadcast is %s, and not %s", s.nowS-1, track.ID, id)
			}
		}
	}
}

// Every site's tracks pass from each vessel to the other, one site after another. A young vessel has no patience to shield it.
func TestTracksThatHaveMovedDoNotBringTheirIDs(t *testing.T) {
	for _, ageS := range []int{7, 30} {
		s, one, other := newSea(t), ship{}, ship{e: 90}
		s.run(ageS, func() { s.report(radars, one.called("1"), other.called("2")) })
		id := s.trackOf(one).ID
		for range 25 {
			s.run(1, func() {
				for k, site := range radars {
					wayM := max(0, min(90, 18*float64(s.nowS-int64(ageS+3*k))))
					s.report([]string{site}, ship{label: "1", e: wayM, n: min(wayM, 90-wayM)}, ship{label: "2", e: 90 - wayM, n: -min(wayM, 90-wayM)})
				}
			})
			s.wantID(one, id)
		}
	}
}

func TestASplitLeavesTheIDWithTheBroadcast(t *testing.T) {
	s, launch, v := newSea(t), ship{label: "1", e: 25}, ship{label: "2"}
	broadcast := func() { s.report(receiver, ship{e: 8, mmsi: mmsi1}) }
	s.run(20, func() {
		s.report(radars, launch)
		broadcast()
	})
	id := s.trackOf(v).ID
	s.run(3, func() {
		s.report(radars, launch, v)
		broadcast()
	})
	s.wantTracks(2)
	s.wantID(v, id)
}

func TestANewGroupYieldsToTheIDOfAnOlderOneThatJoinsIt(t *testing.T) {
	s, v := newSea(t), ship{}
	s.steadily(30, radarA, ship{e: 120})
	id := s.tracks[0].ID
	s.run(12, func() {
		s.report([]string{"b", "c"}, v)
		s.report(radarA, ship{e: max(0, 120-15*float64(s.nowS-30))})
	})
	s.steadily(15, radars, v)
	s.wantTracks(1)
	s.wantID(v, id)
}

// For 11 s the final still has both under one id, and more of its local tracks are now with the other vessel.
func TestAVesselKeepsItsIDUntilTheFinalHasSeenASplit(t *testing.T) {
	s, v := newSea(t), ship{}
	s.steadily(30, radars, v)
	id := s.trackOf(v).ID
	for range 10 {
		s.run(1, func() {
			s.report(radarC, v)
			s.report([]string{"a", "b"}, ship{e: 500})
		})
		s.wantID(v, id)
	}
}

func TestAnEstablishedVesselTakesTheFinalsIDOnlyIfThatLasts(t *testing.T) {
	s, other, v := newSea(t), newSea(t), ship{ve: 5}
	s.steadily(40, radars, v)
	other.run(3, nil)
	other.steadily(37, radars, v)
	id := s.trackOf(v).ID
	s.final = other.final
	s.steadily(finalLagS, radars, v)
	s.wantID(v, id)
	s.steadily(1, radars, v)
	s.wantID(v, other.trackOf(v).ID)
}

// merge has an operator call two ships one vessel.
func (s *sea) merge(one, other ship) {
	s.rulings = []tracking.Ruling{{Parts: [2][]api.ReportID{reportsOf(s.trackOf(one).Sources), reportsOf(s.trackOf(other).Sources)}}}
}

// The older track grows so vague that it joins the other.
func TestAnOlderIDReplacesOnlyAYoungOneInAMerge(t *testing.T) {
	for ageS, replaced := range map[int]bool{5: true, 30: false} {
		s, older, host := newSea(t), ship{e: 600}, ship{label: "2"}
		s.steadily(20, radarA, older)
		id := s.trackOf(older).ID
		s.run(ageS, func() { s.report(radarA, older); s.report([]string{"b", "c"}, host) })
		if !replaced {
			id = s.trackOf(host).ID
		}
		older.sigma = 600
		s.run(6, func() { s.report(radarA, older); s.report([]string{"b", "c"}, host) })
		s.wantTracks(1)
		s.wantID(host, id)
	}
}

func TestAFormerIDIsListedForAMinute(t *testing.T) {
	s, v := newSea(t), ship{}
	s.steadily(20, radars, v)
	sources := s.trackOf(v).Sources
	s.rulings = []tracking.Ruling{{Split: true, Parts: [2][]api.ReportID{reportsOf(sources[:2]), reportsOf(sources[2:])}}}
	listed := func() []string { return slices.Concat(s.tracks[0].Was, s.tracks[1].Was) }
	if s.steadily(60, radars, v); len(listed()) != 1 {
		t.Errorf("within a minute was is %v", listed())
	}
	if s.steadily(2, radars, v); len(listed()) != 0 {
		t.Errorf("after a minute was is %v", listed())
	}
}

// disagree makes the final memory give a ship, which the radars have been reporting, another id. It returns that id.
func (s *sea) disagree(v ship, firstSite string) string {
	other := newSea(s.T)
	other.steadily(1, []string{firstSite}, v)
	other.steadily(int(s.nowS)-2, radars, v)
	s.final = other.final
	return other.trackOf(v).ID
}

func TestAYoungVesselTakesTheFinalsIDAtOnce(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(finalLagS+2, radars, v)
	id := s.disagree(v, "b")
	s.steadily(1, radars, v)
	s.wantID(v, id)
}

func TestAChangedIDStandsUntilTheFinalHasReachedTheChange(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(finalLagS+2, radars, v)
	id := s.disagree(v, "b")
	s.steadily(1, radars, v)
	s.disagree(v, "c")
	s.steadily(finalLagS-1, radars, v)
	s.wantID(v, id)
}

func TestAnIDIsProvisionalUntilTheSlowestFounderIsHeard(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	scans := func() {
		if s.report(radarC, v); s.nowS > 2 {
			s.reportAt(s.nowS-2, "b", v)
		}
		if s.nowS > 6 {
			s.reportAt(s.nowS-6, "a", v)
		}
	}
	s.run(7, scans)
	id := s.trackOf(v).ID
	if s.run(10, scans); id != s.finals[1][0].ID {
		t.Errorf("the id was %s, and the final has %s", id, s.finals[1][0].ID)
	}
}

func TestAGivenIDLeavesTheVesselThatHadIt(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 900}
	s.steadily(5, radars, one, other)
	id := s.trackOf(one).ID
	s.names = []tracking.Name{{ID: id, Labels: []tracking.Label{{Site: "a", Label: "2"}}}}
	s.steadily(1, radars, one, other)
	if s.wantID(other, id); s.trackOf(one).ID == id {
		t.Errorf("both are %s", id)
	}
}

func TestAnIDThatIsGivenTwiceGoesToTheVesselWithMoreOfItsLabels(t *testing.T) {
	const id = "ABCDEFGH"
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", e: 900}
	s.names = []tracking.Name{
		{ID: id, Labels: []tracking.Label{{Site: "a", Label: "1"}}},
		{ID: id, Labels: []tracking.Label{{Site: "a", Label: "2"}, {Site: "b", Label: "2"}}},
	}
	s.steadily(1, radars, one, other)
	s.wantID(other, id)
}

// The local tracks of a vessel that is new to the live memory have all only just come to it, and must still be heard.
func TestAProvisionalIDGivesWayToTheFinalsInASecond(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(30, radars, v)
	s.live = nil
	id := s.disagree(v, "b")
	s.steadily(2, radars, v)
	s.wantID(v, id)
}

// The final has taken the tracks of a and b for another vessel's, and those have ended since.
func TestEndedTracksDoNotBringTheirID(t *testing.T) {
	s, other, v := newSea(t), newSea(t), ship{}
	ending, lasting := []string{"a", "b"}, []string{"c", "copy"}
	scans := func(s *sea, ended ship) func() {
		return func() {
			if s.report(lasting, v); s.nowS <= 2 {
				s.report(ending, ended)
			} else {
				s.report(ending)
			}
		}
	}
	other.run(finalLagS+2, scans(other, ship{e: 900}))
	s.run(finalLagS+2, scans(s, v))
	s.final = other.final
	s.run(1, scans(s, v))
	s.wantID(v, other.trackOf(v).ID)
}

// After two changes of label, the only former one that is remembered is one that the final still has for a vessel that is gone.
func TestAReusedLabelDoesNotBringItsFormerVesselsID(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(1, radars, ship{label: "reused", n: 5000})
	s.steadily(6, radars, v)
	id := s.trackOf(v).ID
	s.steadily(3, radars, v.called("reused"))
	for range 10 {
		s.steadily(1, radars, v.called("last"))
		s.wantID(v, id)
	}
}

// Site b falls silent first, so its local track is the first to be forgotten.
func TestAVesselGetsItsIDBackFromWhicheverSiteEndsALongOutage(t *testing.T) {
	for _, first := range [][]string{radarA, radarB} {
		s, v := newSea(t), ship{ve: 5}
		s.steadily(30, radars, v)
		s.steadily(2, radarA, v)
		id := s.trackOf(v).ID
		s.run(120, nil)
		s.steadily(14, first, v)
		s.wantID(v, id)
	}
}

package tracking_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
)

func TestIDsStayWithVesselsWhoseLabelsSwap(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 35, ve: 5}
	s.steadily(20, radarA, one, other)
	id := s.trackOf(one).ID
	s.steadily(1, radarA, one.called("2"), other.called("1"))
	s.wantID(one, id)
	s.wantSources(s.trackOf(one), "a:2")
}

func TestAChangedLabelContinuesItsTrack(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(20, radarA, v)
	id := s.trackOf(v).ID
	s.steadily(1, radarA, v.called("a label too long to be its own key"))
	s.wantTracks(1)
	s.wantID(v, id)
	s.wantSources(s.trackOf(v), "a:a label too long to be its own key")
}

func TestAReusedLabelIsAnotherVessel(t *testing.T) {
	s, v, far := newSea(t), ship{ve: 5}, ship{e: 9000, ve: 5}
	s.steadily(20, radars, v)
	id := s.trackOf(v).ID
	s.run(1, func() {
		s.report(radarA, far)
		s.report([]string{"b", "c"}, v)
	})
	s.wantID(v, id)
	s.wantSources(s.trackOf(v), "b:1", "c:1")
}

// Its errors are new in every scan, so that a report is often nearer to a neighbour's last one than to its own.
func TestAJumpySitesLabelsAreBelieved(t *testing.T) {
	s := newSea(t)
	s.run(200, func() {
		step := float64(s.nowS % 2 * 30)
		s.report(radarA, ship{label: "1", n: -step}, ship{label: "2", n: 40 + step})
	})
	id := s.trackOf(ship{n: 10}).ID
	s.steadily(1, radarA, ship{label: "1", n: 35}, ship{label: "2", n: 5})
	s.wantID(ship{n: 45}, id)
}

func TestALateScanIsReadOnceAndOnlyForWhatIsNew(t *testing.T) {
	s, v, other := newSea(t), ship{mmsi: mmsi1}, ship{label: "2", e: 3000, mmsi: mmsi1 + 1}
	s.steadily(3, receiver, v)
	s.run(1, func() { s.reportAt(2, "ais", other) })
	s.run(1, func() { s.reportAt(0, "ais", ship{e: 40, mmsi: mmsi1}) })
	s.wantTracks(2)
	if got := s.trackOf(v).Sources; len(got) != 1 || got[0].TimeMs != msAt(3) {
		t.Errorf("the sources are %+v", got)
	}
}

func TestASlowRadarKeepsItsTracksBetweenScans(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.run(90, func() {
		if s.nowS%12 == 1 {
			s.report(radarA, v)
		}
	})
	for second := int64(14); second < 79; second++ {
		if tracks := s.finals[second]; len(tracks) != 1 || tracks[0].Flags != api.Dark|api.Unchecked {
			t.Fatalf("the final of second %d is %+v", second, tracks)
		}
	}
}

func TestAHungTrackerIsLeftOut(t *testing.T) {
	s, fleet := newSea(t), []ship{{label: "1", ve: 5}, {label: "2", n: 1000, ve: 5}, {label: "3", n: 2000, ve: 5}}
	s.steadily(20, radars, fleet...)
	s.run(20, func() {
		s.report([]string{"b", "c"}, fleet...)
		hung := append([]ship(nil), fleet...)
		for k := range hung {
			hung[k].e = 5 * float64(20-s.nowS)
		}
		s.report(radarA, hung...)
	})
	s.wantTracks(3)
	s.wantSources(s.trackOf(fleet[0]), "b:1", "c:1")
	if audit := s.final.Audit(s.sites)[0]; !audit.Suspect {
		t.Errorf("its audit is %+v", audit)
	}
}

func TestAnIgnoredSiteLeavesThePictureAtOnce(t *testing.T) {
	s, v, ghost := newSea(t), ship{}, ship{label: "2", e: 5000}
	scans := func() {
		s.report(radarA, v, ghost)
		s.report(radarB, v)
	}
	s.run(20, scans)
	s.wantTracks(2)
	s.sites[0].Ignored = true
	s.run(1, scans)
	s.wantTracks(1)
	s.wantSources(s.trackOf(v), "b:1")
}

func TestATrackThatJumpsStaysWithItsVesselAtNoWeight(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(20, radars, v)
	s.run(1, func() {
		s.report([]string{"b", "c"}, v)
		s.report(radarA, ship{n: 600, ve: 5})
	})
	s.wantTracks(1)
	s.wantSources(s.trackOf(v), "b:1", "c:1", "a:1")
}

func TestALoneTrackDoesNotTakeItsIDFarAway(t *testing.T) {
	s, far := newSea(t), ship{e: 9000, ve: 5}
	s.steadily(20, radarA, ship{ve: 5})
	id := s.tracks[0].ID
	if s.steadily(1, radarA, far); s.trackOf(far).ID == id {
		t.Error("the id went with the label")
	}
}

func TestALateReportUnderAFormerLabelIsNoNewSource(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(20, radarA, v)
	s.run(1, nil)
	s.steadily(1, radarA, v.called("2"))
	s.run(1, func() { s.reportAt(21, "a", v) })
	s.wantSources(s.trackOf(v), "a:2")
}

func TestAReceiversNewMMSIIsAnotherVessel(t *testing.T) {
	s := newSea(t)
	s.steadily(1, receiver, ship{label: "1", mmsi: mmsi1})
	s.steadily(1, receiver, ship{label: "2", mmsi: mmsi1 + 1})
	s.wantTracks(2)
}

func TestTracksThatNeverMovedAreNotTakenForHung(t *testing.T) {
	s := newSea(t)
	s.run(10, func() {
		e := -5 * float64(s.nowS)
		s.report(radarA, ship{label: "1", e: e, ve: 5}, ship{label: "2", e: e, n: 900, ve: 5}, ship{label: "3", e: e, n: 1800, ve: 5})
	})
	if s.wantTracks(3); s.tracks[0].Flags != api.Dark|api.Unchecked {
		t.Errorf("the track is %+v", s.tracks[0])
	}
}

func TestAVesselDoesNotCoastOnASiteThatLeftItLongAgo(t *testing.T) {
	s, v, other := newSea(t), ship{ve: 5}, ship{label: "2", n: 5000}
	s.steadily(20, radars, v)
	s.steadily(40, radarA, v)
	if labels := tracking.Export(s.live, s.sites, tracking.EveryTrack).Vessels[0].Tracks; len(labels) != 1 {
		t.Errorf("its labels are still %v", labels)
	}
	s.steadily(6, radarA, other)
	s.wantSources(s.trackOf(v), "a:1")
}

func TestAnOutageDoesNotMakeASiteSeemSlow(t *testing.T) {
	s, v, other := newSea(t), ship{ve: 5}, ship{label: "2", n: 5000}
	s.steadily(20, radarA, v, other)
	s.run(40, nil)
	s.steadily(1, radarA, v, other)
	s.steadily(4, radarA, other)
	s.wantFlags(v, api.Dark|api.Coasting|api.Reacquired)
}

func TestAReceiversTrackIsDarkUnlessItIsOfATransponder(t *testing.T) {
	s, nameless := newSea(t), ship{label: "2", e: 900, status: api.Some[uint8](0)}
	s.steadily(1, receiver, ship{})
	s.wantFlags(ship{}, api.Dark)
	s.steadily(1, receiver, ship{}, nameless)
	s.wantFlags(nameless, 0)
}

func TestABroadcastKeepsItsIDThroughATurnBetweenTwoFixes(t *testing.T) {
	s, both := newSea(t), []string{"ais", "ais2"}
	eastward, northward := ship{ve: 14, mmsi: mmsi1}, ship{e: 14 * 10, n: -14 * 10, vn: 14, mmsi: mmsi1}
	s.steadily(1, both, eastward)
	s.run(29, nil)
	id := s.trackOf(eastward).ID
	s.steadily(1, both, northward)
	s.run(finalLagS+3, nil)
	s.wantTracks(1)
	s.wantID(northward, id)
}

func TestReceiversThatDisagreeALittleAboutOneMMSIShowOneVessel(t *testing.T) {
	s, v := newSea(t), ship{ve: 3, mmsi: mmsi1}
	s.steadily(10, receiver, v)
	s.run(3, func() {
		s.report(receiver, v)
		s.report([]string{"ais2"}, ship{n: 110, vn: 5, mmsi: mmsi1})
	})
	s.wantTracks(1)
}

package tracking_test

import (
	"slices"
	"testing"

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
		s.report(radarC, ship{e: max(0, 400-8*float64(s.nowS))})
	}
	s.run(10, scans)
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
	next.nowS, next.names = old.nowS, old.live.Names(old.sites)
	next.steadily(1, radars, v)
	next.wantID(v, old.trackOf(v).ID)
	next.names = []tracking.Name{{ID: "not an id", Labels: next.names[0].Labels}}
	next.steadily(1, radars, v)
	next.wantID(v, old.trackOf(v).ID)
}

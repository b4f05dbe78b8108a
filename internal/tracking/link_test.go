package tracking_test

import (
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// dropCaches leaves both memories only what their fleets have.
func (s *sea) dropCaches() {
	s.live = tracking.Import(tracking.Export(s.live, s.sites, tracking.EveryTrack), s.sites)
	s.final = tracking.Import(tracking.Export(s.final, s.sites, tracking.EveryTrack), s.sites)
}

func TestAnUndoneMergeLeavesThePictureAsIfItHadNeverBeenMade(t *testing.T) {
	one, other := ship{label: "1", ve: 5}, ship{label: "2", n: 400, ve: 5}
	merged, plain := newSea(t), newSea(t)
	run := func(seconds int) {
		for _, s := range []*sea{merged, plain} {
			s.run(seconds, func() {
				s.report(radarA, one, other)
				s.report([]string{"b", "c"}, one)
				s.report(receiver, other.sending(mmsi1))
			})
		}
	}
	run(20)
	merged.merge(one, other)
	run(90)
	merged.wantTracks(1)
	if got := merged.tracks[0]; got.ID != plain.trackOf(other).ID || got.MMSI != mmsi1 || !slices.Equal(got.Was, []string{plain.trackOf(one).ID}) {
		t.Errorf("the merged track is %+v", got)
	}
	merged.rulings = nil
	for range 2 * finalLagS {
		if run(1); !reflect.DeepEqual(merged.tracks, plain.tracks) {
			t.Fatalf("the tracks are\n%+v, and without the merge\n%+v", merged.tracks, plain.tracks)
		}
	}
	if second := merged.nowS - 1 - finalLagS; !reflect.DeepEqual(merged.finals[second], plain.finals[second]) {
		t.Error("the finals differ")
	}
}

func TestLinkedVesselsKeepTheirOwnIDsThroughADroppedCache(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 400, ve: 5}
	s.steadily(20, radars, one, other)
	other.label = "3" // so that its id cannot be made again
	s.steadily(20, radars, one, other)
	ids := []string{s.trackOf(one).ID, s.trackOf(other).ID}
	s.merge(one, other)
	s.steadily(80, radars, one, other)
	s.dropCaches()
	s.steadily(1, radars, one, other)
	s.wantTracks(1)
	s.wantID(one, ids[0])
	s.rulings = nil
	s.steadily(1, radars, one, other)
	s.wantID(one, ids[0])
	s.wantID(other, ids[1])
}

func TestAMergedTrackKeepsItsIDWhenTheVesselThatNamedItEnds(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 400, ve: 5}
	s.steadily(20, radars, one, other)
	id := s.trackOf(one).ID
	s.merge(one, other)
	s.steadily(20, radars, one, other)
	for range 200 {
		s.steadily(1, radars, other)
		s.wantTracks(1)
		if live, final := s.tracks[0], s.finals[s.nowS-1-finalLagS][0]; live.ID != id || final.ID != id || (live.Flags|final.Flags)&api.Reacquired != 0 {
			t.Fatalf("in second %d, %s is %s %v, and in the final %s %v", s.nowS, id, live.ID, live.Flags, final.ID, final.Flags)
		}
	}
	s.wantID(other, id)
}

func TestAShipKeepsItsIDWhenItsRadarsAreSplitOffAndWhenThatIsUndone(t *testing.T) {
	for first := range 2 {
		s, v := newSea(t), ship{ve: 5}
		scans := func() { s.report(radars, v); s.report(receiver, v.sending(mmsi1)) }
		s.run(30, scans)
		before, split := s.trackOf(v), tracking.Ruling{Split: true}
		split.Parts[first], split.Parts[1-first] = reportsOf(before.Sources[3:]), reportsOf(before.Sources[:3])
		for _, rulings := range [][]tracking.Ruling{{split}, nil} {
			s.rulings = rulings
			for range 80 {
				s.run(1, scans)
				for _, track := range slices.Concat(s.tracks, s.finals[s.nowS-1-finalLagS]) {
					if (track.ID == before.ID) != (track.MMSI == mmsi1) {
						t.Fatalf("in second %d, %s has the MMSI %d, and the ship was %s", s.nowS, track.ID, track.MMSI, before.ID)
					}
				}
			}
			s.wantTracks(1 + len(rulings))
		}
	}
}

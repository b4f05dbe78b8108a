package tracking_test

import (
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
)

func (s *sea) wantReacquired(v ship, want bool) {
	s.Helper()
	if track := s.trackOf(v); track.Flags&api.Reacquired != 0 != want {
		s.Fatalf("in second %d the flags are %v", s.nowS-1, track.Flags)
	}
}

func TestAShipIsReacquiredUntilItBroadcastsAgain(t *testing.T) {
	s, v := newSea(t), ship{}
	s.report(receiver, v.sending(mmsi1))
	s.steadily(30, radars, v)
	s.run(60, nil)
	s.steadily(40, radars, v)
	s.wantReacquired(v, true)
	s.report(receiver, v.sending(mmsi1))
	for range 30 {
		s.steadily(1, radars, v)
		s.wantReacquired(v, false)
	}
}

func TestADarkVesselIsReacquiredForTenMinutesThoughCachesAreDropped(t *testing.T) {
	s, v := newSea(t), ship{}
	s.steadily(30, radars, v)
	s.run(60, nil)
	for range 6 {
		s.steadily(99, radars, v)
		s.wantReacquired(v, true)
		s.dropCaches()
	}
	s.steadily(10+finalLagS, radars, v)
	s.wantReacquired(v, false)
}

// The one radar that is back has exchanged the labels of two boats, and is too vague to tell them apart.
func TestAfterAShortOutageASecondSiteDecides(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 120, ve: 5}
	s.steadily(30, radars, one, other)
	ids := []string{s.trackOf(one).ID, s.trackOf(other).ID}
	s.run(20, nil)
	exchanged := []ship{one.called("2"), other.called("1")}
	exchanged[0].sigma, exchanged[1].sigma = 60, 60
	for range 30 {
		s.steadily(1, radarA, exchanged...)
		for _, track := range s.tracks {
			if track.Flags&api.Reacquired == 0 && len(track.MaybeWas) == 0 {
				t.Fatalf("in second %d, %s shows no doubt", s.nowS-1, track.ID)
			}
		}
	}
	s.run(40, func() { s.report(radarA, exchanged...); s.report([]string{"b", "c"}, one, other) })
	for k, v := range []ship{one, other} {
		s.wantID(v, ids[k])
		s.wantReacquired(v, false)
	}
}

// They were abreast, and come back one behind the other.
func TestVesselsThatCannotBeToldApartListBothIDs(t *testing.T) {
	s, far := newSea(t), ship{label: "3", n: 5000, ve: 5}
	s.steadily(30, radars, ship{label: "1", n: -60, ve: 5}, ship{label: "2", n: 60, ve: 5})
	ids := []string{s.tracks[0].ID, s.tracks[1].ID}
	s.run(120, nil)
	one, other := ship{label: "8", e: -60, ve: 5}, ship{label: "9", e: 60, ve: 5}
	s.steadily(30, radars, one, other, far)
	s.dropCaches()
	s.steadily(30, radars, one, other, far)
	for v, want := range map[ship][]string{one: ids, other: ids, far: nil} {
		if got := slices.Sorted(slices.Values(s.trackOf(v).MaybeWas)); !slices.Equal(got, want) {
			t.Errorf("ship %s may have been %v, want %v", v.label, got, want)
		}
	}
}

func TestADarkVesselThatComesOutOfAShadowListsItsFormerID(t *testing.T) {
	s, v, far := newSea(t), ship{label: "1", ve: 5}, ship{label: "2", n: 5000}
	s.steadily(30, radars, v, far)
	id := s.trackOf(v).ID
	s.steadily(150, radars, far)
	s.steadily(20, radars, v.called("3"), far)
	if got := s.trackOf(v); !slices.Equal(got.MaybeWas, []string{id}) {
		t.Errorf("%s is now %s, and may have been %v", id, got.ID, got.MaybeWas)
	}
	s.wantReacquired(far, false)
}

func TestAFastCraftThatTurnsAboutInAnOutageListsItsFormerID(t *testing.T) {
	s, far := newSea(t), ship{label: "3", n: 9000, ve: 5}
	s.steadily(30, radars, ship{label: "1", ve: 20})
	id, back := s.tracks[0].ID, ship{label: "2", e: 1400, ve: -20}
	s.run(115, nil)
	s.steadily(20, radars, back, far)
	if got := s.trackOf(back); !slices.Equal(got.MaybeWas, []string{id}) || s.trackOf(far).MaybeWas != nil {
		t.Errorf("%s is now %s, which may have been %v; and one out of its reach %v", id, got.ID, got.MaybeWas, s.trackOf(far).MaybeWas)
	}
}

func TestACraftThatComesOutOfAShipsTrackGetsItsIDBack(t *testing.T) {
	s, liner, craft := newSea(t), ship{label: "1"}, ship{label: "2", e: -160, ve: 4, sigmaMps: 2}
	sail := func(seconds int, seen ...ship) {
		s.run(seconds, func() {
			s.report(receiver, liner.sending(mmsi1))
			s.report(radarA, liner)
			s.report([]string{"b", "c"}, seen...)
		})
	}
	sail(20, craft)
	id := s.trackOf(craft).ID
	sail(20, craft)
	s.wantTracks(1)
	s.wantReacquired(liner, false)
	s.run(130, nil)
	sail(20, craft.called("7"), liner)
	s.wantID(craft, id)
}

// The labels lead the craft's id to a stranger far off its course, while it comes back under others.
func TestANewIDListsOneThatItsLabelsHaveLedElsewhere(t *testing.T) {
	s, craft := newSea(t), ship{label: "1", ve: 12}
	s.steadily(30, radars, craft)
	former := s.trackOf(craft).ID
	s.run(100, nil)
	turned, stranger := ship{label: "2", e: 720, ve: -12}, ship{label: "1", n: 900}
	s.steadily(25, radars, turned, stranger)
	s.wantID(stranger, former)
	if track := s.trackOf(turned); !slices.Contains(track.MaybeWas, former) {
		t.Errorf("the craft was %s, and lists %v", former, track.MaybeWas)
	}
}

func TestANewIDWithMoreCandidatesThanItListsIsReacquired(t *testing.T) {
	for missing, cutShort := range map[int]bool{10: false, 11: true} {
		s, newcomer := newSea(t), ship{label: "new", n: -900, vn: 14}
		var boats []ship
		for k := range missing {
			boats = append(boats, ship{label: strconv.Itoa(k), e: 100 * float64(k-5), n: 200})
		}
		s.steadily(30, radars, boats...)
		s.steadily(20, radars) // they scan on, since after an outage any newcomer is flagged
		s.steadily(20, radars, newcomer)
		if s.wantReacquired(newcomer, cutShort); len(s.trackOf(newcomer).MaybeWas) != 10 {
			t.Errorf("of %d boats it lists %v", missing, s.trackOf(newcomer).MaybeWas)
		}
	}
}

package kin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
)

// sea steps a record. A track's latitude is its place in metres.
type sea struct {
	Record
	nowMs       int64
	lost        []api.Track
	firstSeenMs map[string]int64
}

func (s *sea) after(seconds int64, tracks ...api.Track) {
	second := Second{TimeMs: s.nowMs + 1000*seconds, BeforeMs: s.nowMs, Tracks: tracks, Lost: func(int64) []api.Track { return slices.Clone(s.lost) }}
	second.IsNew = func(string) bool { return true }
	second.FirstSeenMs = func(id string) int64 { return cmp.Or(s.firstSeenMs[id], second.TimeMs) }
	second.DistanceM = func(a, b *api.State) float64 { return math.Abs(a.Lat - b.Lat) }
	s.Record, s.nowMs = s.After(second), second.TimeMs
}

func (s *sea) kinOf(mmsi uint32) map[string]api.Period {
	return Of(s.Links, func(had uint32, _ string) api.Period {
		if had == mmsi {
			return Always
		}
		return api.Period{}
	})
}

// A-1000, A-1006
func TestAGuessLastsUntilTheVesselIsShownElsewhere(t *testing.T) {
	s := sea{nowMs: 1e6}
	s.after(1, api.Track{ID: "A", MMSI: 7, Identity: api.Own, Was: []string{"DARK"}})
	s.after(30, api.Track{ID: "B", MaybeWas: []string{"A"}})
	guessedMs := s.nowMs
	s.after(30*86400, api.Track{ID: "B"}, api.Track{ID: "C", MaybeWas: []string{"B"}})
	if got := s.kinOf(7); len(got) != 3 || got["DARK"] != Always || got["B"] != Always {
		t.Errorf("after a month, its ids are %v", got)
	}
	s.after(1, api.Track{ID: "B"}, api.Track{ID: "D", MMSI: 7, Identity: api.Own, State: api.State{Lat: 2000}})
	if got, want := s.kinOf(7)["B"], (api.Period{FromMs: guessedMs - leadMs, ToMs: s.nowMs}); got != want {
		t.Errorf("B may have been it in %v, want %v", got, want)
	}
}

func TestPiecesTakeNoLastingRoomAndAFullRecordSaysSo(t *testing.T) {
	s, ship := sea{nowMs: 1e6}, api.Track{ID: "A", MMSI: 7, Identity: api.Own}
	for k := range 1000 {
		s.after(10, ship, api.Track{ID: fmt.Sprint("P", k), PartOf: "A"})
	}
	if len(s.Links) > 100 || len(s.ForgottenMs) > 0 {
		t.Errorf("pieces leave %d links, and %v", len(s.Links), s.ForgottenMs)
	}
	firstMs := s.nowMs + 60_000
	for minute := range mostLinks/1000 + 2 {
		var friends []api.Track
		for k := range 1000 {
			friends = append(friends, api.Track{ID: fmt.Sprintf("F%02d%03d", minute, k), Identity: api.Friend})
		}
		s.after(60, friends...)
	}
	if s.ForgottenMs[api.Friend] < firstMs || s.ForgottenMs[api.Own] != 0 || s.kinOf(7)["A"] != Always || len(s.Links) > mostLinks+100 {
		t.Errorf("a full record has %d links, and has forgotten %v", len(s.Links), s.ForgottenMs)
	}
}

// K-1003
func TestANewDarkTrackWithinReachOfAClassedVesselMayBeIt(t *testing.T) {
	at := func(id string, placeM float64) api.Track {
		return api.Track{ID: id, State: api.State{Lat: placeM}, Sources: []api.Source{{}}}
	}
	s := sea{nowMs: 1e6}
	boat := api.Track{ID: "A", MMSI: 7, Identity: api.Own, SeenMs: s.nowMs + 1000}
	s.after(1, boat, at("BESIDE", 50), at("CLEAR", 400), api.Track{ID: "MANUAL"})
	s.lost = []api.Track{boat}
	s.after(100, at("FAR", 3000), at("REACHED", 900))
	if got := s.kinOf(7); len(got) != 3 || got["BESIDE"] != Always || got["REACHED"] != Always {
		t.Errorf("its ids are %v", got)
	}
}

// A-2384
func TestAGuessOutlastsAChangeOfID(t *testing.T) {
	s := sea{nowMs: 1e6, firstSeenMs: map[string]int64{"OLDER": 1}}
	s.after(1, api.Track{ID: "A", MMSI: 7, Identity: api.Own})
	s.after(30, api.Track{ID: "B", MaybeWas: []string{"A"}})
	heir := api.Track{ID: "C", Was: []string{"B"}}
	s.after(600, heir, api.Track{ID: "OLDER", Was: []string{"B"}})
	if got := s.kinOf(7); got["C"] != Always || got["OLDER"] == Always {
		t.Errorf("its ids are %v", got)
	}
	for range 2 {
		s.after(1, heir, api.Track{ID: "D", MMSI: 7, Identity: api.Own, State: api.State{Lat: 2000}})
	}
	if got := s.kinOf(7)["C"]; got.ToMs != s.nowMs-1000 {
		t.Errorf("with the vessel shown elsewhere, C may have been it in %v", got)
	}
}

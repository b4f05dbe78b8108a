package scope

import (
	"encoding/json"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/kin"
)

// The port lies between 0 and 1 on both axes.
func portSight() *Sight {
	facts := Facts{
		Zones:   []api.Zone{{ID: "port", Polygon: [][2]float64{{0, 0}, {1, 0}, {1, 1}, {0, 1}}}},
		Classed: map[api.Class]Vessels{api.Own: {IDs: []string{"OWN"}, MMSI: []uint32{0, 7}}, api.Friend: {IDs: []string{"A"}}},
	}
	return facts.Sight(api.Scope{Zones: []string{"port"}, Hide: []api.Class{api.Own}})
}

func TestAPictureKeepsNoTraceOfAHiddenVessel(t *testing.T) {
	in := api.State{Lat: 0.5, Lon: 0.5}
	var got []string
	for _, track := range portSight().Picture(&api.Picture{Tracks: []api.Track{
		{ID: "A", State: in},
		{ID: "B", State: in, Was: []string{"OWN"}},
		{ID: "C", State: in, MaybeWas: []string{"X", "OWN"}},
		{ID: "D", State: in, PartOf: "OWN"},
		{ID: "E", State: in, MMSI: 7},
		{ID: "F", State: in, PartOf: "E"},
		{ID: "G", State: in, Identity: api.Own},
		{ID: "H", State: in, PartOf: "G"},
		{ID: "I", State: api.State{Lat: 1.5, Lon: 0.5}},
		{ID: "J", State: in, PartOf: "I"},
		{ID: "K", State: in, PartOf: "A"},
		{ID: "OWN", State: in},
	}}).Tracks {
		got = append(got, track.ID+track.PartOf)
	}
	if strings.Join(got, " ") != "A J KA" {
		t.Errorf("the tracks, with what each is a part of, are %v", got)
	}
}

func TestAnAlertIsShownOnlyAsFarAsItsVesselsAre(t *testing.T) {
	places := map[string]Place{"A": {0.5, 0.5}, "B": {0.5, 0.5}, "OWN": {0.5, 0.5}, "OUT": {1.5, 0.5}, "OUT2": {1.5, 0.5}}
	for name, c := range map[string]struct {
		alert api.Alert
		want  string
	}{
		"a pair":               {api.Alert{Kind: api.AlertCollision, Tracks: []string{"A", "B"}}, "A B"},
		"with a hidden one":    {api.Alert{Kind: api.AlertCollision, Tracks: []string{"A", "OWN"}}, ""},
		"with one outside":     {api.Alert{Kind: api.AlertCollision, Tracks: []string{"A", "OUT"}}, "A"},
		"with an unnamed one":  {api.Alert{Kind: api.AlertRendezvous, Tracks: []string{"A"}}, ""},
		"a forgotten one":      {api.Alert{Kind: api.AlertLost, Tracks: []string{"GONE"}}, ""},
		"one that has left":    {api.Alert{Kind: api.AlertAISOff, Tracks: []string{"OUT"}, Latest: &api.Situation{Tracks: []string{"OUT"}, Lat: 1.5, Lon: 0.5, Located: true}}, "OUT"}, // A-1003
		"a pair that has left": {api.Alert{Kind: api.AlertCollision, Tracks: []string{"OUT", "OUT2"}, Latest: &api.Situation{Tracks: []string{"OUT", "OUT2"}, Lat: 1.5, Lon: 0.5, Located: true}}, "OUT"},
		"a forgotten caller":   {api.Alert{Kind: api.AlertDistress, Tracks: []string{"GONE"}}, "GONE"}, // A-1004
		"a hidden caller":      {api.Alert{Kind: api.AlertDistress, Caller: &api.Caller{MMSI: 7}}, ""},
		"a call at a site":     {api.Alert{Kind: api.AlertDistress, Caller: &api.Caller{MMSI: 8}, Located: api.Answer{No: true}}, ""},
		"another zone":         {api.Alert{Kind: api.AlertZone, Tracks: []string{"A"}, Zone: "range"}, ""},
		"a list":               {api.Alert{Kind: api.AlertListed, Tracks: []string{"A"}}, ""},
	} {
		c.alert.Lat, c.alert.Lon, c.alert.Reason, c.alert.Witness, c.alert.Acknowledged = 0.5, 0.5, "secret", "secret", &api.Signature{By: "secret"}
		got, shown := api.Alert{}, portSight().ShowsAlert(&c.alert, places)
		if shown {
			got = portSight().Alert(&c.alert, places)
		}
		if text, _ := json.Marshal(got); shown != (c.want != "") || strings.Join(got.Tracks, " ") != c.want || strings.Contains(string(text), "secret") || shown && got.Lat != 0.5 {
			t.Errorf("%s: shown is %t, as %s", name, shown, text)
		}
	}
}

// R-1002: remote tracks follow the others, so a picture is in no one order.
func TestAPieceFindsItsShipAmongRemoteTracks(t *testing.T) {
	in := api.State{Lat: 0.5, Lon: 0.5}
	tracks := []api.Track{{ID: "P", State: in, PartOf: "S"}, {ID: "Q", State: in, PartOf: "T"}, {ID: "S", State: in}, {ID: "T", State: in, MMSI: 7}}
	for id := range strings.SplitSeq("ABCDEFGH", "") {
		tracks = append(tracks, api.Track{ID: id})
	}
	if got := portSight().Picture(&api.Picture{Tracks: tracks}).Tracks; len(got) != 2 || got[0].PartOf != "S" {
		t.Errorf("the tracks are %+v", got)
	}
}

// A-1004
func TestAFloodOfCallsReachesEveryScopeWithoutItsMast(t *testing.T) {
	flood := &api.Alert{Kind: api.AlertDistress, Lat: 5, Lon: 5, Holds: api.Period{FromMs: 1, ToMs: 2}}
	if got := portSight().Alert(flood, nil); !portSight().ShowsAlert(flood, nil) || got.Lat == 5 || !got.Located.No {
		t.Errorf("it is shown as %+v", got)
	}
}

func TestAGuessHidesATrackButNotItsCall(t *testing.T) {
	sight := portSight().Knowing([]kin.Link{{ID: "G", Of: "OWN", Guess: true}})
	alert, places := &api.Alert{Kind: api.AlertLost, Tracks: []string{"G"}, Lat: 0.5, Lon: 0.5}, map[string]Place{"G": {0.5, 0.5}}
	if sight.ShowsAlert(alert, places) {
		t.Error("its alert is shown")
	}
	if alert.Kind = api.AlertDistress; !sight.ShowsAlert(alert, places) || len(sight.Alert(alert, places).Tracks) > 0 {
		t.Error("its call must be shown, without the track")
	}
}

func TestAnAlertThatWasNeverInTheWatersIsNotShown(t *testing.T) {
	for kind := range sharedAlerts {
		alert := api.Alert{Kind: kind, Tracks: []string{"A", "B"}[:sharedAlerts[kind].tracks], Zone: "port", Lat: 1.5, Lon: 0.5}
		if portSight().ShowsAlert(&alert, map[string]Place{"A": {0.5, 0.5}, "B": {0.5, 0.5}}) {
			t.Errorf("an alert of %s is shown", kind)
		}
	}
}

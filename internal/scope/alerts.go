package scope

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"coastpic/api"
)

// Place is where a vessel was last measured.
type Place struct{ Lat, Lon float64 }

// sharedAlerts gives the kinds that are about vessels and tell nothing of the sensors or the lists, each with its number of tracks.
// An alert's own reason may name any vessel, zone or site, so each kind also has plain words.
var sharedAlerts = map[api.AlertKind]struct {
	tracks int
	words  string
}{
	api.AlertDistress:   {1, "in distress"},
	api.AlertCollision:  {2, "a risk of collision"},
	api.AlertRendezvous: {2, "a meeting at sea"},
	api.AlertZone:       {1, "has entered a zone"},
	api.AlertAISOff:     {1, "has stopped broadcasting"},
	api.AlertAnchor:     {1, "is dragging its anchor"},
	api.AlertLost:       {1, "is no longer measured"},
}

func callerOf(a *api.Alert) (mmsi uint32) {
	if a.Caller != nil {
		mmsi = a.Caller.MMSI
	}
	return mmsi
}

// HidesAlert reports whether an alert is about a hidden vessel, wherever it lies.
func (s *Sight) HidesAlert(a *api.Alert) bool {
	if a.Kind == api.AlertDistress { // no guess withholds a call
		return s.Hides("", callerOf(a)) || s.HidesKin(a.Tracks...) || s.HidesKin(a.AtLatest().Tracks...)
	}
	s = s.During(a.RaisedMs, cmp.Or(a.EndedMs, math.MaxInt64))
	return s.Hides("", callerOf(a), a.Tracks...) || s.Hides("", 0, a.AtLatest().Tracks...)
}

// ShowsAlert is for one whose copies have been folded into it: what is left of an alert no longer tells one call from the next.
func (s *Sight) ShowsAlert(a *api.Alert, places map[string]Place) bool {
	kind, shared := sharedAlerts[a.Kind]
	if _, within := s.placeOf(a); !within || !shared || s.HidesAlert(a) || a.Kind == api.AlertZone && !slices.Contains(s.Zones, a.Zone) {
		return false
	}
	if a.Kind == api.AlertDistress {
		return true
	}
	if a.EndedMs != 0 && s.Knows(a.EndedMs) != nil {
		return false
	}
	// A vessel that has no place is forgotten. It may have been put on a list since.
	latest, forgotten := a.AtLatest(), func(id string) bool { return places[id] == Place{} }
	known := len(latest.Tracks) == kind.tracks && !slices.ContainsFunc(slices.Concat(a.Tracks, latest.Tracks), forgotten)
	return (known || len(s.Hide) == 0) && len(s.named(a, places)) > 0
}

// placeOf gives the newest of an alert's places that lies in the waters. So an alert stays with a scope that its vessel leaves.
func (s *Sight) placeOf(a *api.Alert) (_ Place, within bool) {
	if holdsCalls(a) { // they may lie anywhere, and it lies at a mast
		if len(s.Waters) > 0 {
			return Place{s.Waters[0].Polygon[0][1], s.Waters[0].Polygon[0][0]}, true
		}
		return Place{math.Round(a.Lat*10) / 10, math.Round(a.Lon*10) / 10}, true
	}
	latest := a.AtLatest()
	if latest.Located && s.Covers(latest.Lat, latest.Lon) {
		return Place{latest.Lat, latest.Lon}, true
	}
	for _, call := range latest.Calls {
		if call.Lat.Given && s.Covers(call.Lat.Value, call.Lon.Value) {
			return Place{call.Lat.Value, call.Lon.Value}, true
		}
	}
	return Place{a.Lat, a.Lon}, !a.Located.No && s.Covers(a.Lat, a.Lon)
}

func holdsCalls(a *api.Alert) bool { return a.Holds != api.Period{} }

// named leaves out the one of a pair that lies outside the waters, unless the alert was raised on it within them.
func (s *Sight) named(a *api.Alert, places map[string]Place) []string {
	tracks := append([]string{}, a.AtLatest().Tracks...)
	if a.Kind == api.AlertDistress { // it may be on a track that is hidden for a guess
		return slices.DeleteFunc(tracks, func(id string) bool { return s.At(cmp.Or(a.EndedMs, math.MaxInt64)).Hides("", 0, id) })
	}
	if sharedAlerts[a.Kind].tracks == 1 {
		return tracks
	}
	tracks = slices.DeleteFunc(tracks, func(id string) bool { return !s.Covers(places[id].Lat, places[id].Lon) })
	if len(tracks) == 0 && len(a.Tracks) > 0 && s.Covers(a.Lat, a.Lon) {
		return a.Tracks[:1]
	}
	return tracks
}

// Alert returns what may be seen of one that is shown.
func (s *Sight) Alert(a *api.Alert, places map[string]Place) api.Alert {
	words := sharedAlerts[a.Kind].words
	if a.Rule != "" {
		words = "has broken a zone's rule of " + string(a.Rule)
	}
	place, _ := s.placeOf(a)
	part := api.Alert{
		ID: a.ID, Kind: a.Kind, Rank: a.Rank, RaisedMs: a.RaisedMs, EndedMs: a.EndedMs, Lat: place.Lat, Lon: place.Lon,
		Tracks: s.named(a, places), Folded: a.Folded,
	}
	if a.Caller != nil { // its text may name any vessel
		part.Caller = &api.Caller{Kind: a.Caller.Kind, MMSI: a.Caller.MMSI}
	}
	switch {
	case holdsCalls(a):
		part.Holds, part.Located.No = a.Holds, true
		part.Reason = "There are too many calls for help to list, and some may lie in these waters: ask the coast guard."
	case callerOf(a) != 0:
		part.Reason = fmt.Sprintf("MMSI %09d: %s.", callerOf(a), words)
	case len(part.Tracks) == 0:
		part.Reason = fmt.Sprintf("An unknown vessel: %s.", words)
	default:
		part.Reason = fmt.Sprintf("Track %s: %s.", strings.Join(part.Tracks, " and track "), words)
	}
	if a.Kind == api.AlertZone {
		part.Zone, part.Rule = a.Zone, a.Rule
	}
	if a.Acknowledged != nil {
		part.Acknowledged = &api.Signature{By: "an operator", TimeMs: a.Acknowledged.TimeMs}
	}
	return part
}

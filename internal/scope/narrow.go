package scope

import (
	"fmt"
	"slices"
	"strings"

	"coastpic/api"
)

// Shows also hides a track that was, may have been, or may be a piece of a hidden vessel.
func (s *Sight) Shows(t *api.Track) bool {
	return s.Covers(t.Lat, t.Lon) && !s.Hides(t.Identity, t.MMSI, t.ID, t.PartOf) && !s.hidden.Has(0, t.Was...) && !s.hidden.Has(0, t.MaybeWas...)
}

// Picture returns the part of a picture that may be seen. It has no digest yet.
func (s *Sight) Picture(whole *api.Picture) *api.Picture {
	part := &api.Picture{
		Region: whole.Region, TimeMs: whole.TimeMs, Version: whole.Version, Revision: whole.Revision, Final: whole.Final,
		Stored: whole.Stored, Unheard: whole.Unheard, MissedMs: whole.MissedMs,
	}
	for i := range whole.Tracks {
		t := &whole.Tracks[i]
		if !s.Shows(t) {
			continue
		}
		shown := s.track(t)
		if t.PartOf != "" {
			k, listed := slices.BinarySearchFunc(whole.Tracks, t.PartOf, func(ship api.Track, id string) int { return strings.Compare(ship.ID, id) })
			if listed && s.Hides(whole.Tracks[k].Identity, whole.Tracks[k].MMSI) {
				continue
			}
			if listed && s.Shows(&whole.Tracks[k]) {
				shown.PartOf = t.PartOf
			}
		}
		part.Tracks = append(part.Tracks, shown)
	}
	return part
}

func (s *Sight) track(t *api.Track) api.Track {
	shown := api.Track{
		ID: t.ID, State: t.State, Existence: t.Existence, MMSI: t.MMSI, HeadingDeg: t.HeadingDeg, Status: t.Status, SeenMs: t.SeenMs,
		Particulars: t.Particulars, Flags: t.Flags, Was: t.Was, MaybeWas: t.MaybeWas,
		Extent: t.Extent, Witnesses: t.Witnesses, BoundM: t.BoundM, Identity: t.Identity,
	}
	if s.Sources {
		shown.Sources = t.Sources
	}
	return shown
}

// ShowsLost goes by where a vessel was last measured.
func (s *Sight) ShowsLost(l *api.LostVessel) bool {
	return s.Covers(l.Lat, l.Lon) && !s.hidden.Has(l.MMSI, l.ID, l.ReturnedAs) && !s.hidden.Has(0, l.Was...)
}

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

// ShowsAlert goes by where an alert last stood. A vessel that has no place is forgotten, and may have been a hidden one.
func (s *Sight) ShowsAlert(a *api.Alert, places map[string]Place) bool {
	latest := a.AtLatest()
	if !latest.Located || !s.Covers(latest.Lat, latest.Lon) || a.Kind == api.AlertZone && !slices.Contains(s.Zones, a.Zone) {
		return false
	}
	kind, shared := sharedAlerts[a.Kind]
	if !shared || s.hidden.Has(callerOf(a), a.Tracks...) || s.hidden.Has(0, latest.Tracks...) {
		return false
	}
	forgotten := func(id string) bool { return places[id] == Place{} }
	known := len(latest.Tracks) == kind.tracks && !slices.ContainsFunc(slices.Concat(a.Tracks, latest.Tracks), forgotten)
	return callerOf(a) != 0 || known && slices.ContainsFunc(latest.Tracks, func(id string) bool { return s.mayName(a, places[id]) })
}

// mayName is about the one of a pair that lies outside the waters.
func (s *Sight) mayName(a *api.Alert, vessel Place) bool {
	return sharedAlerts[a.Kind].tracks == 1 || s.Covers(vessel.Lat, vessel.Lon)
}

// Alert returns what may be seen of one that is shown.
func (s *Sight) Alert(a *api.Alert, places map[string]Place) api.Alert {
	latest, words := a.AtLatest(), sharedAlerts[a.Kind].words
	if a.Rule != "" {
		words = "has broken a zone's rule of " + string(a.Rule)
	}
	part := api.Alert{ID: a.ID, Kind: a.Kind, Rank: a.Rank, RaisedMs: a.RaisedMs, EndedMs: a.EndedMs, Lat: latest.Lat, Lon: latest.Lon}
	if a.Caller != nil { // its text may name any vessel
		part.Caller = &api.Caller{Kind: a.Caller.Kind, MMSI: a.Caller.MMSI}
	}
	part.Tracks = slices.DeleteFunc(append([]string{}, latest.Tracks...), func(id string) bool { return !s.mayName(a, places[id]) })
	part.Reason = fmt.Sprintf("Track %s: %s.", strings.Join(part.Tracks, " and track "), words)
	if callerOf(a) != 0 {
		part.Reason = fmt.Sprintf("MMSI %09d: %s.", callerOf(a), words)
	}
	if a.Kind == api.AlertZone {
		part.Zone, part.Rule = a.Zone, a.Rule
	}
	if a.Acknowledged != nil {
		part.Acknowledged = &api.Signature{By: "an operator", TimeMs: a.Acknowledged.TimeMs}
	}
	return part
}

package scope

import (
	"coastpic/api"
)

// Shows reports whether a track may be seen.
func (s *Sight) Shows(t *api.Track) bool { return s.Covers(t.Lat, t.Lon) && !s.hidesTrack(t) }

// hidesTrack also hides one that was, may have been, or may be a piece of a hidden vessel.
func (s *Sight) hidesTrack(t *api.Track) bool {
	return s.Hides(t.Identity, t.MMSI, t.ID) || s.isLinked(t)
}

func (s *Sight) isLinked(t *api.Track) bool {
	return s.HidesKin(t.PartOf) || s.HidesKin(t.Was...) || s.HidesKin(t.MaybeWas...)
}

// Picture returns the part of a picture that may be seen. It has no digest yet.
func (s *Sight) Picture(whole *api.Picture) *api.Picture {
	s = s.At(whole.TimeMs)
	part := &api.Picture{
		Region: whole.Region, TimeMs: whole.TimeMs, Version: whole.Version, Revision: whole.Revision, Final: whole.Final,
		Stored: whole.Stored, Unheard: whole.Unheard, MissedMs: whole.MissedMs,
	}
	ships := map[string]*api.Track{} // the tracks are in no one order, since the remote ones follow the others
	for i := range whole.Tracks {
		if id := whole.Tracks[i].PartOf; id != "" {
			ships[id] = nil
		}
	}
	for i := range whole.Tracks {
		if _, hasPieces := ships[whole.Tracks[i].ID]; hasPieces {
			ships[whole.Tracks[i].ID] = &whole.Tracks[i]
		}
	}
	for i := range whole.Tracks {
		t := &whole.Tracks[i]
		ship := ships[t.PartOf]
		if !s.Shows(t) || ship != nil && s.Hides(ship.Identity, ship.MMSI) {
			continue
		}
		shown := s.track(t)
		if ship != nil && s.Shows(ship) {
			shown.PartOf = t.PartOf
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
	s = s.During(l.SeenMs, l.LostMs)
	return s.Covers(l.Lat, l.Lon) && !s.Hides("", l.MMSI, l.ID, l.ReturnedAs) && !s.HidesKin(l.Was...)
}

package fleet

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// OwnMMSI returns the MMSI that a vessel has or has had, unless it has lost that to another track: it was then only its neighbour's.
func (f *Fleet) OwnMMSI(place int) uint32 {
	mmsi := f.Vessels[place].MMSI
	if _, borne := f.ByMMSI.Get(mmsi); borne && f.Tracks[place].MMSI != mmsi {
		return 0
	}
	return mmsi
}

// FindSighting returns the track that an operator saw: the one with its id, if that still has one of its labels, or else the one
// that has most of those. If none has any, it goes by the id.
func (f *Fleet) FindSighting(seen api.Sighting) (place int, found bool) {
	named, inUse := f.Place(seen.ID)
	if inUse && labelsShared(&f.Tracks[named], seen.Reports) > 0 {
		return named, true
	}
	most := 0
	for i := range f.Tracks {
		if shared := labelsShared(&f.Tracks[i], seen.Reports); shared > most && !f.isOutOfReach(seen, i) {
			place, most = i, shared
		}
	}
	switch {
	case most > 0:
		return place, true
	case inUse:
		return named, true
	}
	return f.Place(f.Register.Present(seen.ID))
}

// isOutOfReach reports whether a vessel cannot have got to a track, from where it was lost or else seen. Its labels have then been used again.
func (f *Fleet) isOutOfReach(seen api.Sighting, place int) bool {
	const slackM, slackMps = 1000, 10
	t, from := &f.Tracks[place], plane.Point{Lat: seen.Lat, Lon: seen.Lon}
	if l := f.LostByID()[seen.ID]; l != nil {
		return l.Vessel.isFarFrom(t, f.TimeMs)
	}
	runM := float64((plane.SpeedOf(&t.State) + slackMps) * plane.SecondsOf(f.TimeMs-seen.SeenMs))
	return from != plane.Point{} && from.DistanceM(plane.PositionOf(&t.State)) > slackM+runM
}

func labelsShared(t *api.Track, reports []api.ReportID) (shared int) {
	for _, source := range t.Sources {
		if slices.ContainsFunc(reports, api.ReportID{Site: source.Site, Label: source.Label}.SameLabel) {
			shared++
		}
	}
	return shared
}

// HasOwnedSince reports whether the sector shows a vessel, or has lost it after seeing it at a time or later.
func (f *Fleet) HasOwnedSince(id string, timeMs int64) bool {
	if i, shown := f.Place(id); shown {
		return !f.Vessels[i].Foreign
	}
	l := f.LostByID()[id]
	return l != nil && l.Vessel.SeenMs >= timeMs
}

package marks

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/identity"
)

// Overlay is what the marks add to the pictures of one second.
type Overlay struct {
	Standing Standing
	Holders  Holders
	// Manual are the manual tracks that have not been merged, in order of id.
	Manual []api.Track
	// Merges says which track each of the others has gone into.
	Merges []identity.Event

	lists   Standing
	classes map[string]api.Class          // by track
	merged  map[string][]*api.ManualTrack // by track
}

// Overlay lays the marks of some second over a step's tracks, starting from the holders of an earlier step.
func (s Standing) Overlay(earlier Holders, step Step) *Overlay {
	o := &Overlay{Standing: s, Holders: earlier.After(s, step), classes: map[string]api.Class{}, merged: map[string][]*api.ManualTrack{}}
	holders, hosts := o.Holders.ByAct(), map[string]string{}
	for _, m := range s.Of(api.MergeTrack) {
		hosts[m.Manual.ID] = holders[m.ID].ID()
	}
	for _, m := range s {
		switch {
		case m.Kind == api.PutList && m.List.Identity != "":
			o.lists = append(o.lists, m)
		case m.Kind == api.PutClass:
			id := holders[m.ID].ID()
			o.classes[id] = prevailing(o.classes[id], m.Identity)
		case m.Kind == api.PutTrack && hosts[m.Manual.ID] != "":
			host := hosts[m.Manual.ID]
			o.merged[host] = append(o.merged[host], m.Manual)
			o.Merges = append(o.Merges, identity.Event{Kind: identity.Joined, TimeMs: step.TimeMs, ID: m.Manual.ID, Other: host, Ruled: true})
		case m.Kind == api.PutTrack:
			o.Manual = append(o.Manual, reckon(m.Manual, step.TimeMs))
		}
	}
	slices.SortFunc(o.Manual, ByID)
	for i := range o.Manual {
		o.Mark(&o.Manual[i])
	}
	return o
}

// prevailing is for a vessel on two lists, or two vessels in one track.
func prevailing(older, newer api.Class) api.Class {
	if older == api.Own {
		return older
	}
	return newer
}

// ByID is the order of a picture's tracks.
func ByID(a, b api.Track) int { return strings.Compare(a.ID, b.ID) }

// Mark gives one of the tracker's tracks its identity, and what it has of manual tracks. It changes nothing that the track points to.
func (o *Overlay) Mark(t *api.Track) {
	if t.Identity = o.classes[t.ID]; t.Identity == "" && t.MMSI != 0 {
		for _, m := range o.lists {
			if m.Lists(t.MMSI) {
				t.Identity = prevailing(t.Identity, m.List.Identity)
			}
		}
	}
	for _, manual := range o.merged[t.ID] {
		t.Was = append(slices.Clip(t.Was), manual.ID)
		describe(t, manual)
	}
}

// IdentitiesByMMSI gives those that a vessel has while the tracker does not show it.
func (o *Overlay) IdentitiesByMMSI() map[uint32]api.Class {
	identities := map[uint32]api.Class{}
	for _, m := range o.lists {
		for _, mmsi := range m.List.MMSI {
			identities[mmsi] = prevailing(identities[mmsi], m.List.Identity)
		}
	}
	for _, h := range o.Holders {
		if class := o.classes[h.ID()]; class != "" && h.MMSI != 0 {
			identities[h.MMSI] = class
		}
	}
	return identities
}

// On returns a copy of the tracker's tracks with their marks, and with the manual tracks that lie in some waters.
func (o *Overlay) On(tracks []api.Track, within func(lat, lon float64) bool) []api.Track {
	if len(o.Standing) == 0 {
		return tracks
	}
	marked := make([]api.Track, 0, len(tracks)+len(o.Manual))
	take := func(count int) {
		for _, t := range tracks[:count] {
			marked = append(marked, t)
			o.Mark(&marked[len(marked)-1])
		}
		tracks = tracks[count:]
	}
	for _, manual := range o.Manual {
		if within(manual.Lat, manual.Lon) {
			before, _ := slices.BinarySearchFunc(tracks, manual, ByID)
			take(before)
			marked = append(marked, manual)
		}
	}
	take(len(tracks))
	return marked
}

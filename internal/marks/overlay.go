package marks

import (
	"cmp"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/identity"
)

// Overlay is what the marks add to the pictures of one second.
type Overlay struct {
	Standing Standing
	Holders  Holders
	// Manual are the manual tracks that no other track shows, in order of id.
	Manual []api.Track
	// Merges says which track each of the others has gone into.
	Merges []identity.Event

	lists   Standing
	classes map[string]api.Class          // by track
	merged  map[string][]*api.ManualTrack // by track
	left    map[string]Holder             // the hosts that have gone, by their manual tracks' ids
	calling map[uint32]bool               // the MMSIs of those whose manual tracks are in distress
}

// Overlay lays the marks of some second over a step's tracks, starting from the holders of an earlier step.
func (s Standing) Overlay(earlier Holders, step Step) *Overlay {
	o := &Overlay{Standing: s, Holders: earlier.After(s, step), classes: map[string]api.Class{}, merged: map[string][]*api.ManualTrack{}}
	o.left, o.calling = map[string]Holder{}, map[uint32]bool{}
	holders, merges := o.Holders.ByAct(), map[string]*Mark{}
	for _, m := range s.Of(api.MergeTrack) {
		merges[m.Manual.ID] = m
	}
	for _, m := range s {
		switch {
		case m.Kind == api.PutList && m.List.Identity != "":
			o.lists = append(o.lists, m)
		case m.Kind == api.PutClass:
			id := holders[m.ID].ID()
			o.classes[id] = prevailing(o.classes[id], m.Identity)
		case m.Kind == api.PutTrack && merges[m.Manual.ID] != nil:
			merge := merges[m.Manual.ID]
			o.layMerged(m.Manual, merge, holders[merge.ID], step)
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

// layMerged shows a manual track on its host, or by itself if the step has none.
func (o *Overlay) layMerged(m *api.ManualTrack, merge *Mark, host Holder, step Step) {
	if id := host.ID(); step.track(id) != nil {
		o.merged[id] = append(o.merged[id], m)
		o.Merges = append(o.Merges, identity.Event{Kind: identity.Joined, TimeMs: step.TimeMs, ID: m.ID, Other: id, Ruled: true})
		return
	}
	o.left[m.ID], o.Manual = host, append(o.Manual, reckon(leftBy(*m, merge, host), step.TimeMs))
	if m.Distress && host.MMSI != 0 {
		o.calling[host.MMSI] = true
	}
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
	t.Identity = o.classOf(t.ID, t.MMSI)
	if host, gone := o.left[t.ID]; gone { // it marks the place of that vessel
		t.Identity = cmp.Or(o.classOf(host.ID(), host.MMSI), t.Identity)
	}
	for _, manual := range o.merged[t.ID] {
		t.Was = append(slices.Clip(t.Was), manual.ID)
		describe(t, manual)
	}
}

func (o *Overlay) classOf(id string, mmsi uint32) api.Class {
	class := o.classes[id]
	if class == "" && mmsi != 0 {
		for _, m := range o.lists {
			if m.Lists(mmsi) {
				class = prevailing(class, m.List.Identity)
			}
		}
	}
	return class
}

// InDistress has the MMSIs of the vessels that an operator has entered as in distress, and that the tracker does not show.
func (o *Overlay) InDistress() map[uint32]bool { return o.calling }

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

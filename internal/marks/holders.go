package marks

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/identity"
)

// A class, like a manual track that has been merged, belongs to a vessel and is shown on a track: its holder.

// labelsLastMs after a holder was last shown, its labels may be another vessel's.
const labelsLastMs = 15_000

// Holder is what is known of a mark's vessel.
type Holder struct {
	Act string
	// IDs are those that it has had: the one that the operator saw, and the newest. The last is the one that has the mark.
	IDs  []string
	MMSI uint32
	// Own is the later id from which it may learn its MMSI, or has. That one is taken for its vessel's, and not for one that has swallowed it.
	Own     string
	Labels  []api.ReportID
	ShownMs int64
	Last    Place // is kept only for a merge
}

// ID returns that of the track which has the mark.
func (h Holder) ID() string { return h.IDs[len(h.IDs)-1] }

// Holders are those of the marks that stand after one step. The list is never changed in place.
type Holders []Holder

// Step is what one step of the tracker has shown.
type Step struct {
	TimeMs int64
	Tracks []api.Track // in order of id
	// Joins gives the changes of id that no track's `was` need list: a return from a shadow, or a neighbouring sector's word.
	Joins func() []identity.Event
	// IsNamesake reports whether a track with a holder's MMSI is known to be of another vessel. It may be nil.
	IsNamesake func(Holder, *api.Track) bool
}

// After returns the holders of some marks after a step. It need not be the very next.
func (all Holders) After(standing Standing, step Step) (next Holders) {
	before, finder := all.ByAct(), newFinder(step)
	for _, m := range slices.Concat(standing.Of(api.MergeTrack), standing.Of(api.PutClass)) {
		h, followed := before[m.ID]
		if seen := m.Tracks[0]; !followed {
			h = Holder{Act: m.ID, IDs: []string{seen.ID}, MMSI: seen.MMSI, Labels: seen.Reports, ShownMs: cmp.Or(m.Order, m.EffectMs)}
		}
		if t := finder.find(h); t != nil {
			if h = h.on(t, step.TimeMs, finder.merged[h.ID()] == t.ID); m.Kind == api.MergeTrack {
				h.Last = placeOf(t, step.TimeMs)
			}
		}
		if next = append(next, h); m.Kind == api.MergeTrack {
			finder.merged[m.Manual.ID] = h.ID()
		}
	}
	return next
}

// ByAct returns the holders by their acts' ids.
func (all Holders) ByAct() map[string]Holder {
	byAct := make(map[string]Holder, len(all))
	for _, h := range all {
		byAct[h.Act] = h
	}
	return byAct
}

func (h Holder) isOnItsOwn() bool { return len(h.IDs) == 1 || h.ID() == h.Own }

// on moves a holder to a track, into which an operator may have merged it.
func (h Holder) on(t *api.Track, timeMs int64, merged bool) Holder {
	if back := slices.Index(h.IDs, t.ID); back >= 0 { // the later ones were of vessels that it had been merged with
		if slices.Index(h.IDs, h.Own) > back && (h.MMSI == 0 || t.MMSI != h.MMSI) {
			h.MMSI, h.Own = 0, t.ID
		}
		h.IDs = h.IDs[:back+1]
	} else {
		if h.MMSI == 0 && h.isOnItsOwn() && (merged || t.MMSI == 0) { // a track that already has an MMSI may be a ship that it lies beside
			h.Own = t.ID
		}
		h.IDs = slices.Concat(h.IDs[:1], h.IDs[max(1, len(h.IDs)-identity.MostFormerIDs):], []string{t.ID})
	}
	if h.isOnItsOwn() && t.Flags&(api.Dark|api.Ambiguous|api.Disputed|api.MMSIConflict) == 0 {
		h.MMSI = cmp.Or(h.MMSI, t.MMSI)
	}
	h.Labels, h.ShownMs = nil, timeMs
	for _, source := range t.Sources {
		h.Labels = append(h.Labels, api.ReportID{Site: source.Site, Label: source.Label})
	}
	return h
}

// finder searches one step's tracks. Most holders keep their ids, so each index is made only when one has not.
type finder struct {
	Step
	merged  map[string]string // by a manual track's id
	byMMSI  func() map[uint32]*api.Track
	heirs   func() map[string]string
	byLabel func() map[api.ReportID]*api.Track
}

func newFinder(step Step) *finder {
	f := &finder{Step: step, merged: map[string]string{}}
	f.byMMSI, f.heirs, f.byLabel = sync.OnceValue(f.indexMMSIs), sync.OnceValue(f.indexHeirs), sync.OnceValue(f.indexLabels)
	return f
}

// find goes by the MMSI before the id, and by the earliest id that is shown, as a note does. So a mark finds its ship again after
// two tracks were confused, or after weeks at sea. Labels are for a young track, whose id may differ between the two memories.
func (f *finder) find(h Holder) *api.Track {
	var named *api.Track
	for i, id := range h.IDs {
		t := f.track(id)
		if t != nil && (h.MMSI == 0 || t.MMSI == h.MMSI || i < slices.Index(h.IDs, h.Own)) { // or it has come out of the ship whose MMSI it took
			return t
		}
		named = cmp.Or(named, t)
	}
	if t := cmp.Or(f.shipOf(h), named, f.track(cmp.Or(f.merged[h.ID()], f.heirs()[h.ID()]))); t != nil || f.TimeMs-h.ShownMs > labelsLastMs {
		return t
	}
	votes := map[*api.Track]int{}
	for _, report := range h.Labels {
		t := f.byLabel()[api.ReportID{Site: report.Site, Label: report.Label}]
		if votes[t]++; t != nil && 2*votes[t] >= len(h.Labels) {
			return t
		}
	}
	return nil
}

func (s *Step) track(id string) *api.Track {
	if i, shown := slices.BinarySearchFunc(s.Tracks, id, func(t api.Track, id string) int { return strings.Compare(t.ID, id) }); shown {
		return &s.Tracks[i]
	}
	return nil
}

// shipOf goes by the MMSI. A namesake may have no flag: not yet, or no longer.
func (f *finder) shipOf(h Holder) *api.Track {
	if t := f.byMMSI()[h.MMSI]; t != nil && (f.IsNamesake == nil || !f.IsNamesake(h, t)) {
		return t
	}
	return nil
}

func (f *finder) indexMMSIs() map[uint32]*api.Track {
	byMMSI := make(map[uint32]*api.Track, len(f.Tracks))
	for i := range f.Tracks {
		if t := &f.Tracks[i]; t.MMSI != 0 && t.Flags&api.MMSIConflict == 0 && (t.Flags&api.Dark == 0 || byMMSI[t.MMSI] == nil) {
			byMMSI[t.MMSI] = t
		}
	}
	return byMMSI
}

func (f *finder) indexHeirs() map[string]string {
	heirs := map[string]string{}
	for i := range f.Tracks {
		for _, id := range f.Tracks[i].Was {
			heirs[id] = f.Tracks[i].ID
		}
	}
	for _, e := range f.Joins() {
		if f.track(e.Other) != nil {
			heirs[e.ID] = e.Other
		}
	}
	return heirs
}

func (f *finder) indexLabels() map[api.ReportID]*api.Track {
	byLabel := map[api.ReportID]*api.Track{}
	for i := range f.Tracks {
		for _, source := range f.Tracks[i].Sources {
			byLabel[api.ReportID{Site: source.Site, Label: source.Label}] = &f.Tracks[i]
		}
	}
	return byLabel
}

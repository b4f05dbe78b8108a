package promises

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// fixShownForMs after it was taken, a late fix leaves the picture.
const fixShownForMs = 18 * 3_600_000

// lateFix is an accepted one.
type lateFix struct{ takenMs, cameMs int64 }

// fixedTrack is what a final says of a vessel of which a late fix has been sent.
type fixedTrack struct {
	mmsi   uint32
	seenMs int64
	flags  api.Flags
}

func (r *record) isLateFix(site string, sent *api.Report) bool {
	index, _ := r.layout.SiteIndex(site)
	return sent.FixMs != 0 || r.layout.Coast.Sites[index].Kind == coast.Remote
}

// expectFix comes before any picture can show the fix.
func (r *record) expectFix(mmsi uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, known := r.fixes[mmsi]; !known {
		r.fixes[mmsi] = nil
	}
}

func (r *record) noteFix(lines *run, accepted *api.Report) {
	if !r.isLateFix(lines.Site, accepted) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.fixes[accepted.MMSI] = append(r.fixes[accepted.MMSI], lateFix{cmp.Or(accepted.FixMs, lines.TimeMs), lines.TimeMs})
}

// fixedTracksOf is called with the mutex held.
func (r *record) fixedTracksOf(got *api.Picture) (fixed []fixedTrack) {
	if !got.Final || len(r.fixes) == 0 {
		return nil
	}
	for i := range got.Tracks {
		t := &got.Tracks[i]
		if _, known := r.fixes[t.MMSI]; known {
			fixed = append(fixed, fixedTrack{t.MMSI, t.SeenMs, t.Flags})
		}
	}
	return fixed
}

// checkFixes holds each second's finals to the late fixes that had come by then. It stops at the first that lacks some mail, since a fix
// is mailed only once, and leaves out a run in which an administrator barred a site.
func (r *record) checkFixes(f *findings) {
	for _, changes := range r.changes {
		if slices.ContainsFunc(changes.Changes, func(c api.Change) bool { return c.Act.Kind == api.Quarantine || c.Act.Kind == api.RemoveSite }) {
			return
		}
	}
	for timeMs := r.startMs; timeMs <= r.endMs; timeMs += 1000 {
		shown, whole := map[uint32][]fixedTrack{}, true
		for _, tile := range r.layout.Regions {
			contents := r.pictures[pictureName{tile.ID, timeMs, sector.FinalRevision}]
			if len(contents) == 0 {
				whole = false
				continue
			}
			if len(contents[0].unheard) > 0 {
				return
			}
			for _, t := range contents[0].fixed {
				shown[t.mmsi] = append(shown[t.mmsi], t)
			}
		}
		if whole {
			r.checkFixesAt(timeMs, shown, f)
		}
	}
}

func (r *record) checkFixesAt(timeMs int64, shown map[uint32][]fixedTrack, f *findings) {
	for mmsi, fixes := range r.fixes {
		newestMs := int64(0)
		for _, fix := range fixes {
			if fix.cameMs <= timeMs && fix.takenMs > timeMs-fixShownForMs {
				newestMs = max(newestMs, fix.takenMs)
			}
		}
		if newestMs == 0 {
			continue
		}
		f.examined(FixesShown, 1)
		switch tracks := shown[mmsi]; {
		case len(tracks) == 0:
			f.broken(FixesShown, "no final of %d shows %d, whose fix of %d was accepted", timeMs, mmsi, newestMs)
		case slices.ContainsFunc(tracks, func(t fixedTrack) bool { return t.flags&api.Remote == 0 || t.flags&api.MMSIConflict != 0 }):
			// A live track stands for it, and has an age of its own.
		case len(tracks) > 1:
			f.broken(FixesShown, "the finals of %d show the remote vessel %d %d times", timeMs, mmsi, len(tracks))
		case tracks[0].seenMs != newestMs:
			f.broken(FixesShown, "the final of %d says that %d was seen at %d, and its newest fix is of %d", timeMs, mmsi, tracks[0].seenMs, newestMs)
		}
	}
}

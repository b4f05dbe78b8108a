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

// fixedTrack is what a final says of a vessel that a late fix may tell of.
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

func (r *record) noteLive(mmsis []uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mmsi := range mmsis {
		r.reportedLive[mmsi] = true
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
	if !got.Final {
		return nil
	}
	// Its first fix may come after it has left cover.
	expected := slices.ContainsFunc(r.layout.Coast.Sites, func(site coast.Site) bool { return site.Kind == coast.Remote })
	for i := range got.Tracks {
		t := &got.Tracks[i]
		if _, known := r.fixes[t.MMSI]; known || expected && t.MMSI != 0 {
			fixed = append(fixed, fixedTrack{t.MMSI, t.SeenMs, t.Flags})
		}
	}
	return fixed
}

// barsASite reports whether an administrator did, which takes the site's fixes out of the pictures.
func (r *record) barsASite() bool {
	for _, changes := range r.changes {
		if slices.ContainsFunc(changes.Changes, func(c api.Change) bool { return c.Act.Kind == api.Quarantine || c.Act.Kind == api.RemoveSite }) {
			return true
		}
	}
	return false
}

// cover is what the finals so far have shown of the live tracks.
type cover struct {
	seen     map[fixedTrack]bool // without their flags
	lastSeen map[uint32][2]int64 // by MMSI, the newest seen_ms of a track that was surely the vessel's, and that final's second
	unsureMs int64               // the last second whose finals were not all seen, or lacked some mail
}

// checkFixes holds each second's finals to the late fixes that had come by then, and to the live tracks before them.
func (r *record) checkFixes(f *findings) {
	if r.barsASite() {
		return
	}
	live := cover{map[fixedTrack]bool{}, map[uint32][2]int64{}, r.startMs - 1}
	for timeMs := r.startMs; timeMs <= r.endMs; timeMs += 1000 {
		shown := map[uint32][]fixedTrack{}
		for _, tile := range r.layout.Regions {
			contents := r.pictures[pictureName{tile.ID, timeMs, sector.FinalRevision}]
			if len(contents) == 0 || len(contents[0].unheard) > 0 {
				live.unsureMs = timeMs
				continue
			}
			for _, t := range contents[0].fixed {
				shown[t.mmsi] = append(shown[t.mmsi], t)
			}
		}
		if live.note(timeMs, shown); live.unsureMs != timeMs {
			r.checkFixesAt(timeMs, shown, &live, f)
		}
	}
}

func (c *cover) note(timeMs int64, shown map[uint32][]fixedTrack) {
	for mmsi, tracks := range shown {
		for _, t := range tracks {
			if t.flags&api.Remote != 0 {
				continue
			}
			if c.seen[fixedTrack{mmsi: mmsi, seenMs: t.seenMs}] = true; len(tracks) == 1 && t.flags&(api.Dark|api.MMSIConflict) == 0 {
				c.lastSeen[mmsi] = [2]int64{t.seenMs, timeMs}
			}
		}
	}
}

func (r *record) checkFixesAt(timeMs int64, shown map[uint32][]fixedTrack, live *cover, f *findings) {
	const listedWithinMs = 8000 // another sector may show it next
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
		mayHaveBeenMissed := r.reportedLive[mmsi] && live.unsureMs >= r.startMs
		switch tracks, last := shown[mmsi], live.lastSeen[mmsi]; {
		case len(tracks) == 0:
			f.broken(FixesShown, "no final of %d shows %d, whose fix of %d was accepted", timeMs, mmsi, newestMs)
		case slices.ContainsFunc(tracks, func(t fixedTrack) bool { return t.flags&api.Remote == 0 || t.flags&api.MMSIConflict != 0 }):
			// A live track stands for it, and has an age of its own.
		case len(tracks) == 2 && (tracks[0].flags|tracks[1].flags)&api.Border != 0 && timeMs <= last[1]+listedWithinMs:
			// It has just left cover at a border, where a live track too may be shown twice.
		case len(tracks) > 1:
			f.broken(FixesShown, "the finals of %d show the remote vessel %d %d times", timeMs, mmsi, len(tracks))
		case tracks[0].seenMs < last[0] && timeMs > last[1]+listedWithinMs:
			f.broken(FixesShown, "the final of %d says that %d was seen at %d, and a live track had it at %d", timeMs, mmsi, tracks[0].seenMs, last[0])
		case tracks[0].seenMs > newestMs && (mayHaveBeenMissed && tracks[0].seenMs <= live.unsureMs || live.seen[fixedTrack{mmsi: mmsi, seenMs: tracks[0].seenMs}]):
			// It was last measured in cover.
		case tracks[0].seenMs != newestMs:
			f.broken(FixesShown, "the final of %d says that %d was seen at %d, and its newest fix is of %d", timeMs, mmsi, tracks[0].seenMs, newestMs)
		}
	}
}

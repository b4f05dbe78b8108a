package promises

import (
	"fmt"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// stream is what one console asked for, and what it got.
type stream struct {
	box       coast.Bounds
	revisions bool
	frames    []frame // in the order received
	// These count the regions' seconds, once the run is over.
	late, skipped int
}

// byRegion parts the frames, in the order of a layout's regions.
func (s *stream) byRegion(layout *coast.Layout) [][]frame {
	parts := make([][]frame, len(layout.Regions))
	for _, got := range s.frames {
		if index, known := layout.RegionIndex(got.Region); known {
			parts[index] = append(parts[index], got)
		}
	}
	return parts
}

// owed reports whether a console is due a region's pictures. A region that it was sent unasked must go on too.
func (r *record) owed(s *stream, regionIndex int, begun bool) bool {
	return begun || s.box.Overlaps(r.layout.Regions[regionIndex].Bounds)
}

// addStreams enters how long consoles waited. A stream that stays silent for too long has not recovered.
func (r *record) addStreams(t Timeline, f *findings) {
	for console, s := range r.streams {
		for index, frames := range s.byRegion(r.layout) {
			heldMs, id := r.startMs, r.layout.Regions[index].ID
			for _, got := range frames {
				t.await(s, id, heldMs, got.TimeMs, got.atMs)
				heldMs = max(heldMs, got.TimeMs)
			}
			untilMs := heldMs
			for untilMs < r.endMs && r.owed(s, index, len(frames) > 0) {
				untilMs += 1000
			}
			if t.await(s, id, heldMs, untilMs, r.endMs); untilMs-heldMs > RecoverWithin.Milliseconds() {
				f.broken(Recovers, "console %d got nothing of %s after %d", console, id, heldMs)
			}
		}
	}
}

// noteLateConsoles says whose the late and skipped pictures were, once the streams have been added.
func (r *record) noteLateConsoles(f *findings) {
	for i, kind := range []string{"ordinary consoles", "consoles that read every revision"} {
		var consoles, missing, late, skipped int
		for _, s := range r.streams {
			if s.revisions == (i == 1) {
				consoles, missing, late, skipped = consoles+1, missing+min(1, s.late+s.skipped), late+s.late, skipped+s.skipped
			}
		}
		if missing > 0 {
			f.note(fmt.Sprintf("%d of %d %s missed pictures: %d came late, and %d were skipped", missing, consoles, kind, late, skipped))
		}
	}
}

// noteRevisionDue keeps the first acknowledgement of any report that a revision is the first to hold.
func (r *record) noteRevisionDue(id string, lines *run, savedMs int64) {
	name := pictureName{region: id, timeMs: (lines.TimeMs + 999) / 1000 * 1000}
	for sector.CutMs(name.timeMs, name.revision) <= lines.LoggedMs && name.revision < sector.FinalRevision {
		name.revision++
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if firstMs, known := r.revisionsDue[name]; name.revision > 0 && (!known || savedMs < firstMs) {
		r.revisionsDue[name] = savedMs
	}
}

// addRevisions enters how long each late report took from its acknowledgement to the consoles that read revisions.
func (r *record) addRevisions(t Timeline) {
	for _, s := range r.streams {
		if !s.revisions {
			continue
		}
		shown := map[pictureName][]frame{} // by region and second
		for _, got := range s.frames {
			name := pictureName{region: got.Region, timeMs: got.TimeMs}
			shown[name] = append(shown[name], got)
		}
		for due, savedMs := range r.revisionsDue {
			index, _ := r.layout.RegionIndex(due.region)
			second := t.at(savedMs)
			if second == nil || due.timeMs <= r.startMs || !r.owed(s, index, false) {
				continue
			}
			frames := shown[pictureName{region: due.region, timeMs: due.timeMs}]
			if at := slices.IndexFunc(frames, func(got frame) bool { return got.Revision >= due.revision }); at >= 0 {
				second.RevisionMs = max(second.RevisionMs, frames[at].atMs-savedMs, 1)
			} else {
				second.Unrevised = true
			}
		}
	}
}

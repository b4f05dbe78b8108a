package promises

import (
	"slices"

	"coastpic/internal/sector"
)

// wellInsideM is so far from a region's edge that no revision puts a vessel in the next.
const wellInsideM = 500

// listedLabel is the track that lists a label. The zero value is that of one that is not listed.
type listedLabel struct {
	*track
	ageMs int32
	twin  bool // its site has another label on that track, and either may stand for both
}

// steadyOn reports whether a label is fresh, and is its site's only one on the track with some id.
func (l listedLabel) steadyOn(id trackID) bool {
	return l.track != nil && l.id == id && !l.twin && l.ageMs <= silentAfterMs
}

// labelsOf returns the track that lists each label in a picture, or nil if that was not had.
func (r *record) labelsOf(name pictureName) map[source]listedLabel {
	if len(r.pictures[name]) == 0 {
		return nil
	}
	p := r.pictures[name][0]
	labels, sources := map[source]listedLabel{}, r.shelf.take(p.sources)
	for i := range p.tracks {
		own := sources[:p.tracks[i].sources]
		for _, one := range own {
			twin := slices.ContainsFunc(own, func(other source) bool { return other.site == one.site && other.label != one.label })
			labels[one.ageless()] = listedLabel{&p.tracks[i], one.ageMs, twin}
		}
		sources = sources[p.tracks[i].sources:]
	}
	return labels
}

// checkRevisions holds revisions 1 to 9 to the labels on which the pictures around them agree: revision 0 and the
// final of their own second, and revision 0 of the second in which they were cut.
func (r *record) checkRevisions(f *findings) {
	for _, tile := range r.layout.Regions {
		firsts := map[int64]map[source]listedLabel{}
		for timeMs := r.endMs / 1000 * 1000; timeMs >= r.startMs; timeMs -= 1000 {
			firsts[timeMs] = r.labelsOf(pictureName{tile.ID, timeMs, 0})
			delete(firsts, timeMs+sector.LateAfterMs)
			final := r.labelsOf(pictureName{tile.ID, timeMs, sector.FinalRevision})
			agreed := map[source]trackID{}
			for label, shown := range final {
				near := around(shown.track, wellInsideM)
				inside := tile.Bounds.Contains(near.South, near.West) && tile.Bounds.Contains(near.North, near.East)
				if inside && label.site >= 0 && shown.steadyOn(shown.id) && firsts[timeMs][label].steadyOn(shown.id) {
					agreed[label] = shown.id
				}
			}
			for revision := 1; revision < sector.FinalRevision; revision++ {
				r.checkRevision(pictureName{tile.ID, timeMs, revision}, agreed, firsts[timeMs+1000*int64(revision)], f)
			}
		}
	}
}

func (r *record) checkRevision(name pictureName, agreed map[source]trackID, whenCut map[source]listedLabel, f *findings) {
	listed, examined := r.labelsOf(name), 0
	if listed == nil {
		return
	}
	for label, id := range agreed {
		if !whenCut[label].steadyOn(id) {
			continue
		}
		if examined++; listed[label].track == nil {
			f.broken(NoLabelLeftOut, "%v lacks a label of %s, which %s has before and after", name, r.layout.Coast.Sites[label.site].ID, id.Value())
		}
	}
	f.examined(NoLabelLeftOut, examined)
}

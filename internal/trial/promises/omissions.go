package promises

import (
	"fmt"
	"slices"

	"coastpic/internal/coast"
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

// A label is owed a place in some final once its broadcasts have been accepted in so many seconds.
const owedAfterSeconds = 3

// Unshown is a label that is owed a place, and that no final lists.
type Unshown struct {
	Scan    string          `json:"scan"` // the one from which it was owed
	Home    string          `json:"home"` // the region in which its site stands
	Seconds []UnshownSecond `json:"seconds"`
}

// UnshownSecond is one of its broadcasts.
type UnshownSecond struct {
	TimeMs int64  `json:"time_ms"`
	Abroad string `json:"abroad,omitempty"` // the region in which it lay, if that is another sector's
}

func (r *record) homeOf(site int) coast.Region {
	described := &r.layout.Coast.Sites[site]
	return r.layout.Regions[r.layout.Locate(described.Lat, described.Lon)]
}

func (s *scan) noteWaters(label uint64, waters, home coast.Region) {
	if waters.Sector == home.Sector {
		return
	}
	if s.abroad == nil {
		s.abroad = map[uint64]string{}
	}
	s.abroad[label] = waters.ID
}

// findUnshown returns the labels whose broadcasts were accepted for a few seconds, and that no final lists. A radar's
// track is owed no place: the tracker may take it for clutter.
func (c *chart) findUnshown(f *findings) (unshown []*Unshown) {
	for site := range c.scans {
		unshown = append(unshown, c.unshownOf(site, f)...)
	}
	return unshown
}

func (c *chart) unshownOf(site int, f *findings) (unshown []*Unshown) {
	scans := c.scans[site]
	seconds, unlisted := map[uint64]int{}, map[uint64]*Unshown{}
	for i, s := range scans {
		dueMs := (s.timeMs + 999) / 1000 * 1000
		if !c.whole[dueMs] || i+1 < len(scans) && scans[i+1].timeMs <= dueMs {
			continue // a later scan of the same second may stand in its place
		}
		for _, one := range s.reports {
			if !one.broadcast || !one.sure || one.accepted == 0 {
				continue
			}
			if seconds[one.label]++; seconds[one.label] == owedAfterSeconds {
				f.examined(BroadcastsShown, 1)
			}
			if _, listed := c.byLabel[source{label: one.label, site: int32(site)}]; listed {
				continue
			}
			if unlisted[one.label] == nil {
				unlisted[one.label] = &Unshown{Home: c.homeOf(site).ID}
			}
			u := unlisted[one.label]
			if u.Seconds = append(u.Seconds, UnshownSecond{s.timeMs, s.abroad[one.label]}); len(u.Seconds) == owedAfterSeconds {
				u.Scan, unshown = fmt.Sprint(s), append(unshown, u)
			}
		}
	}
	return unshown
}

// judgeUnshown counts only the seconds in which a broadcast could reach the sector that was to show it. One that lies abroad goes
// by mail, which stops while either sector has no majority.
func (r *Result) judgeUnshown() {
	const underWayMs = 1000 // for which a letter may be, when a sector fails
	row := r.finding(BroadcastsShown)
	row.Broken, row.Examples = 0, nil
	for _, u := range r.Unshown {
		owed := slices.DeleteFunc(slices.Clone(u.Seconds), func(s UnshownSecond) bool {
			return s.Abroad != "" && slices.ContainsFunc(r.Faults, func(fault Fault) bool {
				down := slices.Contains(fault.NoMajorityIn, s.Abroad) || slices.Contains(fault.NoMajorityIn, u.Home)
				return down && fault.FromMs-underWayMs <= s.TimeMs && s.TimeMs <= fault.UntilMs
			})
		})
		if len(owed) >= owedAfterSeconds {
			row.breach("a broadcast of %s was accepted, and no final lists its label; it was owed from %+v", u.Scan, owed[0])
		}
	}
}

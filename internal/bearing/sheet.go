package bearing

import (
	"iter"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// View is the sector that a sheet is drawn for.
type View struct {
	Layout *coast.Layout
	Sector int
	Barred []string // the sites that are removed or quarantined
}

// Sheet is the lines of one second, by the region's place in the layout. Each of the sector's regions has all those that touch it.
type Sheet map[int][]api.BearingLine

// SheetAt holds the book's lines at a second against the sector's tracks. It reads those only if there is a line.
func (b Book) SheetAt(timeMs int64, view View, tracks iter.Seq[*api.Track]) Sheet {
	lines := b.linesAt(timeMs, view.Barred)
	if len(lines) == 0 {
		return nil
	}
	fans := fansOf(lines)
	for t := range tracks {
		for k := range fans {
			fans[k].try(t, timeMs)
		}
	}
	for i := range lines {
		slices.SortFunc(lines[i].fits, func(a, b fit) int { return strings.Compare(a.id, b.id) })
	}
	sheet := Sheet{}
	for _, f := range fans {
		near := f.linesNear(fans)
		for i := range f.lines {
			l := &f.lines[i]
			regions, complete := view.touchedBy(l.boxes()...)
			l.Candidates, l.Crossings = candidatesAmong(l.fits, complete), view.crossingsOf(l, near)
			for _, region := range regions {
				sheet[region] = append(sheet[region], l.BearingLine)
			}
		}
	}
	return sheet
}

// touchedBy returns the sector's regions that some boxes meet, and whether they meet no other's, whose tracks it does not have.
func (v View) touchedBy(boxes ...coast.Bounds) (own []int, complete bool) {
	complete = true
	for place := range v.Layout.Regions {
		switch region := &v.Layout.Regions[place]; {
		case !slices.ContainsFunc(boxes, region.Bounds.Overlaps):
		case region.Sector == v.Sector:
			own = append(own, place)
		default:
			complete = false
		}
	}
	return own, complete
}

// crossingsOf returns a line's crossings with the others. Nothing says which lines are of one caller, so if either site has
// another of the same time, the crossing may be a ghost, and names no track.
func (v View) crossingsOf(l *line, near []*line) (crossings []api.Crossing) {
	for _, other := range near {
		if !l.isWith(other) {
			continue
		}
		first, second := l, other // in one order, so that both lines give the same crossing
		if l.Site > other.Site {
			first, second = other, l
		}
		c, found := cross(first, second)
		if !found {
			continue
		}
		if len(crossings) == mostCrossings {
			return nil
		}
		rivalled := slices.ContainsFunc(near, func(third *line) bool {
			return third.Site == l.Site && third.Label != l.Label && third.isWith(other) || third.Site == other.Site && third.Label != other.Label && third.isWith(l)
		})
		spread := gaussian.Plane{EE: c.Cov[0], EN: c.Cov[1], NN: c.Cov[2]}
		_, complete := v.touchedBy(boxAround(c.Lat, c.Lon, rivalSigmas*math.Sqrt(spread.Major())))
		c.Site, c.Label, c.Candidates = other.Site, other.Label, candidatesAmong(fitsOfBoth(l.fits, other.fits), complete && !rivalled)
		crossings = append(crossings, c)
	}
	return crossings
}

// Join returns each line once, of those of several regions. Sectors have different tracks, so theirs are put together.
func Join(lines []api.BearingLine) []api.BearingLine {
	joined, places := []api.BearingLine{}, map[[2]string]int{}
	for _, l := range lines {
		place, known := places[[2]string{l.Site, l.Label}]
		if !known {
			places[[2]string{l.Site, l.Label}], joined = len(joined), append(joined, l)
			continue
		}
		if first := &joined[place]; l.TimeMs > first.TimeMs { // the other sector's mail is late
			*first = l
		} else if l.TimeMs == first.TimeMs {
			first.Candidates, first.Crossings = union(first.Candidates, l.Candidates), joinCrossings(first.Crossings, l.Crossings)
		}
	}
	return joined
}

func joinCrossings(all, more []api.Crossing) []api.Crossing {
	all = slices.Clone(all)
	for _, c := range more {
		if place := slices.IndexFunc(all, func(d api.Crossing) bool { return d.Site == c.Site && d.Label == c.Label }); place >= 0 {
			all[place].Candidates = union(all[place].Candidates, c.Candidates)
		} else {
			all = append(all, c)
		}
	}
	return all
}

func union(a, b api.Candidates) api.Candidates {
	c := api.Candidates{Tracks: slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Tracks, b.Tracks))))}
	if len(c.Tracks) == 1 {
		c.Track = max(a.Track, b.Track)
	}
	return c
}

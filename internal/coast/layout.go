package coast

import (
	"cmp"
	"slices"
	"strings"
)

// MarginM is how far beyond its bounds a region hears reports. It covers a poor sensor's error,
// and the distance that a fast vessel makes while its id is handed over.
const MarginM = 2000

// StrayM is how far beyond its bounds a region may show a vessel, which it does rather than disagree with its neighbour.
const StrayM = 300

const defaultSitesPerRegion = 24

// Layout is a coast tiled with regions. It is a function of the coast file, whatever the order of its
// sites, and of the splits since. It is not changed once made.
type Layout struct {
	Coast   Coast // with its sites in order of id
	Regions []Region
	Splits  Splits

	siteIndex map[string]int
	root      *tile
	stages    []*Layout // before the first split, and after each
}

// Region is one tile of the coast, with its own log and pictures.
type Region struct {
	ID     string
	Bounds Bounds
	// FirstBounds are those that it began with, before any split of it.
	FirstBounds Bounds
	// Place counts along the coast. Both halves of a split keep the parent's.
	Place int

	heard      Bounds // Bounds and the margin
	neighbours []int  // the other regions that hear a part of this one
	rivals     []int  // the neighbours, without any pair of which one is yet to come
	toCome     bool
}

// tile is a region, or is cut in two at a latitude or a longitude.
type tile struct {
	region int
	Seam
	below, over *tile
}

// NewLayout tiles a valid coast, cutting it in two until no tile holds too many sites.
func NewLayout(c Coast) *Layout {
	c.Sites = slices.SortedFunc(slices.Values(c.Sites), func(a, b Site) int { return strings.Compare(a.ID, b.ID) })
	l := &Layout{Coast: c, Splits: Splits{Coast: c.fingerprint()}, siteIndex: make(map[string]int, len(c.Sites))}
	for i, site := range c.Sites {
		l.siteIndex[site.ID] = i
	}
	l.root = l.divide(c.Bounds, c.Sites)
	l.findNeighbours()
	return l
}

// SiteIndex returns the place of a site in Coast.Sites.
func (l *Layout) SiteIndex(id string) (int, bool) {
	i, ok := l.siteIndex[id]
	return i, ok
}

// RegionIndex returns the place of a region in Regions.
func (l *Layout) RegionIndex(id string) (int, bool) {
	i := slices.IndexFunc(l.Regions, func(r Region) bool { return r.ID == id })
	return i, i >= 0
}

// Home returns the one region that a point of the coast belongs to.
func (l *Layout) Home(lat, lon float64) int {
	t := l.root
	for t.below != nil {
		if l.isBelow(t.Seam, lat, lon) {
			t = t.below
		} else {
			t = t.over
		}
	}
	return t.region
}

// Neighbours returns the other regions whose margins reach into this one.
func (r *Region) Neighbours() []int { return r.neighbours }

// Rivals returns the neighbours that could show a vessel which this region shows.
func (r *Region) Rivals() []int { return r.rivals }

// Hears reports whether a point is in the region or its margin.
func (r *Region) Hears(lat, lon float64) bool { return r.heard.Contains(lat, lon) }

func (r *Region) setBounds(b Bounds) { r.Bounds, r.heard = b, b.Widened(MarginM) }

func (l *Layout) divide(b Bounds, sites []Site) *tile {
	if len(sites) > cmp.Or(l.Coast.SitesPerRegion, defaultSitesPerRegion) {
		if seam, found := l.gapSeam(b, sites); found {
			below, over := l.halves(b, seam)
			isBelow := func(s Site) bool { return l.isBelow(seam, s.Lat, s.Lon) }
			t := &tile{Seam: seam}
			t.below = l.divide(below, slices.DeleteFunc(slices.Clone(sites), func(s Site) bool { return !isBelow(s) }))
			t.over = l.divide(over, slices.DeleteFunc(slices.Clone(sites), isBelow))
			return t
		}
	}
	return l.add(b, len(l.Regions))
}

func (l *Layout) add(b Bounds, place int) *tile {
	r := Region{ID: RegionID(len(l.Regions)), FirstBounds: b, Place: place}
	r.setBounds(b)
	l.Regions = append(l.Regions, r)
	return &tile{region: len(l.Regions) - 1}
}

func (l *Layout) findNeighbours() {
	for i := range l.Regions {
		l.Regions[i].neighbours, l.Regions[i].rivals = nil, nil
		for j, other := range l.Regions {
			if i != j && other.heard.Overlaps(l.Regions[i].Bounds) {
				l.Regions[i].neighbours = append(l.Regions[i].neighbours, j)
				if !other.toCome && !l.Regions[i].toCome {
					l.Regions[i].rivals = append(l.Regions[i].rivals, j)
				}
			}
		}
	}
}

package coast

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"coastpic/internal/tracking/geo"
)

// MarginM is how far beyond its bounds a region hears reports. It covers a poor sensor's error,
// and the distance that a fast vessel makes while its id is handed over.
const MarginM = 2000

const (
	defaultSitesPerRegion = 24
	// A narrower region would be mostly margin.
	narrowestRegionM = 4 * MarginM
)

// Layout is a coast tiled with regions. It is a function of the coast file alone, whatever the
// order of its sites, and is not changed once made.
type Layout struct {
	Coast   Coast // with its sites in order of id
	Regions []Region

	siteIndex map[string]int
	root      *tile
}

// Region is one tile of the coast, with its own log and pictures.
type Region struct {
	ID     string
	Bounds Bounds

	heard      Bounds // Bounds and the margin
	neighbours []int  // the other regions that hear a part of this one
}

// tile is a region, or is cut in two at a latitude or a longitude.
type tile struct {
	region      int
	byLat       bool
	at          float64 // a latitude, or degrees east of the coast's western edge
	below, over *tile
}

// NewLayout tiles a valid coast, cutting it in two until no tile holds too many sites.
func NewLayout(c Coast) *Layout {
	c.Sites = slices.SortedFunc(slices.Values(c.Sites), func(a, b Site) int { return strings.Compare(a.ID, b.ID) })
	l := &Layout{Coast: c, siteIndex: make(map[string]int, len(c.Sites))}
	for i, site := range c.Sites {
		l.siteIndex[site.ID] = i
	}
	l.root = l.divide(c.Bounds, c.Sites)
	for i := range l.Regions {
		for j, other := range l.Regions {
			if i != j && other.heard.Overlaps(l.Regions[i].Bounds) {
				l.Regions[i].neighbours = append(l.Regions[i].neighbours, j)
			}
		}
	}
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
		if l.along(t.byLat, lat, lon) < t.at {
			t = t.below
		} else {
			t = t.over
		}
	}
	return t.region
}

// Neighbours returns the other regions whose margins reach into this one.
func (r *Region) Neighbours() []int { return r.neighbours }

// Hears reports whether a point is in the region or its margin.
func (r *Region) Hears(lat, lon float64) bool { return r.heard.Contains(lat, lon) }

// along is a point's coordinate on one axis. A site ashore may be west of the bounds, so negative.
func (l *Layout) along(byLat bool, lat, lon float64) float64 {
	if byLat {
		return lat
	}
	east := l.Coast.Bounds.eastOfWest(lon)
	if width := l.Coast.Bounds.WidthDeg(); east-width > 360-east {
		return east - 360
	}
	return east
}

func (l *Layout) divide(b Bounds, sites []Site) *tile {
	if len(sites) > cmp.Or(l.Coast.SitesPerRegion, defaultSitesPerRegion) {
		if t := l.bestSeam(b, sites); t != nil {
			below, over := b, b
			if t.byLat {
				below.North, over.South = t.at, t.at
			} else {
				below.East = geo.WrapLon(l.Coast.Bounds.West + t.at)
				over.West = below.East
			}
			isBelow := func(s Site) bool { return l.along(t.byLat, s.Lat, s.Lon) < t.at }
			t.below = l.divide(below, slices.DeleteFunc(slices.Clone(sites), func(s Site) bool { return !isBelow(s) }))
			t.over = l.divide(over, slices.DeleteFunc(slices.Clone(sites), isBelow))
			return t
		}
	}
	l.Regions = append(l.Regions, Region{ID: fmt.Sprintf("r%02d", len(l.Regions)+1), Bounds: b, heard: withMargin(b)})
	return &tile{region: len(l.Regions) - 1}
}

// bestSeam finds the widest gap between sites that leaves a third of them on each side. Sites crowd
// where vessels do, so this keeps seams out of straits. It returns nil if there is no room.
func (l *Layout) bestSeam(b Bounds, sites []Site) *tile {
	scale := geo.ScaleAt(float64((b.South + b.North) / 2))
	var best *tile
	widestM := 0.0
	for _, byLat := range []bool{false, true} {
		low, span, metres := l.Coast.Bounds.eastOfWest(b.West), b.WidthDeg(), scale.EastM
		if byLat {
			low, span, metres = b.South, b.North-b.South, scale.NorthM
		}
		places := make([]float64, len(sites))
		for i, s := range sites {
			places[i] = l.along(byLat, s.Lat, s.Lon)
		}
		slices.Sort(places)
		third := max(1, len(places)/3)
		for i := third; i <= len(places)-third; i++ {
			at := float64((places[i-1] + places[i]) / 2)
			gapM := (places[i] - places[i-1]) * metres
			if gapM > widestM && min(at-low, low+span-at)*metres >= narrowestRegionM {
				best, widestM = &tile{byLat: byLat, at: at}, gapM
			}
		}
	}
	return best
}

func withMargin(b Bounds) Bounds {
	scale := geo.ScaleAt(max(math.Abs(b.South), math.Abs(b.North)))
	lat, lon := MarginM/scale.NorthM, MarginM/scale.EastM
	wide := Bounds{West: -180, South: b.South - lat, East: 180, North: b.North + lat}
	if b.WidthDeg()+lon+lon < 360 {
		wide.West, wide.East = geo.WrapLon(b.West-lon), geo.WrapLon(b.East+lon)
	}
	return wide
}

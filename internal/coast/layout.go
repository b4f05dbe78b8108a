package coast

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

const defaultSitesPerSector, defaultSitesPerRegion = 240, 24

// Layout is a coast divided into sectors, and those tiled with regions. It is a function of the coast
// file, whatever the order of its sites, of the Shape in which that is laid out, and of the divisions since.
// No region's edge ever moves. It is never changed.
type Layout struct {
	Coast   Coast // with its sites in order of id
	Sectors []Sector
	Regions []Region
	// Divisions have each added one to the end of Sectors. So only ids mean the same in every layout of a coast.
	Divisions []Division

	siteIndex      map[string]int
	root           *tile
	founding       *Layout
	sitesPerRegion int
}

// Sector is a part of the coast with one log and one fusion.
type Sector struct {
	ID      string
	Regions []int // places in Layout.Regions, in order

	root *tile
}

// Region is one tile of a sector's picture.
type Region struct {
	ID     string
	Sector int // a place in Layout.Sectors
	Bounds Bounds
}

// tile is a region, or is cut in two.
type tile struct {
	bounds      Bounds
	region      int
	seam        seam
	below, over *tile
	heir        string // the sector that over becomes, if one divides at this seam
}

// NewLayout cuts a valid coast along its borders, or else by its traffic, and then in two again and again, until no tile holds too many sites.
func NewLayout(c Coast) *Layout {
	l := blankLayout(c)
	if len(c.Borders) > 0 {
		l.root = l.cutAlong(c.Borders, c.Bounds, l.Coast.masts())
	} else {
		l.root = l.cutByTraffic(c.Bounds, l.Coast.masts(), l.addSectors)
	}
	l.nameHeirs(len(l.Sectors))
	return l
}

func blankLayout(c Coast) *Layout {
	c.Sites = slices.SortedFunc(slices.Values(c.Sites), func(a, b Site) int { return strings.Compare(a.ID, b.ID) })
	l := &Layout{Coast: c, siteIndex: make(map[string]int, len(c.Sites)), sitesPerRegion: cmp.Or(c.SitesPerRegion, defaultSitesPerRegion)}
	for i, site := range c.Sites {
		l.siteIndex[site.ID] = i
	}
	l.founding = l
	return l
}

// SiteIndex returns the place of a site in Coast.Sites.
func (l *Layout) SiteIndex(id string) (int, bool) {
	i, ok := l.siteIndex[id]
	return i, ok
}

// SectorIndex returns the place of a sector in Sectors.
func (l *Layout) SectorIndex(id string) (int, bool) {
	i := slices.IndexFunc(l.Sectors, func(s Sector) bool { return s.ID == id })
	return i, i >= 0
}

// RegionIndex returns the place of a region in Regions.
func (l *Layout) RegionIndex(id string) (int, bool) {
	i := slices.IndexFunc(l.Regions, func(r Region) bool { return r.ID == id })
	return i, i >= 0
}

// SectorAt returns the sector in which a point lies. A point beyond the bounds is given to one at the edge.
func (l *Layout) SectorAt(lat, lon float64) int { return l.Regions[l.Locate(lat, lon)].Sector }

// Locate returns the region in which a point lies, or one at the edge for a point beyond the bounds.
func (l *Layout) Locate(lat, lon float64) (region int) { return l.find(l.root, lat, lon) }

// RegionAt returns the one of a sector's regions in which a point lies, or one at its edge for a point beyond it.
func (l *Layout) RegionAt(sector int, lat, lon float64) int {
	return l.find(l.Sectors[sector].root, lat, lon)
}

// Reach is all the points for which RegionAt gives one region.
type Reach struct {
	Layout         *Layout
	Sector, Region int
}

// Overlaps reports whether any of those points may lie in a box. For a box that is one point, it is exact.
func (r Reach) Overlaps(box Bounds) bool { return r.meets(r.Layout.Sectors[r.Sector].root, &box) }

func (r Reach) meets(t *tile, box *Bounds) bool {
	if t.below == nil {
		return t.region == r.Region
	}
	low, high := r.Layout.along(t.seam.byLat, box.South, box.West), r.Layout.along(t.seam.byLat, box.North, box.East)
	both := low > high || !t.seam.byLat && box.WidthDeg() > 180 // it goes round the back of the earth
	return (both || low < t.seam.at) && r.meets(t.below, box) || (both || high >= t.seam.at) && r.meets(t.over, box)
}

// SitesOf returns the coast file's sites whose home is a sector: those that stand in it.
func (l *Layout) SitesOf(sector int) []Site {
	return slices.DeleteFunc(slices.Clone(l.Coast.Sites), func(s Site) bool { return l.SectorAt(s.Lat, s.Lon) != sector })
}

// Fingerprint tells apart coast files whose sectors or regions differ. A division does not change it.
func (l *Layout) Fingerprint() string {
	sum := sha256.Sum256(fmt.Append(nil, l.founding.Regions))
	return fmt.Sprintf("%x", sum[:8])
}

func (l *Layout) find(t *tile, lat, lon float64) (region int) {
	for t.below != nil {
		if l.isBelow(t.seam, lat, lon) {
			t = t.below
		} else {
			t = t.over
		}
	}
	return t.region
}

// divide cuts a box until no part has more than so many sites, and leaves each part to whole.
func (l *Layout) divide(b Bounds, sites []Site, most int, whole func(Bounds, []Site) *tile) *tile {
	if len(sites) <= most {
		return whole(b, sites)
	}
	line, found := l.gapSeam(b, sites)
	if !found {
		return whole(b, sites)
	}
	return l.cut(b, sites, line, func(b Bounds, sites []Site) *tile { return l.divide(b, sites, most, whole) })
}

// cut parts a box and its sites at a seam. It makes the half below first.
func (l *Layout) cut(b Bounds, sites []Site, line seam, half func(Bounds, []Site) *tile) *tile {
	below, over := l.halves(b, line)
	isBelow := func(s Site) bool { return l.isBelow(line, s.Lat, s.Lon) }
	t := &tile{bounds: b, seam: line}
	t.below = half(below, slices.DeleteFunc(slices.Clone(sites), func(s Site) bool { return !isBelow(s) }))
	t.over = half(over, slices.DeleteFunc(slices.Clone(sites), isBelow))
	return t
}

func (l *Layout) addSectors(b Bounds, sites []Site) *tile {
	return l.divide(b, sites, cmp.Or(l.Coast.SitesPerSector, defaultSitesPerSector), l.addSector)
}

func (l *Layout) addSector(b Bounds, sites []Site) *tile {
	return l.addSectorOf(func() *tile { return l.divide(b, sites, l.sitesPerRegion, l.addRegion) })
}

func (l *Layout) addSectorOf(addRegions func() *tile) *tile {
	index := len(l.Sectors)
	l.Sectors = append(l.Sectors, Sector{ID: fmt.Sprint("s", index+1)})
	l.Sectors[index].root = addRegions()
	return l.Sectors[index].root
}

// addRegion adds to the newest sector.
func (l *Layout) addRegion(b Bounds, _ []Site) *tile {
	index, sector := len(l.Regions), len(l.Sectors)-1
	l.Regions = append(l.Regions, Region{ID: fmt.Sprintf("r%02d", index+1), Sector: sector, Bounds: b})
	l.Sectors[sector].Regions = append(l.Sectors[sector].Regions, index)
	return &tile{bounds: b, region: index}
}

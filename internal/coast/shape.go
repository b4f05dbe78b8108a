package coast

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
)

// A coast file's seams depend on all of its sites, so one site more could move any border, and a sector would then be
// given another's log. So a cluster keeps the shape with which it was founded, and lays each later file out in that.

// Shape is where a coast is cut into sectors and regions, before any division. Clusters keep it for good, so its fields
// may be added to, and never given another meaning.
type Shape struct {
	West           float64 `json:"west"` // the coast's edge, from which seams of longitude are measured
	SitesPerRegion int     `json:"sites_per_region"`
	Whole          *piece  `json:"whole"`
}

// piece is a tile without its bounds.
type piece struct {
	Sector bool    `json:"sector,omitempty"` // it is the whole of one
	ByLat  bool    `json:"by_lat,omitempty"`
	At     float64 `json:"at,omitempty"`
	Heir   string  `json:"heir,omitempty"`
	Below  *piece  `json:"below,omitempty"`
	Over   *piece  `json:"over,omitempty"`
}

// ParseShape reads what Text wrote.
func ParseShape(text []byte) (s Shape, err error) {
	if json.Unmarshal(text, &s) != nil || !s.Whole.sound(false) {
		return s, errors.New("the coast's shape is malformed")
	}
	return s, nil
}

// sound reports whether every seam has two sides, and every region one sector.
func (p *piece) sound(inSector bool) bool {
	if p == nil || p.Sector && inSector {
		return false
	}
	inSector = inSector || p.Sector
	if p.Below == nil {
		return inSector
	}
	return p.Below.sound(inSector) && p.Over.sound(inSector)
}

// Text returns the shape in JSON. Equal shapes have equal texts.
func (s Shape) Text() []byte {
	text, _ := json.Marshal(s) // a checked coast's numbers are finite
	return text
}

// SectorIDs names the shape's sectors.
func (s Shape) SectorIDs() []string { return s.Whole.withSectors(nil) }

func (p *piece) withSectors(ids []string) []string {
	if p.Sector {
		return append(ids, fmt.Sprint("s", len(ids)+1))
	}
	return p.Over.withSectors(p.Below.withSectors(ids))
}

// Regions counts the shape's.
func (s Shape) Regions() int { return s.Whole.regions() }

func (p *piece) regions() int {
	if p.Below == nil {
		return 1
	}
	return p.Below.regions() + p.Over.regions()
}

// Shape returns the layout's.
func (l *Layout) Shape() Shape {
	return Shape{West: l.Coast.Bounds.West, SitesPerRegion: l.sitesPerRegion, Whole: l.founding.pieceOf(l.root)}
}

func (l *Layout) pieceOf(t *tile) *piece {
	p := &piece{Sector: slices.ContainsFunc(l.Sectors, func(s Sector) bool { return s.root == t })}
	if t.below != nil {
		p.ByLat, p.At, p.Heir, p.Below, p.Over = t.seam.byLat, t.seam.at, t.heir, l.pieceOf(t.below), l.pieceOf(t.over)
	}
	return p
}

// LayOut returns the layout of a valid coast that has all the shape's seams, and its sectors. The coast's bounds may
// have moved. If its sites_per_region has been lowered, the regions that are over that are cut further.
func (s Shape) LayOut(c Coast) (*Layout, error) {
	f := fitting{Layout: blankLayout(c), most: math.MaxInt}
	if f.sitesPerRegion < s.SitesPerRegion {
		f.most = f.sitesPerRegion
	}
	f.sitesPerRegion = min(f.sitesPerRegion, s.SitesPerRegion)
	f.shiftDeg = f.along(false, 0, s.West)
	f.root = f.fit(s.Whole, c.Bounds, f.Coast.masts())
	f.nameHeirs(s.Regions())
	return f.Layout, f.misfit
}

// fitting is a layout while a shape is fitted to it.
type fitting struct {
	*Layout
	most     int     // sites in a region
	shiftDeg float64 // from the coast's western edge to the shape's
	misfit   error
}

func (f *fitting) fit(p *piece, b Bounds, sites []Site) *tile {
	if p.Sector {
		return f.addSectorOf(func() *tile { return f.fitWithin(p, b, sites) })
	}
	return f.fitWithin(p, b, sites)
}

func (f *fitting) fitWithin(p *piece, b Bounds, sites []Site) *tile {
	if p.Below == nil {
		return f.divide(b, sites, f.most, f.addRegion)
	}
	line := seam{p.ByLat, p.At}
	if !p.ByLat {
		line.at += f.shiftDeg
	}
	const roundingDeg = 1e-9
	if low, span, _ := f.axis(b, p.ByLat); line.at < low-roundingDeg || line.at > low+span+roundingDeg {
		f.misfit = cmp.Or(f.misfit, fmt.Errorf("the bounds %+v leave out a whole region of the running coast: widen them again", f.Coast.Bounds))
	}
	halves := []*piece{p.Below, p.Over}
	t := f.cut(b, sites, line, func(b Bounds, sites []Site) *tile {
		half := halves[0]
		halves = halves[1:]
		return f.fit(half, b, sites)
	})
	t.heir = p.Heir
	return t
}

package coast

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Division parts a sector in two along a seam between its regions that runs right across it. The new half's id says which.
type Division struct {
	From string `json:"from"` // keeps the west or the south
	To   string `json:"to"`   // is new, and takes the rest
	AtMs int64  `json:"at_ms"`
}

// nameHeirs names in advance every sector that divisions can make, so that two that divide at once need not agree on anything.
// So many names have been given already.
func (l *Layout) nameHeirs(named int) {
	var tiles []*tile
	for _, s := range l.Sectors {
		tiles = append(tiles, s.root)
	}
	for ; len(tiles) > 0; tiles = tiles[1:] {
		t := tiles[0]
		if t.below == nil {
			continue
		}
		if t.heir == "" {
			named++
			t.heir = fmt.Sprint("s", named)
		}
		tiles = append(tiles, t.below, t.over)
	}
}

// Heir returns the id of the sector that a division of one at its first seam would make, or "" if it is a single region.
// That seam lies in a wide gap between its sites.
func (l *Layout) Heir(id string) string {
	index, known := l.SectorIndex(id)
	if !known {
		return ""
	}
	return l.Sectors[index].root.heir
}

// Heirs returns the ids that any division of a sector can make, one for each seam that runs right across it. The first is its Heir.
func (l *Layout) Heirs(id string) []string {
	index, known := l.SectorIndex(id)
	if !known {
		return nil
	}
	root := l.Sectors[index].root
	return root.heirsAcross(root.seam.byLat)
}

func (t *tile) isCut(byLat bool) bool { return t.below != nil && t.seam.byLat == byLat }

func (t *tile) heirsAcross(byLat bool) []string {
	if !t.isCut(byLat) {
		return nil
	}
	return slices.Concat([]string{t.heir}, t.below.heirsAcross(byLat), t.over.heirsAcross(byLat))
}

// strips returns the parts between the seams that run right across a tile in one direction, in order.
func (t *tile) strips(byLat bool) []*tile {
	if !t.isCut(byLat) {
		return []*tile{t}
	}
	return append(t.below.strips(byLat), t.over.strips(byLat)...)
}

// part returns the two sides of the seam that makes an heir, or nil if that does not run right across the tile in some direction.
func (t *tile) part(byLat bool, heir string) (below, over *tile) {
	if !t.isCut(byLat) {
		return nil, nil
	}
	if t.names(heir) {
		return t.below, t.over
	}
	if below, over = t.below.part(byLat, heir); below != nil {
		return below, t.joining(over, t.over)
	}
	if below, over = t.over.part(byLat, heir); below != nil {
		return t.joining(t.below, below), over
	}
	return nil, nil
}

// joining returns a tile with the same seam, and what is left on each side of that.
func (t *tile) joining(below, over *tile) *tile {
	return &tile{bounds: spanning(below, over), seam: t.seam, below: below, over: over, heir: t.heir}
}

// spanning returns the box from one strip to a later one.
func spanning(first, last *tile) Bounds {
	return Bounds{West: first.bounds.West, South: first.bounds.South, East: last.bounds.East, North: last.bounds.North}
}

// Anew returns an heir's id for a coast on which some divisions may have been taken back. The logs and files of their sectors
// remain, so no later sector may have the same id.
func Anew(heir string, takenBack int) string {
	if takenBack == 0 || heir == "" {
		return heir
	}
	return fmt.Sprint(heir, "-", takenBack+1)
}

// names reports whether an id is the heir's, or one that Anew makes of it.
func (t *tile) names(id string) bool {
	_, suffix, _ := strings.Cut(id, "-")
	turn, _ := strconv.Atoi(suffix)
	return id == Anew(t.heir, max(0, turn-1))
}

// Founding returns the layout before any division.
func (l *Layout) Founding() *Layout { return l.founding }

// Divided returns the layout after a division, or the same one if that is not the next of any of its sectors.
func (l *Layout) Divided(d Division) *Layout {
	from, known := l.SectorIndex(d.From)
	if !known {
		return l
	}
	whole := l.Sectors[from].root
	below, over := whole.part(whole.seam.byLat, d.To)
	if below == nil {
		return l
	}
	next := *l
	next.Regions, next.Divisions = slices.Clone(l.Regions), append(slices.Clip(l.Divisions), d)
	next.Sectors = append(slices.Clone(l.Sectors), Sector{ID: d.To, Regions: over.regions(), root: over})
	next.Sectors[from] = Sector{ID: d.From, Regions: below.regions(), root: below}
	for _, region := range over.regions() {
		next.Regions[region].Sector = len(l.Sectors)
	}
	return &next
}

func (t *tile) regions() []int {
	if t.below == nil {
		return []int{t.region}
	}
	return append(t.below.regions(), t.over.regions()...)
}

// Origin returns the division that made a sector, unless the coast began with it.
func (l *Layout) Origin(id string) (d Division, divided bool) {
	if i := slices.IndexFunc(l.Divisions, func(d Division) bool { return d.To == id }); i >= 0 {
		return l.Divisions[i], true
	}
	return d, false
}

// Line returns the ids of the sectors from which one descends, oldest first, and then its own.
func (l *Layout) Line(id string) []string {
	if d, divided := l.Origin(id); divided {
		return append(l.Line(d.From), id)
	}
	return []string{id}
}

// At returns the layout with only the divisions that had been made by a time.
func (l *Layout) At(timeMs int64) *Layout {
	then := l.founding
	for _, d := range l.Divisions {
		if d.AtMs <= timeMs {
			then = then.Divided(d)
		}
	}
	return then
}

// Era is a time in which a region's sector does not divide.
type Era struct {
	FromMs, UntilMs int64
	// Lists reports whether a point lies in the region, or beyond the sector and nearest to the region.
	Lists func(lat, lon float64) bool
}

// Eras returns a region's, in order.
func (l *Layout) Eras(region int) []Era {
	then := l.founding
	eras := []Era{then.eraOf(region, 0)}
	for _, d := range l.Divisions {
		own := then.Sectors[then.Regions[region].Sector].ID
		if then = then.Divided(d); d.From == own {
			eras[len(eras)-1].UntilMs = d.AtMs
			eras = append(eras, then.eraOf(region, d.AtMs))
		}
	}
	return eras
}

func (l *Layout) eraOf(region int, fromMs int64) Era {
	return Era{fromMs, math.MaxInt64, func(lat, lon float64) bool { return l.RegionAt(l.Regions[region].Sector, lat, lon) == region }}
}

package coast

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"coastpic/internal/tracking/geo"
)

// Bounds is a box of latitude and longitude. West > East crosses the antimeridian.
type Bounds struct {
	West  float64 `json:"west" strict:"required"`
	South float64 `json:"south" strict:"required"`
	East  float64 `json:"east" strict:"required"`
	North float64 `json:"north" strict:"required"`
}

// ParseBox reads a request's bbox.
func ParseBox(text string) (box Bounds, err error) {
	edges, numbers := []*float64{&box.West, &box.South, &box.East, &box.North}, strings.Split(text, ",")
	if len(numbers) != len(edges) {
		return box, fmt.Errorf("bbox is %q: give west,south,east,north in degrees", text)
	}
	for i := 0; i < len(edges) && err == nil; i++ {
		*edges[i], err = strconv.ParseFloat(strings.TrimSpace(numbers[i]), 64)
	}
	if err = cmp.Or(err, box.Check()); err != nil {
		return box, fmt.Errorf("bbox is %q: %w", text, err)
	}
	return box, nil
}

// Check says what is wrong with the box, if anything.
func (b Bounds) Check() error {
	if !onEarth(b.South, b.West) || !onEarth(b.North, b.East) {
		return errors.New("south and north must be within ±90, west and east within ±180")
	}
	if b.South >= b.North || b.WidthDeg() == 0 {
		return errors.New("south must be less than north, and west must differ from east")
	}
	return nil
}

// WidthDeg is the longitude that the box spans.
func (b Bounds) WidthDeg() float64 {
	if b.West > b.East {
		return b.East - b.West + 360
	}
	return b.East - b.West
}

// Contains reports whether the point is in the box or on its edge.
func (b Bounds) Contains(lat, lon float64) bool {
	return lat >= b.South && lat <= b.North && b.eastOfWest(lon) <= b.WidthDeg()
}

// Overlaps reports whether the boxes have a point in common.
func (b Bounds) Overlaps(other Bounds) bool {
	return b.South <= other.North && other.South <= b.North &&
		(b.eastOfWest(other.West) <= b.WidthDeg() || other.eastOfWest(b.West) <= other.WidthDeg())
}

// eastOfWest is how far east of the box's western edge a longitude lies, in [0, 360).
func (b Bounds) eastOfWest(lon float64) float64 {
	d := lon - b.West
	if d < 0 {
		return d + 360
	}
	if d >= 360 {
		return d - 360
	}
	return d
}

func onEarth(lat, lon float64) bool {
	return lat >= -90 && lat <= 90 && lon >= -180 && lon <= 180
}

// Widened returns the box with a margin all round.
func (b Bounds) Widened(marginM float64) Bounds {
	scale := geo.ScaleAt(max(math.Abs(b.South), math.Abs(b.North)))
	lat, lon := marginM/scale.NorthM, marginM/scale.EastM
	wide := Bounds{West: -180, South: b.South - lat, East: 180, North: b.North + lat}
	if b.WidthDeg()+lon+lon < 360 {
		wide.West, wide.East = geo.WrapLon(b.West-lon), geo.WrapLon(b.East+lon)
	}
	return wide
}

// strayM allows for a region at the edge of a sector, which also shows what has sailed or coasted beyond it:
// it fuses reports from 2 km further, and a fast craft coasts as far again.
const strayM = 4000

// MayShow reports whether a region with these bounds can have tracks in a view.
func (b Bounds) MayShow(view Bounds) bool { return view.Overlaps(b.Widened(strayM)) }

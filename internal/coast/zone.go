package coast

import (
	"errors"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// MostZones may be in force at once.
const MostZones = 256

const (
	mostCorners, mostExempt, mostZoneTextBytes = 2000, 1000, 256
	widestCollisionM, longestCollisionS        = 2000, 600
)

func checkZones(zones []api.Zone) error {
	if len(zones) > MostZones {
		return fmt.Errorf("the coast has %d zones, and may have %d", len(zones), MostZones)
	}
	for i, zone := range zones {
		if err := CheckZone(zone); err != nil {
			return fmt.Errorf("zone %d (%q): %w", i+1, zone.ID, err)
		}
		if slices.ContainsFunc(zones[:i], func(z api.Zone) bool { return z.ID == zone.ID }) {
			return fmt.Errorf("two zones are called %q: give each its own id", zone.ID)
		}
	}
	return nil
}

// CheckZone says what is wrong with a zone, if anything.
func CheckZone(z api.Zone) error {
	switch {
	case z.ID == "":
		return errors.New(`give the zone an "id"`)
	case len(z.ID) > mostZoneTextBytes, len(z.Name) > mostZoneTextBytes:
		return fmt.Errorf(`a zone's "id" and "name" may have %d bytes each`, mostZoneTextBytes)
	case !slices.Contains([]api.Entry{"", api.EntryAny, api.EntryDark, api.EntryNone}, z.Entry):
		return fmt.Errorf(`"entry" is %q: use any, dark or none`, z.Entry)
	case len(z.ExemptMMSI) > mostExempt:
		return fmt.Errorf(`"exempt_mmsi" may list %d vessels`, mostExempt)
	case z.CollisionM < 0, z.CollisionM > widestCollisionM:
		return fmt.Errorf(`"collision_m" must be from 0 to %d`, widestCollisionM)
	case z.CollisionS < 0, z.CollisionS > longestCollisionS:
		return fmt.Errorf(`"collision_s" must be from 0 to %d`, longestCollisionS)
	case slices.Contains(z.Mute, api.AlertDistress):
		return errors.New("distress cannot be muted")
	case len(z.Mute) > len(api.AlertKinds):
		return errors.New(`"mute" names a kind twice`)
	}
	for _, kind := range z.Mute {
		if !slices.Contains(api.AlertKinds, kind) {
			return fmt.Errorf(`"mute" names %q, which is no kind of alert: use %v`, kind, api.AlertKinds[1:])
		}
	}
	return checkPolygon(z.Polygon)
}

func checkPolygon(corners [][2]float64) error {
	if len(corners) > mostCorners {
		return fmt.Errorf("the polygon has %d corners: simplify it to %d", len(corners), mostCorners)
	}
	for i, corner := range corners {
		if !onEarth(corner[1], corner[0]) {
			return fmt.Errorf("corner %d is not on the Earth: write it as [longitude, latitude]", i+1)
		}
	}
	ring := NewRing(corners)
	n := len(ring.corners)
	if n < 3 {
		return fmt.Errorf(`the "polygon" has %d different corners, and needs at least 3`, n)
	}
	for i := range n {
		for j := i + 2; j < n; j++ {
			if ring.edge(i).crosses(ring.edge(j)) {
				return fmt.Errorf("the polygon's edges %d and %d cross: give the corners in order round the zone", i+1, j+1)
			}
		}
	}
	if !slices.ContainsFunc(ring.corners, func(c [2]float64) bool { return ring.edge(0).side(c) != 0 }) {
		return errors.New("the polygon's corners are in a line, so it encloses nothing")
	}
	return nil
}

// Ring is a polygon, which may cross the antimeridian. Its edges are straight in latitude and longitude.
type Ring struct {
	Bounds Bounds
	// corners have their longitudes measured from the first one's, and none is the same as the next.
	corners  [][2]float64
	meridian float64
}

// NewRing takes corners as [lon, lat]. The first may be repeated at the end.
func NewRing(corners [][2]float64) Ring {
	if len(corners) == 0 {
		return Ring{}
	}
	r := Ring{meridian: corners[0][0]}
	west, east, south, north := 0.0, 0.0, corners[0][1], corners[0][1]
	for i, c := range corners {
		if c != corners[(i+1)%len(corners)] {
			lon := geo.WrapLon(c[0] - r.meridian)
			r.corners = append(r.corners, [2]float64{lon, c[1]})
			west, east, south, north = min(west, lon), max(east, lon), min(south, c[1]), max(north, c[1])
		}
	}
	r.Bounds = Bounds{West: geo.WrapLon(r.meridian + west), South: south, East: geo.WrapLon(r.meridian + east), North: north}
	return r
}

// Contains reports whether a point is inside, by counting the edges that a line due east from it crosses.
func (r *Ring) Contains(lat, lon float64) (inside bool) {
	if !r.Bounds.Contains(lat, lon) {
		return false
	}
	p := [2]float64{geo.WrapLon(lon - r.meridian), lat}
	for i := range r.corners {
		e := r.edge(i)
		if northward := e.to[1] > lat; northward != (e.from[1] > lat) && northward == (e.side(p) > 0) {
			inside = !inside
		}
	}
	return inside
}

type edge struct{ from, to [2]float64 }

func (r *Ring) edge(i int) edge { return edge{r.corners[i], r.corners[(i+1)%len(r.corners)]} }

// side is positive for a point to the left of the edge's line.
func (e edge) side(p [2]float64) float64 {
	return float64((e.to[0]-e.from[0])*(p[1]-e.from[1])) - float64((e.to[1]-e.from[1])*(p[0]-e.from[0]))
}

func (e edge) crosses(other edge) bool {
	return e.side(other.from)*e.side(other.to) < 0 && other.side(e.from)*other.side(e.to) < 0
}

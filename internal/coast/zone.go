package coast

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"coastpic/api"
)

// MostZones may be in force at once.
const MostZones = 256

const (
	mostCorners, mostExempt, mostZoneTextBytes = 2000, 1000, 256
	widestCollisionM, longestCollisionS        = 2000, 600
	highestKnots, longestStayS, mostLinePoints = 100, 30 * 86_400, 100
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

// mostTangle of all the zones together keeps their tests within a fraction of each second, wherever the vessels lie.
const mostTangle = 8192

// CheckRoom says why the zones in force cannot become some others. Zones that are beyond a bound already may still be cut down.
func CheckRoom(before, after []api.Zone) error {
	if len(after) > max(MostZones, len(before)) {
		return fmt.Errorf("there are %d zones already: remove one first", len(before))
	}
	if tangle := tangleOf(after); tangle > mostTangle && tangle > tangleOf(before) {
		return fmt.Errorf("the zones would be %d%% too intricate to test each second: simplify or remove one that winds to and fro, or has many corners", 1+100*(tangle-mostTangle)/mostTangle)
	}
	return nil
}

func tangleOf(zones []api.Zone) (sum int) {
	for _, zone := range zones {
		sum += new(NewRing(zone.Polygon)).Tangle() + new(NewLine(zone.Line)).Tangle()
	}
	return sum
}

// CheckZone says what is wrong with a zone, if anything.
func CheckZone(z api.Zone) error {
	switch {
	case z.ID == "":
		return errors.New(`give the zone an "id"`)
	case len(z.ID) > mostZoneTextBytes, len(z.Name) > mostZoneTextBytes:
		return fmt.Errorf(`a zone's "id" and "name" may have %d bytes each`, mostZoneTextBytes)
	case strings.Contains(z.ID, "\x00"):
		return errors.New(`a zone's "id" may have no zero byte`)
	case !slices.Contains([]api.Entry{"", api.EntryAny, api.EntryDark, api.EntryNone}, z.Entry):
		return fmt.Errorf(`"entry" is %q: use any, dark or none`, z.Entry)
	case len(z.ExemptMMSI) > mostExempt:
		return fmt.Errorf(`"exempt_mmsi" may list %d vessels`, mostExempt)
	case z.CollisionM < 0, z.CollisionM > widestCollisionM:
		return fmt.Errorf(`"collision_m" must be from 0 to %d`, widestCollisionM)
	case z.CollisionS < 0, z.CollisionS > longestCollisionS:
		return fmt.Errorf(`"collision_s" must be from 0 to %d`, longestCollisionS)
	case z.MostKnots < 0, z.MostKnots > highestKnots:
		return fmt.Errorf(`"most_knots" must be from 0 to %d`, highestKnots)
	case z.LongestStayS < 0, z.LongestStayS > longestStayS:
		return fmt.Errorf(`"longest_stay_s" must be from 0 to %d, which is 30 days`, longestStayS)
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
	if err := checkPolygon(z.Polygon); err != nil || len(z.Line) == 0 {
		return err
	}
	return checkLine(z.Line, NewRing(z.Polygon).Bounds)
}

func checkLine(points [][2]float64, within Bounds) error {
	const slackM = 100 // for a line that is drawn from edge to edge
	if different := len(slices.Compact(slices.Clone(points))); different < 2 || len(points) > mostLinePoints {
		return fmt.Errorf(`the "line" has %d different points, and needs from 2 to %d`, different, mostLinePoints)
	}
	for i, p := range points {
		if !onEarth(p[1], p[0]) || !within.Widened(slackM).Contains(p[1], p[0]) {
			return fmt.Errorf(`point %d of the "line" lies outside the zone: write it as [longitude, latitude], or widen the polygon`, i+1)
		}
	}
	return nil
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

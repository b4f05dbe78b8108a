package coast

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"sigs.k8s.io/yaml"

	"coastpic/api"
	"coastpic/internal/strict"
)

// Parse reads a coast file, in JSON or YAML. It refuses whatever it does not understand, and places that cannot be meant.
func Parse(text []byte) (Coast, error) {
	return parse(text, func(err error) error { return err })
}

// parse gives judge each error of decoding, and goes on if it returns none.
func parse(text []byte, judge func(error) error) (Coast, error) {
	text, err := strict.FileToJSON(text, Coast{})
	if err != nil && !strict.IsSlip(err) {
		return Coast{}, fmt.Errorf("the coast file is neither JSON nor YAML: %w", err)
	}
	var file struct {
		Coast
		Sites []json.RawMessage `json:"sites"`
	}
	if err := cmp.Or(judge(err), judge(strict.JSON(text, &file))); err != nil {
		return Coast{}, fmt.Errorf("the coast file: %w", err)
	}
	c, unplaced := file.Coast, error(nil)
	for i, entry := range file.Sites {
		site, err := ParseSite(entry)
		if judge(err) != nil {
			if unplaced = fmt.Errorf("site %d (%q): %w", i+1, site.ID, err); !errors.Is(err, errNoPlace) {
				return Coast{}, unplaced
			}
		}
		c.Sites = append(c.Sites, site)
	}
	if err := cmp.Or(c.check(), unplaced); err != nil {
		return c, err
	}
	return c, c.checkPlaces()
}

var errNoPlace = errors.New(`give it both "lat" and "lon"`)

// ParseStored reads the coast file that a cluster already runs with, which an earlier release accepted with fewer checks.
// flaw is why Parse refuses it, if it does.
func ParseStored(text []byte) (c Coast, flaw, err error) {
	if c, flaw = Parse(text); flaw == nil {
		return c, nil, nil
	}
	c, err = parse(text, func(err error) error {
		if strict.IsSlip(err) {
			return nil
		}
		return err
	})
	if err == nil {
		return c, flaw, nil
	}
	c = Coast{}
	if json.Unmarshal(text, &c) != nil && yaml.Unmarshal(text, &c) != nil {
		return Coast{}, flaw, flaw
	}
	return c, flaw, c.check()
}

// ParseSite reads one site's JSON, which must give its place. It does not check the values.
func ParseSite(text []byte) (site Site, err error) {
	var place struct {
		Lat, Lon *float64
		Kind     Kind
	}
	if json.Unmarshal(text, &place) == nil && place.Kind == Remote {
		return parseRemoteSite(text)
	}
	err = cmp.Or(strict.JSON(text, &site), json.Unmarshal(text, &place))
	if err != nil && !strict.IsSlip(err) {
		return site, fmt.Errorf(`%w: a site has "id", "kind", "lat", "lon" and "range_m", and may have "min_sigma_m", "independent", "moving" and "tolerance"`, err)
	}
	if place.Lat == nil || place.Lon == nil {
		return site, errNoPlace
	}
	return site, err
}

// parseRemoteSite asks for no place or range.
func parseRemoteSite(text []byte) (Site, error) {
	var site api.Site
	err := strict.JSON(text, &site)
	return SiteFrom(site), err
}

func (c Coast) checkPlaces() error {
	for i, site := range c.Sites {
		if err := c.Bounds.CheckSite(site); err != nil {
			return fmt.Errorf("site %d (%q): %w", i+1, site.ID, err)
		}
	}
	for i, zone := range c.Zones {
		if !c.Bounds.mayMeet(zone) {
			return fmt.Errorf("zone %d (%q) lies outside the coast's bounds: write each corner as [longitude, latitude]", i+1, zone.ID)
		}
	}
	return nil
}

// CheckSite refuses a site that is too far from the bounds to see into them. It allows for one that relays a neighbour's tracks.
func (b Bounds) CheckSite(s Site) error {
	const beyondRangeM = 200_000
	if s.Kind != Remote && !b.Widened(s.RangeM+beyondRangeM).Contains(s.Lat, s.Lon) {
		return fmt.Errorf(`at "lat" %g and "lon" %g it is over %d km too far away to see into the coast's bounds: are the two exchanged, or is a sign wrong?`, s.Lat, s.Lon, beyondRangeM/1000)
	}
	return nil
}

// mayMeet goes by the box around the zone's corners. That of a zone across the antimeridian is taken to go all the way round.
func (b Bounds) mayMeet(zone api.Zone) bool {
	var lons, lats []float64
	for _, corner := range zone.Polygon {
		lons, lats = append(lons, corner[0]), append(lats, corner[1])
	}
	box := Bounds{West: slices.Min(lons), South: slices.Min(lats), East: slices.Max(lons), North: slices.Max(lats)}
	if box.WidthDeg() > 180 {
		box.West, box.East = -180, 180
	}
	return b.Overlaps(box)
}

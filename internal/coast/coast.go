// Package coast describes a coast: its bounds, its sites, its sectors, and the regions that tile those.
package coast

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
)

// Coast is the content of a coast file.
type Coast struct {
	Name   string `json:"name"`
	Bounds Bounds `json:"bounds"`
	Sites  []Site `json:"sites"`
	// Zones are those in force until an operator changes them. They are optional.
	Zones []api.Zone `json:"zones,omitempty"`
	// SitesPerRegion is the most sites that stand in one region. It is optional.
	SitesPerRegion int `json:"sites_per_region,omitempty"`
	// SitesPerSector is the most sites whose home is one sector. It is optional.
	SitesPerSector int `json:"sites_per_sector,omitempty"`
	// Borders are drawn in order, before any sector that still has too many sites is cut. They are optional.
	Borders []Border `json:"borders,omitempty"`
	// Traffic says where the vessels are, so that sectors get even work. It is optional.
	Traffic []Traffic `json:"traffic,omitempty"`
}

// Kind is a site's kind of sensor.
type Kind string

// The kinds of site.
const (
	Radar  Kind = "radar"
	Camera Kind = "camera"
	AIS    Kind = "ais"
	Finder Kind = "df"     // a radio direction finder. It sends bearings, and no tracks
	Remote Kind = "remote" // satellite AIS, LRIT or VMS. It needs no place or range, and its silence is no evidence
)

// Site is one sensor with its own tracker.
type Site struct {
	ID     string  `json:"id"`
	Kind   Kind    `json:"kind"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
	RangeM float64 `json:"range_m" strict:"required"`
	// MinSigmaM is the best position accuracy that the site can truthfully claim. It is optional.
	MinSigmaM float64 `json:"min_sigma_m,omitempty"`
	// Independent means that it has a sensor of its own, and passes on no other site's tracks. It is optional, as Tolerance is.
	Independent bool          `json:"independent,omitempty"`
	Tolerance   api.Tolerance `json:"tolerance,omitzero"`
	// Moving means that it is carried by a boat or an aircraft. Lat and Lon are then its base, and only choose its sector. It is optional.
	Moving bool `json:"moving,omitempty"`
	// Ignored means that it has been removed or quarantined, and so has no part in the picture. No coast file says so.
	Ignored bool `json:"-"`
	// MostTracks bounds the tracks that are kept of it, if its limits call for another bound than the usual. No coast file gives it.
	MostTracks int `json:"-"`
}

func (c Coast) check() error {
	if err := c.Bounds.Check(); err != nil {
		return fmt.Errorf("the coast's bounds: %w", err)
	}
	if len(c.Sites) == 0 {
		return errors.New(`the coast has no sites: list them under "sites"`)
	}
	if min(c.SitesPerRegion, c.SitesPerSector) < 0 {
		return errors.New(`"sites_per_region" or "sites_per_sector" is negative: leave it out for the default`)
	}
	seen := make(map[string]bool, len(c.Sites))
	for i, site := range c.Sites {
		if err := site.Check(); err != nil {
			return fmt.Errorf("site %d (%q): %w", i+1, site.ID, err)
		}
		if seen[site.ID] {
			return fmt.Errorf("two sites are called %q: give each its own id", site.ID)
		}
		seen[site.ID] = true
	}
	return cmp.Or(checkZones(c.Zones), c.checkTraffic(), c.checkBorders())
}

// PlaceOf returns where a call for help lies that a site has heard without a position. A remote site's could be anywhere.
func (c Coast) PlaceOf(s Site) (lat, lon float64) {
	if s.Kind != Remote {
		return s.Lat, s.Lon
	}
	return (c.Bounds.South + c.Bounds.North) / 2, math.Remainder(c.Bounds.West+float64(c.Bounds.WidthDeg()/2), 360)
}

// HasMast reports whether the site stays at its place.
func (s *Site) HasMast() bool { return s.Kind != Remote && !s.Moving }

// Watches reports whether what the site does not report around its place is evidence.
func (s *Site) Watches() bool { return s.HasMast() && s.Kind != Finder }

// masts returns the sites that stand somewhere.
func (c Coast) masts() []Site {
	return slices.DeleteFunc(slices.Clone(c.Sites), func(s Site) bool { return s.Kind == Remote })
}

// MostSigmaM is the largest min_sigma_m that counts.
const MostSigmaM = 1_000_000

// Check says what is wrong with the site, if anything.
func (s Site) Check() error {
	switch {
	case s.ID == "":
		return errors.New(`give it an "id"`)
	case s.Kind != Radar && s.Kind != Camera && s.Kind != AIS && s.Kind != Finder && s.Kind != Remote:
		return fmt.Errorf(`"kind" is %q: use radar, camera, ais, df or remote`, s.Kind)
	case !onEarth(s.Lat, s.Lon):
		return errors.New(`"lat" must be within ±90 and "lon" within ±180`)
	case s.Moving && s.Kind == Remote:
		return errors.New(`a remote site has no place to move from: leave out "moving"`)
	case s.RangeM < 0 || s.MinSigmaM < 0:
		return errors.New(`"range_m" and "min_sigma_m" must not be negative`)
	}
	return s.checkTolerance()
}

func (s Site) checkTolerance() error {
	const mostDeg, mostM, mostS = 30, 100_000, 3600
	t := s.Tolerance
	switch {
	case !(min(t.BearingDeg, t.RangeM, t.PositionM, t.ClockS) >= 0) || t.BearingDeg > mostDeg || max(t.RangeM, t.PositionM) > mostM || t.ClockS > mostS:
		return fmt.Errorf(`a "tolerance" must be from 0, for the default, up to %d degrees, %d m or %d s`, mostDeg, mostM, mostS)
	case s.Kind == AIS && max(t.BearingDeg, t.RangeM) > 0:
		return errors.New(`a receiver measures no bearing or range: give its "tolerance" a "position_m" instead`)
	case s.Kind != AIS && t.PositionM > 0:
		return errors.New(`"position_m" is a receiver's "tolerance": give a radar or a camera "bearing_deg" and "range_m" instead`)
	}
	return nil
}

// SiteFrom returns the site that an act describes.
func SiteFrom(s api.Site) Site {
	return Site{
		ID: s.ID, Kind: Kind(s.Kind), Lat: s.Lat, Lon: s.Lon, RangeM: s.RangeM,
		MinSigmaM: s.MinSigmaM, Independent: s.Independent, Tolerance: s.Tolerance, Moving: s.Moving,
	}
}

// Public returns the site as an act describes it.
func (s Site) Public() api.Site {
	return api.Site{
		ID: s.ID, Kind: string(s.Kind), Lat: s.Lat, Lon: s.Lon, RangeM: s.RangeM,
		MinSigmaM: s.MinSigmaM, Independent: s.Independent, Tolerance: s.Tolerance, Moving: s.Moving,
	}
}

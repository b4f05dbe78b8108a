// Package geojson writes tracks as GeoJSON (RFC 7946). Nothing is rounded.
package geojson

import (
	"strings"

	"coastpic/api"
	"coastpic/internal/formats/display"
)

// ContentType names the format.
const ContentType = "application/geo+json"

// Collection is a FeatureCollection of tracks. It is written by encoding/json.
type Collection struct {
	Type             string    `json:"type"`
	MissingRegions   []string  `json:"missing_regions"`   // whose tracks should be here, but have no current picture
	UnwatchedRegions []string  `json:"unwatched_regions"` // whose pictures may lack vessels
	Features         []Feature `json:"features"`
}

// Feature is one track, as a point.
type Feature struct {
	Type       string     `json:"type"`
	ID         string     `json:"id"`
	Geometry   point      `json:"geometry"`
	Properties properties `json:"properties"`
}

type point struct {
	Type        string     `json:"type"`
	Coordinates [2]float64 `json:"coordinates"`
}

// properties has no nested objects, because a map program shows them as a table.
type properties struct {
	Track      string                `json:"track"`
	TimeMs     int64                 `json:"time_ms"`
	MMSI       uint32                `json:"mmsi,omitempty"`
	SeenMs     int64                 `json:"seen_ms"`
	HeadingDeg api.Optional[float64] `json:"heading_deg,omitzero"`
	Status     api.Optional[uint8]   `json:"status,omitzero"`
	*api.Particulars
	Ve              float64     `json:"ve"`
	Vn              float64     `json:"vn"`
	Speed           float64     `json:"speed_m_s"`
	CourseDeg       float64     `json:"course_deg"`
	SigmaMajorM     float64     `json:"sigma_major_m"`
	SigmaMinorM     float64     `json:"sigma_minor_m"`
	MajorBearingDeg float64     `json:"major_bearing_deg"`
	Cov             [10]float64 `json:"cov"`
	Existence       float64     `json:"existence"`
	Flags           string      `json:"flags"` // as a list, its type in GDAL changes from one second to the next
	Was             []string    `json:"was,omitempty"`
}

// NewCollection returns a collection with no tracks yet.
func NewCollection(missingRegions, unwatchedRegions []string) *Collection {
	return &Collection{
		Type: "FeatureCollection", Features: []Feature{},
		MissingRegions: append([]string{}, missingRegions...), UnwatchedRegions: append([]string{}, unwatchedRegions...),
	}
}

// Add adds a track of the picture for timeMs.
func (c *Collection) Add(t *api.Track, timeMs int64) {
	p := properties{
		Track: t.ID, TimeMs: timeMs, MMSI: t.MMSI, SeenMs: t.SeenMs, HeadingDeg: t.HeadingDeg, Status: t.Status, Particulars: t.Particulars,
		Ve: t.Ve, Vn: t.Vn, Cov: t.Cov, Existence: t.Existence, Flags: strings.Join(t.Flags.Names(), ","), Was: t.Was,
	}
	p.Speed, p.CourseDeg = display.Motion(&t.State)
	p.SigmaMajorM, p.SigmaMinorM, p.MajorBearingDeg = display.PositionSpread(&t.State, t.Lat, t.Lon).Axes()
	c.Features = append(c.Features, Feature{"Feature", t.ID, point{"Point", [2]float64{t.Lon, t.Lat}}, p})
}

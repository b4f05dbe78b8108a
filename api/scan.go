// Package api holds the messages of the public interface, and their JSON and binary forms.
// Times are Unix milliseconds, UTC. Positions are WGS84 degrees.
package api

import "strings"

// State is where a vessel is and how it moves, with the uncertainty of both.
type State struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
	Ve  float64 `json:"ve"` // east speed, m/s
	Vn  float64 `json:"vn"` // north speed, m/s
	// Cov is the upper triangle, row by row, of the covariance of (east m, north m, ve, vn),
	// in the east-north plane at this position.
	Cov [10]float64 `json:"cov"`
}

// Scan is one site's tracks at one time, or a part of them.
type Scan struct {
	Site   string   `json:"site"`
	TimeMs int64    `json:"time_ms"`
	Tracks []Report `json:"tracks"`
	Calls  []Call   `json:"calls,omitempty"`
	// Bearings are from the site, or from its Origin.
	Bearings []Bearing `json:"bearings,omitempty"`
	// Origin is for a sensor that moves. It is logged with calls and bearings, and reports are logged with its errors added to theirs.
	Origin *Origin `json:"origin,omitempty"`
	// Untimed says that the site's sensor states no times, so that its positions may be older than they seem. It is not logged.
	Untimed bool `json:"untimed,omitempty"`
	// Thinned says that the site's link is too thin for all its reports, so that it sends each vessel less often. It is not logged.
	Thinned bool `json:"thinned,omitempty"`
}

// emptied returns a scan to decode into. It has this one's room for tracks, but only if that holds none.
func (s *Scan) emptied() Scan {
	if len(s.Tracks) > 0 {
		return Scan{}
	}
	return Scan{Tracks: s.Tracks}
}

// Report is one track of one scan. Its identity is (site, time, label).
type Report struct {
	Label string `json:"label"`
	State
	Existence   float64           `json:"existence"`
	MMSI        uint32            `json:"mmsi,omitempty"`
	Status      Optional[uint8]   `json:"status,omitzero"`      // the AIS navigational status
	HeadingDeg  Optional[float64] `json:"heading_deg,omitzero"` // true
	SeenMs      int64             `json:"seen_ms,omitempty"`    // when the sensor last measured the vessel; 0 for the scan's time
	FixMs       int64             `json:"fix_ms,omitempty"`     // of a late fix: the time of its state. The scan's is when the site got it
	Particulars *Particulars      `json:"particulars,omitempty"`

	// Malformed says why a decoder could not read this report, so that the rest of its scan can
	// still count. It is never sent.
	Malformed string `json:"-"`
}

// ViaAIS begins the label of a target that a radar or a camera has only from a broadcast, and has not seen.
const ViaAIS = "via-ais:"

// IsViaAIS reports whether the report's label says so.
func (r *Report) IsViaAIS() bool { return strings.HasPrefix(r.Label, ViaAIS) }

// Arrival is one line of a recording.
type Arrival struct {
	ReceivedMs int64 `json:"received_ms"`
	Scan       Scan  `json:"scan"`
	Act        *Act  `json:"act,omitempty"` // in place of the scan
}

// Reset gives up the arrival's reports, so that the next one decoded into it can have their memory.
func (a *Arrival) Reset() { a.Scan.Tracks = a.Scan.Tracks[:0] }

package api

import (
	"fmt"
	"math"
)

// A report's optional fields come from transponders that anyone may set up, and the vessel is there
// whatever they say. So a number that cannot be true is dropped, and the report counts without it. Only
// what the contract calls invalid spoils the report: a wrong type, a number not finite, a text too long.

// MaxTextBytes is the longest text of a valid report.
const MaxTextBytes = 256

const (
	maxStatus = 15
	maxSizeM  = 1022                // the most that AIS can state
	maxAgeMs  = 24 * 60 * 60 * 1000 // an older seen_ms is in another unit, or from another clock
)

func statusOf(value float64) Optional[uint8] {
	if value != math.Trunc(value) {
		return Optional[uint8]{}
	}
	if value < 0 || value > maxStatus {
		return Optional[uint8]{}
	}
	return Some(uint8(value))
}

// exactUnsigned gives 0, for unknown, unless a number is whole and fits. To round an MMSI would name another vessel.
func exactUnsigned(value float64) uint32 {
	if value != math.Trunc(value) {
		return 0
	}
	return nearestUnsigned(value)
}

// tidy ends the reading of a scan in either form. Doing it twice changes nothing.
func (s *Scan) tidy() {
	for i := range s.Calls {
		s.Calls[i].tidy()
	}
	for i := range s.Tracks {
		r := &s.Tracks[i]
		if err := r.tidy(s.TimeMs); err != nil {
			*r = Report{Label: r.Label, Malformed: err.Error()}
		}
	}
}

func (r *Report) tidy(timeMs int64) error {
	switch degrees := r.HeadingDeg.Value; {
	case !finite(degrees):
		return errNotFinite("heading_deg")
	case degrees == 360:
		r.HeadingDeg.Value = 0
	case degrees < 0, degrees > 360: // AIS says 511 for none
		r.HeadingDeg = Optional[float64]{}
	}
	if r.SeenMs > timeMs || r.SeenMs < max(timeMs, maxAgeMs)-maxAgeMs {
		r.SeenMs = 0
	}
	if r.Particulars == nil {
		return nil
	}
	return r.Particulars.tidy()
}

func (p *Particulars) tidy() error {
	if max(len(p.Name), len(p.CallSign), len(p.Destination)) > MaxTextBytes {
		return errLongText
	}
	for _, sizeM := range [...]*uint32{&p.LengthM, &p.BeamM} {
		if *sizeM > maxSizeM {
			*sizeM = 0
		}
	}
	for _, sizeM := range [...]*float64{&p.ToBowM, &p.ToSternM, &p.ToPortM, &p.ToStarboardM, &p.DraughtM} {
		if !finite(*sizeM) {
			return errNotFinite("particulars")
		}
		if *sizeM <= 0 || *sizeM > maxSizeM {
			*sizeM = 0
		}
	}
	return nil
}

var errLongText = fmt.Errorf("a text has over %d bytes", MaxTextBytes)

func errNotFinite(name string) error { return fmt.Errorf("%q is not finite", name) }

// TextBytes is the length of a report's label and of the texts of its particulars.
func (r *Report) TextBytes() int {
	if p := r.Particulars; p != nil {
		return len(r.Label) + len(p.Name) + len(p.CallSign) + len(p.Destination)
	}
	return len(r.Label)
}

// TextBytes is that of all the scan's reports.
func (s *Scan) TextBytes() (bytes int) {
	for i := range s.Tracks {
		bytes += s.Tracks[i].TextBytes()
	}
	return bytes
}

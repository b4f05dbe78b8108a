package api

import "fmt"

// Bearing is a true bearing from a direction finder or a camera. Like a report, it is identified by (site, time, label), and gets a verdict.
// A decoder gives one that it cannot read a sigma of 0, which no cluster accepts.
type Bearing struct {
	Label      string  `json:"label"`
	BearingDeg float64 `json:"bearing_deg"`
	SigmaDeg   float64 `json:"sigma_deg"`
}

// MaxBearings is the most bearings that one scan may have.
const MaxBearings = 1000

// LeastBearingSigmaDeg and MostBearingSigmaDeg bound the sigma of a sound bearing.
const (
	LeastBearingSigmaDeg = 0.001
	MostBearingSigmaDeg  = 15
)

const bearingsField = 8 // of a scan

var errTooManyBearings = fmt.Errorf("it has over %d bearings", MaxBearings)

// Defect says why the bearing is invalid, or returns "".
func (b *Bearing) Defect() string {
	switch {
	case b.Label == "" || len(b.Label) > MaxTextBytes:
		return fmt.Sprintf("label must have 1 to %d bytes", MaxTextBytes)
	case !(b.BearingDeg >= 0 && b.BearingDeg <= 360 && b.SigmaDeg >= LeastBearingSigmaDeg && b.SigmaDeg <= MostBearingSigmaDeg):
		return fmt.Sprintf(`a bearing needs "bearing_deg" from 0 to 360, and "sigma_deg" from %g to %d`, LeastBearingSigmaDeg, MostBearingSigmaDeg)
	}
	return ""
}

func (b *Bearing) write(to []byte) []byte {
	to = writeDouble(writeString(to, `{"label":`, b.Label), `,"bearing_deg":`, b.BearingDeg)
	return append(writeDouble(to, `,"sigma_deg":`, b.SigmaDeg), '}')
}

// addBearing takes what a decoder has read.
func (s *Scan) addBearing(label string, degrees, sigma Optional[float64], readable bool) {
	b := Bearing{label, degrees.Value, sigma.Value}
	if !readable || !degrees.Given || b.Defect() != "" {
		b = Bearing{Label: label}
	}
	s.Bearings = append(s.Bearings, b)
}

// readBearings adds a JSON list to the scan's bearings.
func (s *Scan) readBearings(j *jsonReader) {
	if j.null() {
		return
	}
	for range j.list("bearings") {
		if len(s.Bearings) == MaxBearings {
			j.fail(errTooManyBearings)
		}
		if j.fault != nil {
			j.skip()
			continue
		}
		var label string
		var degrees, sigma Optional[float64]
		for key := range j.object("bearing") {
			switch string(key) {
			case "label":
				label = j.text("label")
			case "bearing_deg":
				degrees = j.optional("bearing_deg")
			case "sigma_deg":
				sigma = j.optional("sigma_deg")
			default:
				j.skip()
			}
		}
		s.addBearing(label, degrees, sigma, j.fault == nil)
		j.fault = nil
	}
}

func (b *Bearing) put(to []byte) []byte {
	to, start := openNested(to, bearingsField)
	return closeNested(putDouble(putGiven(putString(to, 1, b.Label), 2, Some(b.BearingDeg)), 3, b.SigmaDeg), start)
}

// takeBearing adds the current field to the scan's bearings.
func (s *Scan) takeBearing(scan *wireReader, names *arena) {
	if len(s.Bearings) == MaxBearings {
		scan.fail(errTooManyBearings)
		return
	}
	var label string
	var degrees, sigma Optional[float64]
	w := wireReader{rest: scan.bytes()}
	for w.next() {
		switch w.field {
		case 1:
			label = w.text(names, "label")
		case 2:
			degrees = Some(w.double())
		case 3:
			sigma = Some(w.double())
		}
	}
	s.addBearing(label, degrees, sigma, w.err == nil)
}

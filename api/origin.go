package api

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Origin is where a sensor that moves was at its scan's time, and how well it knew its place and its heading.
// Those errors are common to all that it measures. Give sigmas of 0 if the reports and bearings already allow for them.
type Origin struct {
	Lat             float64           `json:"lat"`
	Lon             float64           `json:"lon"`
	SigmaM          Optional[float64] `json:"sigma_m,omitzero"`
	HeadingSigmaDeg Optional[float64] `json:"heading_sigma_deg,omitzero"`
}

// An origin that states no sigmas has a satellite receiver some way from its antenna, and a ship's gyrocompass.
const (
	DefaultOriginSigmaM    = 15
	DefaultHeadingSigmaDeg = 0.5
)

// MostOriginSigmaM and MostHeadingSigmaDeg are the largest sigmas of a sound origin.
const (
	MostOriginSigmaM    = 10_000
	MostHeadingSigmaDeg = 20
)

const originField = 7 // of a scan

// nowhere stands for an origin that could not be read or cannot be true, so that the scan's calls still count. Both forms can hold it.
var nowhere = Origin{Lat: 91, Lon: 181}

// Sigmas returns the origin's, or the defaults.
func (o *Origin) Sigmas() (placeM, headingDeg float64) {
	placeM, headingDeg = DefaultOriginSigmaM, DefaultHeadingSigmaDeg
	if o.SigmaM.Given {
		placeM = o.SigmaM.Value
	}
	if o.HeadingSigmaDeg.Given {
		headingDeg = o.HeadingSigmaDeg.Value
	}
	return placeM, headingDeg
}

// IsSound reports whether there is an origin, and it can be true.
func (o *Origin) IsSound() bool {
	if o == nil {
		return false
	}
	placeM, headingDeg := o.Sigmas()
	return math.Abs(o.Lat) <= 90 && math.Abs(o.Lon) <= 180 &&
		placeM >= 0 && placeM <= MostOriginSigmaM && headingDeg >= 0 && headingDeg <= MostHeadingSigmaDeg
}

func (o *Origin) write(b []byte) []byte {
	b = writeDouble(writeDouble(b, `,"origin":{"lat":`, o.Lat), `,"lon":`, o.Lon)
	if o.SigmaM.Given {
		b = writeDouble(b, `,"sigma_m":`, o.SigmaM.Value)
	}
	if o.HeadingSigmaDeg.Given {
		b = writeDouble(b, `,"heading_sigma_deg":`, o.HeadingSigmaDeg.Value)
	}
	return append(b, '}')
}

func readOrigin(j *jsonReader) *Origin {
	if j.null() {
		return nil
	}
	var o Origin
	var lat, lon Optional[float64]
	earlier := j.fault
	for key := range j.object("origin") {
		switch string(key) {
		case "lat":
			lat = j.optional("lat")
		case "lon":
			lon = j.optional("lon")
		case "sigma_m":
			o.SigmaM = j.optional("sigma_m")
		case "heading_sigma_deg":
			o.HeadingSigmaDeg = j.optional("heading_sigma_deg")
		default:
			j.skip()
		}
	}
	if o.Lat, o.Lon = lat.Value, lon.Value; j.fault != nil || !lat.Given || !lon.Given || !o.IsSound() {
		o, j.fault = nowhere, earlier
	}
	return &o
}

func (o *Origin) put(b []byte) []byte {
	b, start := openNested(b, originField)
	b = putGiven(putGiven(b, 1, Some(o.Lat)), 2, Some(o.Lon))
	return closeNested(putGiven(putGiven(b, 3, o.SigmaM), 4, o.HeadingSigmaDeg), start)
}

// putGiven writes an optional field, even if it is zero.
func putGiven(b []byte, field protowire.Number, value Optional[float64]) []byte {
	if !value.Given {
		return b
	}
	return binary.LittleEndian.AppendUint64(putTag(b, field, protowire.Fixed64Type), math.Float64bits(value.Value))
}

func takeOrigin(data []byte) *Origin {
	o, w := nowhere, wireReader{rest: data}
	for w.next() {
		switch w.field {
		case 1:
			o.Lat = w.double()
		case 2:
			o.Lon = w.double()
		case 3:
			o.SigmaM = Some(w.double())
		case 4:
			o.HeadingSigmaDeg = Some(w.double())
		}
	}
	if w.err != nil || !o.IsSound() {
		o = nowhere
	}
	return &o
}

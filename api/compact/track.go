// Package compact is the form in which consoles receive pictures: about 40 bytes a track, against
// some 500 in the whole picture. It leaves out sources and the uncertainty of speed, and rounds the
// rest, but never in a way that claims more than the picture did. api/compact/README.md gives the layout.
package compact

import (
	"encoding/binary"
	"errors"
	"math"

	"coastpic/api"
)

// Track is what a console needs to draw one vessel.
type Track struct {
	ID        string
	Lat, Lon  float64
	Ve, Vn    float64
	Ellipse   Ellipse // holds the whole picture's ellipse, though their centres differ by the rounding
	Existence float64
	MMSI      uint32
	Flags     api.Flags

	AgeS           api.Optional[float64] // since any sensor measured it, at the frame's time; rounded up
	HeadingDeg     api.Optional[float64]
	Status         api.Optional[uint8]
	LengthM, BeamM float64 // 0 if unknown
}

const (
	fixedBytes            = 33 // of a track, before the characters of its id
	stepsPerDegree        = 1e7
	stepsPerMetrePerS     = 100
	headingStepsPerDegree = 100
	none16, none8         = math.MaxUint16, math.MaxUint8
	// positionErrorM bounds how far rounding moves a position: half a step on each axis.
	positionErrorM = 0.008
)

// AppendTrack appends the compact form of a track of the picture for timeMs.
func AppendTrack(b []byte, t *api.Track, timeMs int64) []byte {
	major, minor, angle := roundOutward(t.Cov[0], t.Cov[1], t.Cov[4])
	le := binary.LittleEndian
	b = le.AppendUint32(b, uint32(int32(math.Round(t.Lat*stepsPerDegree))))
	b = le.AppendUint32(b, uint32(int32(math.Round(t.Lon*stepsPerDegree))))
	b = le.AppendUint16(b, speedCode(t.Ve))
	b = le.AppendUint16(b, speedCode(t.Vn))
	b = le.AppendUint16(b, major)
	b = le.AppendUint16(b, minor)
	b = le.AppendUint16(b, angle)
	b = le.AppendUint32(b, t.MMSI)
	b = append(b, byte(t.Flags), byte(t.Existence*math.MaxUint8))
	return appendText(appendOptional(b, t, timeMs), t.ID)
}

func appendOptional(b []byte, t *api.Track, timeMs int64) []byte {
	age, heading, status := ageCode(t.SeenMs, timeMs), uint16(none16), byte(none8)
	if t.HeadingDeg.Given {
		heading = uint16(t.HeadingDeg.Value*headingStepsPerDegree+0.5) % (360 * headingStepsPerDegree)
	}
	if t.Status.Given {
		status = t.Status.Value
	}
	lengthM, beamM := t.Particulars.SizeM()
	for _, code := range [...]uint16{age, heading, uint16(min(math.Ceil(lengthM), math.MaxUint16))} {
		b = binary.LittleEndian.AppendUint16(b, code)
	}
	return append(b, byte(min(math.Ceil(beamM), math.MaxUint8)), status)
}

func ageCode(seenMs, timeMs int64) uint16 {
	if seenMs == 0 {
		return none16
	}
	return uint16(min(max(timeMs-seenMs+999, 0)/1000, none16-1))
}

// SetAge makes the compact track with which b starts that of another second.
func SetAge(b []byte, seenMs, timeMs int64) {
	binary.LittleEndian.PutUint16(b[24:], ageCode(seenMs, timeMs))
}

func (t *Track) takeOptional(b []byte) {
	le := binary.LittleEndian
	if age := le.Uint16(b); age != none16 {
		t.AgeS = api.Some(float64(age))
	}
	if heading := le.Uint16(b[2:]); heading != none16 {
		t.HeadingDeg = api.Some(float64(heading) / headingStepsPerDegree)
	}
	t.LengthM, t.BeamM = float64(le.Uint16(b[4:])), float64(b[6])
	if status := b[7]; status != none8 {
		t.Status = api.Some(status)
	}
}

// Locate returns the position and size of the compact track with which b starts.
func Locate(b []byte) (lat, lon float64, size int, err error) {
	if len(b) < fixedBytes || len(b) < fixedBytes+int(b[fixedBytes-1]) {
		return 0, 0, 0, errors.New("a compact track is cut short")
	}
	lat = float64(int32(binary.LittleEndian.Uint32(b))) / stepsPerDegree
	lon = float64(int32(binary.LittleEndian.Uint32(b[4:]))) / stepsPerDegree
	return lat, lon, fixedBytes + int(b[fixedBytes-1]), nil
}

// take reads the track with which b starts, and returns what follows it.
func (t *Track) take(b []byte) (rest []byte, err error) {
	lat, lon, size, err := Locate(b)
	if err != nil {
		return nil, err
	}
	le := binary.LittleEndian
	*t = Track{
		ID:        string(b[fixedBytes:size]),
		Lat:       lat,
		Lon:       lon,
		Ve:        float64(int16(le.Uint16(b[8:]))) / stepsPerMetrePerS,
		Vn:        float64(int16(le.Uint16(b[10:]))) / stepsPerMetrePerS,
		Ellipse:   ellipseAt(b[12:]),
		MMSI:      le.Uint32(b[18:]),
		Flags:     api.Flags(b[22]),
		Existence: float64(b[23]) / math.MaxUint8,
	}
	t.takeOptional(b[24:])
	return b[size:], nil
}

func speedCode(metresPerS float64) uint16 {
	return uint16(int16(max(-math.MaxInt16, min(math.MaxInt16, math.Round(metresPerS*stepsPerMetrePerS)))))
}

// appendText appends one of the service's own ids, which are all far shorter than 256 bytes.
func appendText(b []byte, text string) []byte {
	return append(append(b, byte(len(text))), text...)
}

package api

import (
	"encoding/json"
	"fmt"
)

// BearingLine is a site's newest bearing of one label, as a picture shows it. It makes no vessel.
type BearingLine struct {
	Site   string `json:"site"`
	Label  string `json:"label"`
	TimeMs int64  `json:"time_ms"`
	// It runs from here, for RangeM. SigmaDeg includes the heading's error of a sensor that moves.
	Lat        float64 `json:"lat"`
	Lon        float64 `json:"lon"`
	BearingDeg float64 `json:"bearing_deg"`
	SigmaDeg   float64 `json:"sigma_deg"`
	RangeM     float64 `json:"range_m"`
	Candidates
	Crossings []Crossing `json:"crossings,omitempty"`
}

// Candidates are the sector's tracks that fitted a line, or both of a crossing's, when the bearings were taken. The caller may be none of them.
type Candidates struct {
	Tracks []string `json:"tracks"`
	Track  string   `json:"track,omitempty"` // the only one, if no other comes near to fitting
}

// Crossing is where the caller was, if a line and another site's are of one caller.
type Crossing struct {
	Site  string     `json:"site"` // of the other line
	Label string     `json:"label"`
	Lat   float64    `json:"lat"`
	Lon   float64    `json:"lon"`
	Cov   [3]float64 `json:"cov"` // ee, en, nn
	Candidates
}

// Bearings is the answer to GET /v1/bearings.
type Bearings struct {
	Bearings   []BearingLine `json:"bearings"`
	Unsearched []string      `json:"unsearched"` // the regions that did not answer
}

const linesField = 10 // of a picture

// MarshalJSON gives encoding/json the form that a picture has.
func (l BearingLine) MarshalJSON() ([]byte, error) { return l.write(nil), nil }

func (l *BearingLine) write(b []byte) []byte {
	b = writeInteger(writeString(writeString(b, `{"site":`, l.Site), `,"label":`, l.Label), `,"time_ms":`, l.TimeMs)
	b = writeDouble(writeDouble(b, `,"lat":`, l.Lat), `,"lon":`, l.Lon)
	b = writeDouble(writeDouble(writeDouble(b, `,"bearing_deg":`, l.BearingDeg), `,"sigma_deg":`, l.SigmaDeg), `,"range_m":`, l.RangeM)
	if b = l.Candidates.write(b); len(l.Crossings) > 0 {
		b = writeList(b, `,"crossings":`, l.Crossings, (*Crossing).write)
	}
	return append(b, '}')
}

func (c *Crossing) write(b []byte) []byte {
	b = writeString(writeString(b, `{"site":`, c.Site), `,"label":`, c.Label)
	b = writeDoubles(writeDouble(writeDouble(b, `,"lat":`, c.Lat), `,"lon":`, c.Lon), `,"cov":`, c.Cov[:])
	return append(c.Candidates.write(b), '}')
}

func (c *Candidates) write(b []byte) []byte {
	b = writeList(b, `,"tracks":`, c.Tracks, func(id *string, b []byte) []byte { return writeString(b, "", *id) })
	return writeKnown(b, `,"track":`, c.Track, writeString)
}

// readLines leaves the work to encoding/json, since lines are few. As in the binary form, an empty list is nil.
func readLines(j *jsonReader) (lines []BearingLine) {
	from := j.at
	j.skip()
	if err := json.Unmarshal(j.data[from:j.at], &lines); err != nil {
		j.fail(fmt.Errorf("bearings: %w", err))
	}
	for i := range lines {
		l := &lines[i]
		l.Tracks, l.Crossings = nilIfEmpty(l.Tracks), nilIfEmpty(l.Crossings)
		for k := range l.Crossings {
			l.Crossings[k].Tracks = nilIfEmpty(l.Crossings[k].Tracks)
		}
	}
	return nilIfEmpty(lines)
}

func nilIfEmpty[T any](list []T) []T {
	if len(list) == 0 {
		return nil
	}
	return list
}

func (l *BearingLine) put(b []byte) []byte {
	b = putInteger(putString(putString(b, 1, l.Site), 2, l.Label), 3, l.TimeMs)
	b = putDouble(putDouble(putDouble(putDouble(putDouble(b, 4, l.Lat), 5, l.Lon), 6, l.BearingDeg), 7, l.SigmaDeg), 8, l.RangeM)
	b = putString(putStrings(b, 9, l.Tracks), 10, l.Track)
	for i := range l.Crossings {
		b = putLongNested(b, 11, l.Crossings[i].put)
	}
	return b
}

func (c *Crossing) put(b []byte) []byte {
	b = putDouble(putDouble(putString(putString(b, 1, c.Site), 2, c.Label), 4, c.Lat), 5, c.Lon)
	return putString(putStrings(putDoubles(b, 6, c.Cov[:]), 9, c.Tracks), 10, c.Track)
}

// takeLine reads the current field of a picture.
func takeLine(picture *wireReader, parts *arena) (l BearingLine) {
	w := wireReader{rest: picture.bytes()}
	for w.next() {
		switch w.field {
		case 1:
			l.Site = w.text(parts, "site")
		case 2:
			l.Label = w.text(parts, "label")
		case 3:
			l.TimeMs = w.integer()
		case 4:
			l.Lat = w.double()
		case 5:
			l.Lon = w.double()
		case 6:
			l.BearingDeg = w.double()
		case 7:
			l.SigmaDeg = w.double()
		case 8:
			l.RangeM = w.double()
		case 11:
			l.Crossings = append(l.Crossings, takeCrossing(&w, parts))
		default:
			l.take(&w, parts)
		}
	}
	picture.fail(w.err)
	return l
}

func takeCrossing(line *wireReader, parts *arena) (c Crossing) {
	w, covCount := wireReader{rest: line.bytes()}, 0
	for w.next() {
		switch w.field {
		case 1:
			c.Site = w.text(parts, "site")
		case 2:
			c.Label = w.text(parts, "label")
		case 4:
			c.Lat = w.double()
		case 5:
			c.Lon = w.double()
		case 6:
			covCount = w.doubles(c.Cov[:], covCount)
		default:
			c.take(&w, parts)
		}
	}
	line.fail(w.err)
	return c
}

func (c *Candidates) take(w *wireReader, parts *arena) {
	switch w.field {
	case 9:
		c.Tracks = append(c.Tracks, w.text(parts, "tracks"))
	case 10:
		c.Track = w.text(parts, "track")
	}
}

// BearingsOf returns those of a picture's binary form, and reads none of its tracks.
func BearingsOf(encoded []byte) ([]BearingLine, error) {
	header, err := headerOf(encoded)
	return header.Bearings, err
}

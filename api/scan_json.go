package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// AppendJSON appends the arrival's JSON form, on one line.
func (a *Arrival) AppendJSON(b []byte) []byte {
	b = writeInteger(b, `{"received_ms":`, a.ReceivedMs)
	if a.Act != nil {
		return append(append(append(b, `,"act":`...), a.Act.text()...), '}')
	}
	b = append(b, `,"scan":`...)
	return append(a.Scan.AppendJSON(b), '}')
}

// UnmarshalJSON reads an arrival, as [Scan.UnmarshalJSON] does a scan.
func (a *Arrival) UnmarshalJSON(data []byte) error {
	*a = Arrival{Scan: a.Scan.emptied()}
	j, seen := &jsonReader{data: data}, presence(0)
	for key := range j.object("arrival") {
		switch string(key) {
		case "received_ms":
			a.ReceivedMs, seen = j.integer("received_ms"), seen|1
		case "scan":
			a.Scan.read(j, MaxTracks)
			seen |= 2
		case "act":
			from := j.at
			j.skip()
			if err := json.Unmarshal(data[from:j.at], &a.Act); err != nil {
				j.fail(fmt.Errorf("act: %w", err))
			} else if a.Act != nil {
				seen |= 2
			}
		default:
			j.skip()
		}
	}
	j.require(seen, "received_ms", "scan")
	return j.finish("arrival")
}

// AppendJSON appends the scan's JSON form, on one line.
func (s *Scan) AppendJSON(b []byte) []byte {
	b = writeString(b, `{"site":`, s.Site)
	b = writeInteger(b, `,"time_ms":`, s.TimeMs)
	b = writeList(b, `,"tracks":`, s.Tracks, (*Report).AppendJSON)
	if len(s.Calls) > 0 {
		b = writeList(b, `,"calls":`, s.Calls, (*Call).write)
	}
	if len(s.Bearings) > 0 {
		b = writeList(b, `,"bearings":`, s.Bearings, (*Bearing).write)
	}
	if s.Origin != nil {
		b = s.Origin.write(b)
	}
	if s.Thinned {
		b = append(b, `,"thinned":true`...)
	}
	if s.Untimed {
		b = append(b, `,"untimed":true`...)
	}
	return append(b, '}')
}

// MarshalJSON gives encoding/json the same form as [Scan.AppendJSON].
func (s Scan) MarshalJSON() ([]byte, error) { return s.AppendJSON(nil), nil }

// UnmarshalJSON reads a scan. A report that cannot be read is marked Malformed and is no error.
// Call it directly: encoding/json first checks all the text, which takes longer than reading it.
func (s *Scan) UnmarshalJSON(data []byte) error { return s.readWhole(data, MaxTracks) }

func (s *Scan) readWhole(data []byte, mostTracks int) error {
	j := &jsonReader{data: data}
	s.read(j, mostTracks)
	return j.finish("scan")
}

func (s *Scan) read(j *jsonReader, mostTracks int) {
	*s = s.emptied()
	var seen presence
	for key := range j.object("scan") {
		switch string(key) {
		case "site":
			s.Site, seen = j.text("site"), seen|1
		case "time_ms":
			s.TimeMs, seen = j.integer("time_ms"), seen|2
		case "tracks":
			if seen&4 != 0 {
				j.fail(errors.New(`"tracks" is given twice`)) // each list could cost as much as the whole scan
			}
			s.Tracks, seen = readTracks(j, s.emptied().Tracks, mostTracks, (*Report).read), seen|4
		case "calls":
			s.readCalls(j)
		case "bearings":
			s.readBearings(j)
		case "origin":
			s.Origin = readOrigin(j)
		case "thinned":
			s.Thinned = !j.null() && j.boolean("thinned")
		case "untimed":
			s.Untimed = !j.null() && j.boolean("untimed")
		default:
			j.skip()
		}
	}
	if len(s.Calls)+len(s.Bearings) > 0 {
		seen |= 4 // a radio has no tracks to list
	}
	j.require(seen, "site", "time_ms", "tracks")
	s.tidy()
}

// readTracks reads the "tracks" of a scan or a picture into an empty list.
func readTracks[T any](j *jsonReader, tracks []T, most int, read func(*T, *jsonReader)) []T {
	if j.null() {
		return nil
	}
	for i := range j.list("tracks") {
		if i == most {
			j.fail(errTooManyTracks(most))
		}
		if j.fault != nil {
			j.skip()
			continue
		}
		if cap(tracks) == 0 { // each track has one "cov", so this is nearly always the exact size
			tracks = make([]T, 0, min(bytes.Count(j.data[j.at:], []byte(`cov"`)), most))
		}
		tracks = append(tracks, make([]T, 1)...)
		read(&tracks[i], j)
	}
	return tracks
}

// AppendJSON appends the report's JSON form. A malformed report is written as its label alone, so
// that it is still malformed when read back.
func (r *Report) AppendJSON(b []byte) []byte {
	b = writeString(b, `{"label":`, r.Label)
	if r.Malformed == "" {
		b = writeVessel(b, &r.State, r.Existence, r.MMSI, r.HeadingDeg, r.Status)
		b = writeKnown(b, `,"seen_ms":`, r.SeenMs, writeInteger)
		b = r.Particulars.write(writeKnown(b, `,"fix_ms":`, r.FixMs, writeInteger))
	}
	return append(b, '}')
}

// read takes the reader's fault for the report's own, so there must be none before.
func (r *Report) read(j *jsonReader) {
	var seen presence
	for key := range j.object("report") {
		switch string(key) {
		case "label":
			r.Label = readLabel(j)
			seen |= seenName | r.readInOrder(j)
		case "existence":
			r.Existence, seen = j.double("existence"), seen|seenExistence
		case "mmsi":
			r.MMSI = exactUnsigned(j.optional("mmsi").Value)
		case "heading_deg":
			r.HeadingDeg = j.optional("heading_deg")
		case "status":
			r.Status = readStatus(j)
		case "seen_ms":
			r.SeenMs = int64(min(max(j.optional("seen_ms").Value, 0), maxExact))
		case "fix_ms":
			r.FixMs = int64(min(max(j.optional("fix_ms").Value, -1), maxExact)) // a wrong one must not pass for none
		case "particulars":
			r.Particulars = readParticulars(j, r.Particulars)
		default:
			seen |= r.readField(j, key)
		}
	}
	if j.require(seen, "label", "lat", "lon", "ve", "vn", "cov", "existence"); j.fault != nil {
		*r, j.fault = Report{Label: r.Label, Malformed: j.fault.Error()}, nil
	}
}

// readInOrder reads the fields after the label for as long as they come in the contract's order, which
// saves looking each one up.
func (r *Report) readInOrder(j *jsonReader) (seen presence) {
	if j.takeKey(`"lat":`) {
		r.Lat, seen = j.double("lat"), seen|seenLat
	}
	if j.takeKey(`"lon":`) {
		r.Lon, seen = j.double("lon"), seen|seenLon
	}
	if j.takeKey(`"ve":`) {
		r.Ve, seen = j.double("ve"), seen|seenVe
	}
	if j.takeKey(`"vn":`) {
		r.Vn, seen = j.double("vn"), seen|seenVn
	}
	if j.takeKey(`"cov":`) {
		j.doubles("cov", r.Cov[:])
		seen |= seenCov
	}
	if j.takeKey(`"existence":`) {
		r.Existence, seen = j.double("existence"), seen|seenExistence
	}
	return seen
}

// readLabel refuses a label that is a number, but keeps its digits so that the refusal can name it.
func readLabel(j *jsonReader) string {
	isNumber, start := j.peek()-'0' <= 9, j.at
	label := j.text("label")
	if isNumber && j.syntax == nil {
		return string(j.data[start:j.at])
	}
	if strings.ContainsRune(label, utf8.RuneError) && hasLoneSurrogate(j.data[start:j.at]) {
		j.fail(errors.New(`"label" must be UTF-8, and has half of a surrogate pair`)) // mended, two labels could be one
	}
	return label
}

// The required fields of a report or a track.
const (
	seenName presence = 1 << iota
	seenLat
	seenLon
	seenVe
	seenVn
	seenCov
	seenExistence
)

// readField reads the value of a key if it is a part of the state, and skips it otherwise.
func (s *State) readField(j *jsonReader, key []byte) (seen presence) {
	switch string(key) {
	case "lat":
		s.Lat, seen = j.double("lat"), seenLat
	case "lon":
		s.Lon, seen = j.double("lon"), seenLon
	case "ve":
		s.Ve, seen = j.double("ve"), seenVe
	case "vn":
		s.Vn, seen = j.double("vn"), seenVn
	case "cov":
		j.doubles("cov", s.Cov[:])
		seen = seenCov
	default:
		j.skip()
	}
	return seen
}

// writeVessel appends the fields that a report and a track have in common.
func writeVessel(b []byte, s *State, existence float64, mmsi uint32, headingDeg Optional[float64], status Optional[uint8]) []byte {
	b = writeDouble(b, `,"lat":`, s.Lat)
	b = writeDouble(b, `,"lon":`, s.Lon)
	b = writeDouble(b, `,"ve":`, s.Ve)
	b = writeDouble(b, `,"vn":`, s.Vn)
	b = writeDoubles(b, `,"cov":`, s.Cov[:])
	b = writeDouble(b, `,"existence":`, existence)
	b = writeKnown(b, `,"mmsi":`, mmsi, writeInteger)
	if headingDeg.Given {
		b = writeDouble(b, `,"heading_deg":`, headingDeg.Value)
	}
	if status.Given {
		b = writeInteger(b, `,"status":`, int(status.Value))
	}
	return b
}

func readStatus(j *jsonReader) Optional[uint8] {
	if j.null() {
		return Optional[uint8]{}
	}
	return statusOf(j.double("status"))
}

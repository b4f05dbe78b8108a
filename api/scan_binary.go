package api

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of the fields, in this file and its like, are those of coastpic.proto.

const typicalReportBytes = 150

// AppendBinary appends the arrival's Protocol Buffers form. It never fails.
func (a *Arrival) AppendBinary(b []byte) ([]byte, error) {
	b = putInteger(b, 1, a.ReceivedMs)
	if a.Act != nil {
		return putString(b, 3, string(a.Act.text())), nil
	}
	b, start := openNested(b, 2)
	return closeNested(a.Scan.put(b), start), nil
}

// UnmarshalBinary reads an arrival's Protocol Buffers form.
func (a *Arrival) UnmarshalBinary(data []byte) error {
	*a = Arrival{Scan: a.Scan.emptied()}
	w, hasScan := wireReader{rest: data}, false
	for w.next() {
		switch w.field {
		case 1:
			a.ReceivedMs = w.integer()
		case 2:
			w.fail(a.Scan.UnmarshalBinary(w.bytes()))
			hasScan = true
		case 3:
			w.fail(json.Unmarshal(w.bytes(), &a.Act))
		}
	}
	if !hasScan && a.Act == nil {
		w.fail(errors.New(`"scan" is missing`))
	}
	return w.err
}

// AppendBinary appends the scan's Protocol Buffers form. It never fails.
func (s *Scan) AppendBinary(b []byte) ([]byte, error) { return s.put(b), nil }

func (s *Scan) put(b []byte) []byte {
	b = slices.Grow(b, typicalReportBytes*len(s.Tracks))
	b = putString(b, 1, s.Site)
	b = putInteger(b, 2, s.TimeMs)
	for i := range s.Tracks {
		var start int
		b, start = openNested(b, 3)
		b = closeNested(s.Tracks[i].put(b), start)
	}
	for i := range s.Calls {
		b = s.Calls[i].put(b)
	}
	if s.Untimed {
		b = putInteger(b, 5, 1)
	}
	if s.Thinned {
		b = putInteger(b, 6, 1)
	}
	if s.Origin != nil {
		b = s.Origin.put(b)
	}
	for i := range s.Bearings {
		b = s.Bearings[i].put(b)
	}
	return b
}

// UnmarshalBinary reads a scan's Protocol Buffers form. A report that cannot be read is marked
// Malformed and is no error. The scan shares no memory with data, nor with any reports that it held.
func (s *Scan) UnmarshalBinary(data []byte) error { return s.take(data, MaxTracks) }

func (s *Scan) take(data []byte, mostTracks int) error {
	*s = s.emptied()
	count := countField(data, 3)
	if count > mostTracks {
		return fmt.Errorf("the scan: %w", errTooManyTracks(mostTracks))
	}
	s.Tracks = slices.Grow(s.Tracks, count)
	var names arena
	w := wireReader{rest: data}
	for w.next() {
		switch w.field {
		case 1:
			s.Site = w.text(&names, "site")
		case 2:
			s.TimeMs = w.integer()
		case 3:
			s.Tracks = append(s.Tracks, Report{})
			s.Tracks[len(s.Tracks)-1].take(w.bytes(), &names)
		case callsField:
			s.takeCall(&w)
		case 5:
			s.Untimed = w.integer() != 0
		case 6:
			s.Thinned = w.integer() != 0
		case bearingsField:
			s.takeBearing(&w, &names)
		case originField:
			s.Origin = takeOrigin(w.bytes())
		}
	}
	if w.err != nil {
		return fmt.Errorf("the scan: %w", w.err)
	}
	s.tidy()
	return nil
}

// AppendBinary appends the report's Protocol Buffers form. It never fails.
func (r *Report) AppendBinary(b []byte) ([]byte, error) { return r.put(b), nil }

// MarshalBinary is the twin of UnmarshalBinary, without which encoding/gob cannot read what it wrote.
func (r *Report) MarshalBinary() ([]byte, error) { return r.put(nil), nil }

// put writes a malformed report as its label alone, so that it is still malformed when read back.
func (r *Report) put(b []byte) []byte {
	b = putString(b, 1, r.Label)
	if r.Malformed != "" {
		return b
	}
	b = putVessel(b, &r.State, r.Existence, r.MMSI, r.Particulars)
	return putInteger(putLatest(b, r.HeadingDeg, r.Status, r.SeenMs), 16, r.FixMs)
}

// UnmarshalBinary reads one report's Protocol Buffers form. Here, a malformed report is an error too.
func (r *Report) UnmarshalBinary(data []byte) error {
	*r = Report{}
	if r.take(data, new(arena)); r.Malformed != "" {
		return errors.New(r.Malformed)
	}
	return nil
}

func (r *Report) take(data []byte, names *arena) {
	w, covCount := wireReader{rest: data}, 0
	for w.next() {
		switch w.field {
		case 1:
			if r.Label = w.text(names, "label"); covCount == 0 {
				covCount = r.takeAtOnce(&w)
			}
		case 7:
			r.Existence = w.double()
		case 8:
			r.MMSI = exactUnsigned(float64(w.integer()))
		case 9:
			r.Particulars = takeParticulars(&w, names, r.Particulars)
		case 13:
			r.HeadingDeg = Some(w.double())
		case 14:
			r.Status = statusOf(float64(w.integer()))
		case 15:
			r.SeenMs = w.integer()
		case 16:
			r.FixMs = w.integer()
		default:
			r.takeField(&w, &covCount)
		}
	}
	if w.fail(checkLength("cov", covCount, len(r.Cov))); w.err != nil {
		*r = Report{Label: r.Label, Malformed: w.err.Error()}
	}
}

// putVessel appends the first fields that a report and a track have in common.
func putVessel(b []byte, s *State, existence float64, mmsi uint32, p *Particulars) []byte {
	const double, packed, size = byte(protowire.Fixed64Type), byte(protowire.BytesType), 256
	b = slices.Grow(b, size)
	to, at := (*[size]byte)(b[len(b):len(b)+size]), byte(0)
	for k, number := range [...]float64{s.Lat, s.Lon, s.Ve, s.Vn} {
		to[at] = byte(2+k)<<3 | double
		binary.LittleEndian.PutUint64(to[at+1:], math.Float64bits(number))
		if math.Float64bits(number) != 0 {
			at += 9
		}
	}
	to[at], to[at+1] = 6<<3|packed, byte(8*len(s.Cov))
	cov := (*[8 * len(s.Cov)]byte)(to[at+2:])
	for k, number := range &s.Cov {
		binary.LittleEndian.PutUint64(cov[8*k:], math.Float64bits(number))
	}
	b = putDouble(b[:len(b)+int(at)+2+len(cov)], 7, existence)
	return p.put(putInteger(b, 8, mmsi))
}

// putLatest appends the other fields that they have in common, whose numbers come after a track's own.
func putLatest(b []byte, headingDeg Optional[float64], status Optional[uint8], seenMs int64) []byte {
	if headingDeg.Given {
		b = binary.LittleEndian.AppendUint64(putTag(b, 13, protowire.Fixed64Type), math.Float64bits(headingDeg.Value))
	}
	if status.Given {
		b = protowire.AppendVarint(putTag(b, 14, protowire.VarintType), uint64(status.Value))
	}
	return putInteger(b, 15, seenMs)
}

// takeAtOnce reads the next five fields if they are the state, laid out as every encoder does when no
// number is zero. It returns how many numbers of the covariance it has read.
func (s *State) takeAtOnce(w *wireReader) int {
	const double, packed, size = byte(protowire.Fixed64Type), byte(protowire.BytesType), 4*9 + 2 + 8*len(s.Cov)
	if len(w.rest) < size {
		return 0
	}
	b := (*[size]byte)(w.rest)
	if [...]byte{b[0], b[9], b[18], b[27], b[36], b[37]} != [...]byte{2<<3 | double, 3<<3 | double, 4<<3 | double, 5<<3 | double, 6<<3 | packed, byte(8 * len(s.Cov))} {
		return 0
	}
	at := func(offset int) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(b[offset:])) }
	s.Lat, s.Lon, s.Ve, s.Vn, w.rest = at(1), at(10), at(19), at(28), w.rest[size:]
	for k := range s.Cov {
		s.Cov[k] = at(38 + 8*k)
	}
	return len(s.Cov)
}

// takeField reads the current field if it is a part of the state.
func (s *State) takeField(w *wireReader, covCount *int) {
	switch w.field {
	case 2:
		s.Lat = w.double()
	case 3:
		s.Lon = w.double()
	case 4:
		s.Ve = w.double()
	case 5:
		s.Vn = w.double()
	case 6:
		*covCount = w.doubles(s.Cov[:], *covCount)
	}
}

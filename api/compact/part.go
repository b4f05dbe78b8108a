package compact

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"coastpic/api"
)

// PartEncoding is the Content-Encoding of a scan that is sent as differences from earlier ones. api/compact/README.md has the format.
const PartEncoding = "coastpic-differences"

// The limits of such a scan.
const (
	MostPartReports = 2048
	MostBases       = 16
)

// PartID is the start of the SHA-256 of a part's bytes, which name its bases in turn. So two ends can never differ on what it holds.
type PartID [12]byte

// Part is a scan of rounded reports, as both ends keep it for the next ones' sake. It never changes once encoded or decoded.
type Part struct {
	ID     PartID
	TimeMs int64
	labels []string // only at the sender
	names  []*name
	steps  []steps
}

// The errors of [DecodePart].
var (
	ErrNoBase = errors.New("this node does not hold a scan that this one's differences are from: send it with no base")
	errPart   = errors.New("the scan's differences are cut short or malformed")
)

type partHeader struct {
	// EastM is the length of a degree of longitude, for predictions alone.
	EastM      uint32
	NamesBytes uint32
	HeadBytes  uint16 // of the scan without its reports
	Reports    uint16
	Bases      uint8
}

const degreeNorthM = 111_200

// Bytes is about the most memory that the part holds at a receiver. It is the same at both ends.
func (p *Part) Bytes() int {
	const emptyBytes, reportBytes = 1024, 4*stepCount + 256
	total := emptyBytes
	for _, n := range p.names {
		total += reportBytes + 2*len(n.form)
	}
	return total
}

func (p *Part) mostBinaryBytes() int {
	const numbersBytes = 72 // with their tags, of those that are zero in a name and so left out
	total := mostNameBytes
	for _, n := range p.names {
		total += len(n.form) + numbersBytes
	}
	return total
}

func (p *Part) apartMs(timeMs int64) int64 { return max(p.TimeMs-timeMs, timeMs-p.TimeMs) }

// EncodePart returns a scan as differences from up to [MostBases] earlier parts. It returns nil unless that restores the scan exactly.
func EncodePart(scan *api.Scan, bases []*Part) ([]byte, *Part) {
	bare := *scan
	bare.Tracks = nil
	head, _ := bare.AppendBinary(nil) // it cannot fail
	p := partOf(scan)
	if p == nil || len(head) > mostNameBytes || len(bases) > MostBases {
		return nil, nil
	}
	h := partHeader{HeadBytes: uint16(len(head)), Reports: uint16(len(p.steps)), Bases: uint8(len(bases))}
	h.EastM = uint32(max(1, degreeNorthM*math.Cos(scan.Tracks[0].Lat*math.Pi/180)))
	c := newPartCoder(&h, scan.TimeMs, bases)
	places := c.nearestPlaces()
	var w bitWriter
	var news []*name
	for k, n := range p.names {
		var from earlier
		if place, known := places[p.labels[k]]; known && c.at(place).name().form == n.form {
			w.write(1, 1)
			c.places.write(&w, int32(place-c.nextPlace))
			from, c.nextPlace = c.at(place), place+1
		} else {
			w.write(0, 1)
			news = append(news, n)
		}
		c.code(&p.steps[k], from, func(s *series, difference int32) int32 {
			s.write(&w, difference)
			return difference
		})
	}
	names := packNames(news)
	h.NamesBytes = uint32(len(names))
	data, _ := binary.Append(nil, binary.LittleEndian, h) // its size is fixed
	for _, base := range bases {
		data = append(data, base.ID[:]...)
	}
	data = bytes.Join([][]byte{data, head, names, w.finish()}, nil)
	p.ID = partID(data)
	return data, p
}

// partOf returns nil unless a part can hold the scan exactly.
func partOf(scan *api.Scan) *Part {
	if len(scan.Calls)+len(scan.Bearings) > 0 || len(scan.Tracks) == 0 || len(scan.Tracks) > MostPartReports {
		return nil
	}
	p := &Part{TimeMs: scan.TimeMs}
	for k := range scan.Tracks {
		r := &scan.Tracks[k]
		s, exact := exactSteps(r, scan.TimeMs)
		if !exact {
			return nil
		}
		n := &name{form: formOf(*r)}
		if len(n.form) > mostNameBytes {
			return nil
		}
		p.labels, p.names, p.steps = append(p.labels, r.Label), append(p.names, n), append(p.steps, s)
	}
	return p
}

// DecodePart undoes [EncodePart]. It asks for each base by its id, and takes nil for one that is not held.
// The reports share their particulars with the part, so do not change those.
func DecodePart(data []byte, scan *api.Scan, find func(PartID) *Part) (*Part, error) {
	var h partHeader
	headerBytes, err := binary.Decode(data, binary.LittleEndian, &h)
	rest := bytes.NewBuffer(data[headerBytes:])
	leadingBytes := int64(h.Bases)*int64(len(PartID{})) + int64(h.HeadBytes) + int64(h.NamesBytes)
	if err != nil || h.Reports > MostPartReports || h.Bases > MostBases || h.EastM == 0 || leadingBytes > int64(rest.Len()) {
		return nil, errPart
	}
	bases := make([]*Part, h.Bases)
	for k := range bases {
		bases[k] = find(PartID(rest.Next(len(PartID{}))))
	}
	if h.HeadBytes > mostNameBytes || scan.UnmarshalBinary(rest.Next(int(h.HeadBytes))) != nil || len(scan.Tracks)+len(scan.Calls)+len(scan.Bearings) > 0 {
		return nil, errPart
	}
	if slices.Contains(bases, nil) {
		return nil, ErrNoBase
	}
	news := nameReader{packed: rest.Next(int(h.NamesBytes))}
	r, c := bitReader{bytes: rest.Bytes()}, newPartCoder(&h, scan.TimeMs, bases)
	p := &Part{ID: partID(data), TimeMs: scan.TimeMs, names: make([]*name, h.Reports), steps: make([]steps, h.Reports)}
	scan.Tracks = slices.Grow(scan.Tracks, int(h.Reports))[:h.Reports]
	for k := range scan.Tracks {
		var from earlier
		if r.read(1) == 0 {
			p.names[k], err = news.next()
		} else if place := c.nextPlace + int(c.places.read(&r)); c.at(place).part != nil {
			from, c.nextPlace = c.at(place), place+1
			p.names[k] = from.name()
		} else {
			err = errPart
		}
		if err != nil || r.spoiled {
			return nil, errPart
		}
		c.code(&p.steps[k], from, func(s *series, _ int32) int32 { return s.read(&r) })
		scan.Tracks[k] = p.names[k].rest
		p.steps[k].fill(&scan.Tracks[k], scan.TimeMs)
	}
	if r.spoiled || len(r.bytes) > 0 {
		return nil, errPart
	}
	return p, nil
}

func partID(data []byte) PartID {
	sum := sha256.Sum256(data)
	return PartID(sum[:])
}

// earlier is a report of a base, or with no part none.
type earlier struct {
	part  *Part
	index int
}

func (e earlier) name() *name { return e.part.names[e.index] }

// partCoder is what both ends know as they go through a part's reports.
type partCoder struct {
	bases         []*Part
	timeMs, eastM int64
	nextPlace     int   // among the reports of all the bases
	last          steps // of the report before
	places        series
	known, fresh  [stepCount]series
}

func newPartCoder(h *partHeader, timeMs int64, bases []*Part) *partCoder {
	return &partCoder{bases: bases, timeMs: timeMs, eastM: int64(h.EastM)}
}

func (c *partCoder) at(place int) earlier {
	for _, base := range c.bases {
		if place >= 0 && place < len(base.names) {
			return earlier{base, place}
		}
		place -= len(base.names)
	}
	return earlier{}
}

// nearestPlaces gives each label's place in the base that is nearest in time.
func (c *partCoder) nearestPlaces() map[string]int {
	places, place := map[string]int{}, 0
	for _, base := range c.bases {
		for _, label := range base.labels {
			if other, found := places[label]; !found || base.apartMs(c.timeMs) < c.at(other).part.apartMs(c.timeMs) {
				places[label] = place
			}
			place++
		}
	}
	return places
}

// code both writes and reads, so that the two cannot disagree. It gives exchange each step's difference from what was expected,
// and sets the step by the difference that it returns. A new label is expected to be like the report before.
func (c *partCoder) code(s *steps, base earlier, exchange func(*series, int32) int32) {
	from, kinds, elapsedMs := &c.last, &c.fresh, int64(0)
	if base.part != nil {
		from, kinds, elapsedMs = &base.part.steps[base.index], &c.known, c.timeMs-base.part.TimeMs
	}
	run := func(speed int, degreeM int64) int32 {
		return int32((int64(from[speed]) + int64(s[speed])) * elapsedMs * perDegree / (2 * 1000 * perMetrePerS * degreeM))
	}
	for at, expected := range from {
		switch at {
		case atLat:
			expected += run(atVn, degreeNorthM)
		case atLon:
			expected += run(atVe, c.eastM)
		}
		s[at] = expected + exchange(&kinds[at], s[at]-expected)
	}
	c.last = *s
}

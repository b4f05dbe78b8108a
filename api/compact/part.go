package compact

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"coastpic/api"
)

// PartEncoding is the Content-Encoding of a scan that is sent as differences from an earlier one. docs/compact-stream.md has the format.
const PartEncoding = "coastpic-differences"

// MostPartReports is how many reports such a scan may have.
const MostPartReports = 2048

// PartID is the start of the SHA-256 of a part's bytes, which name its base in turn. So two ends can never differ on what it holds.
type PartID [12]byte

// Part is a scan of rounded reports, as both ends keep it for the next one's sake. It never changes once encoded or decoded.
type Part struct {
	ID     PartID
	TimeMs int64
	names  []name
	steps  []steps
}

// The errors of [DecodePart].
var (
	ErrNoBase = errors.New("this node does not hold the scan that this one's differences are from: send it whole")
	errPart   = errors.New("the scan's differences are cut short or malformed")
)

type partHeader struct {
	Base   PartID // or zero
	TimeMs int64
	// EastM is the length of a degree of longitude, for predictions alone.
	EastM            uint32
	NamesBytes       uint32
	Reports          uint16
	Untimed, Thinned bool
	SiteBytes        uint8
}

const degreeNorthM = 111_200

// Bytes is about the memory that the part holds.
func (p *Part) Bytes() (total int) {
	const emptyBytes, reportBytes = 1024, 4*stepCount + 32
	for _, n := range p.names {
		total += reportBytes + len(n.label) + len(n.broadcast)
	}
	return emptyBytes + total
}

// EncodePart returns a scan as differences from a base, which may be nil. It returns nil unless that restores the scan exactly.
func EncodePart(scan *api.Scan, base *Part) ([]byte, *Part) {
	if len(scan.Calls) > 0 || len(scan.Tracks) == 0 || len(scan.Tracks) > MostPartReports || len(scan.Site) > math.MaxUint8 {
		return nil, nil
	}
	p := &Part{TimeMs: scan.TimeMs}
	for k := range scan.Tracks {
		s, exact := exactSteps(&scan.Tracks[k], scan.TimeMs)
		if !exact {
			return nil, nil
		}
		p.names, p.steps = append(p.names, nameOf(&scan.Tracks[k])), append(p.steps, s)
	}
	h := partHeader{TimeMs: scan.TimeMs, Reports: uint16(len(p.steps)), Untimed: scan.Untimed, Thinned: scan.Thinned, SiteBytes: uint8(len(scan.Site))}
	h.EastM = uint32(max(1, degreeNorthM*math.Cos(scan.Tracks[0].Lat*math.Pi/180)))
	c := newPartCoder(&h, base)
	places := make(map[string]int, len(c.base.names))
	for k, n := range c.base.names {
		places[n.label] = k
	}
	var w bitWriter
	var news []name
	for k, n := range p.names {
		place, known := places[n.label]
		if known = known && c.base.names[place] == n; known {
			w.write(1, 1)
			c.places.write(&w, int32(place-c.nextPlace))
		} else {
			w.write(0, 1)
			news = append(news, n)
		}
		c.code(&p.steps[k], known, place, func(s *series, difference int32) int32 {
			s.write(&w, difference)
			return difference
		})
	}
	names := packNames(news)
	h.Base, h.NamesBytes = c.base.ID, uint32(len(names))
	head, _ := binary.Append(nil, binary.LittleEndian, h) // its size is fixed
	data := bytes.Join([][]byte{head, []byte(scan.Site), names, w.finish()}, nil)
	p.ID = partID(data)
	return data, p
}

// DecodePart undoes [EncodePart]. It asks for the base by its id, and takes nil for one that is not held.
func DecodePart(data []byte, find func(PartID) *Part) (*api.Scan, *Part, error) {
	var h partHeader
	headBytes, err := binary.Decode(data, binary.LittleEndian, &h)
	rest := data[headBytes:]
	if err != nil || h.Reports > MostPartReports || h.EastM == 0 || int64(h.SiteBytes)+int64(h.NamesBytes) > int64(len(rest)) {
		return nil, nil, errPart
	}
	var base *Part
	if h.Base != (PartID{}) {
		if base = find(h.Base); base == nil {
			return nil, nil, ErrNoBase
		}
	}
	scan := &api.Scan{Site: string(rest[:h.SiteBytes]), TimeMs: h.TimeMs, Untimed: h.Untimed, Thinned: h.Thinned, Tracks: make([]api.Report, h.Reports)}
	rest = rest[h.SiteBytes:]
	news, r, c := readNames(rest[:h.NamesBytes]), bitReader{bytes: rest[h.NamesBytes:]}, newPartCoder(&h, base)
	p := &Part{ID: partID(data), TimeMs: h.TimeMs, names: make([]name, h.Reports), steps: make([]steps, h.Reports)}
	for k := range scan.Tracks {
		place, known := 0, r.read(1) == 1
		if !known {
			p.names[k], err = news.next()
		} else if place = c.nextPlace + int(c.places.read(&r)); uint(place) < uint(len(c.base.names)) {
			p.names[k] = c.base.names[place]
		} else {
			err = errPart
		}
		if err != nil || p.names[k].fill(&scan.Tracks[k]) != nil {
			return nil, nil, errPart
		}
		c.code(&p.steps[k], known, place, func(s *series, _ int32) int32 { return s.read(&r) })
		p.steps[k].fill(&scan.Tracks[k], h.TimeMs)
	}
	if r.spoiled || len(r.bytes) > 0 {
		return nil, nil, errPart
	}
	return scan, p, nil
}

func partID(data []byte) PartID {
	sum := sha256.Sum256(data)
	return PartID(sum[:])
}

// partCoder is what both ends know as they go through a part's reports.
type partCoder struct {
	base             *Part
	elapsedMs, eastM int64
	nextPlace        int   // in the base
	last             steps // of the report before
	places           series
	known, fresh     [stepCount]series
}

func newPartCoder(h *partHeader, base *Part) *partCoder {
	if base == nil {
		base = new(Part)
	}
	return &partCoder{base: base, elapsedMs: h.TimeMs - base.TimeMs, eastM: int64(h.EastM)}
}

// code both writes and reads, so that the two cannot disagree. It gives exchange each step's difference from what was expected,
// and sets the step by the difference that it returns. A new label is expected to be like the report before.
func (c *partCoder) code(s *steps, known bool, place int, exchange func(*series, int32) int32) {
	from, kinds := &c.last, &c.fresh
	if known {
		from, kinds, c.nextPlace = &c.base.steps[place], &c.known, place+1
	}
	run := func(speed int, degreeM int64) int32 {
		return int32((int64(from[speed]) + int64(s[speed])) * c.elapsedMs * perDegree / (2 * 1000 * perMetrePerS * degreeM))
	}
	for at, expected := range from {
		switch {
		case known && at == atLat:
			expected += run(atVn, degreeNorthM)
		case known && at == atLon:
			expected += run(atVe, c.eastM)
		}
		s[at] = expected + exchange(&kinds[at], s[at]-expected)
	}
	c.last = *s
}

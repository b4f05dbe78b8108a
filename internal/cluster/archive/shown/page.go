package shown

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
)

// A page holds pictures in a form that is far cheaper to write than a file, and can be added to. Each is a frame: its length, its
// checksum, and then varints and counted strings. A vessel is spelled out once in a page, and later given by its number.
// Programs with other rules must be able to read it, so the form never changes.

const frameHeadBytes = 8

// withDoubts is set, beside the bit for a final, in a frame that has unheard, bounds, witnesses, extents, part_of and maybe_was.
const withDoubts = 2

// Page is one that is being written. The zero value is empty.
type Page struct{ vessels map[*vessel]int64 }

// Append adds a picture's frame to some bytes.
func (g *Page) Append(to []byte, p *Picture) []byte {
	if g.vessels == nil {
		g.vessels = map[*vessel]int64{}
	}
	head := len(to)
	to = append(to, make([]byte, frameHeadBytes)...)
	to = binary.AppendVarint(binary.AppendVarint(to, p.TimeMs), bit(p.Final)|withDoubts)
	to = appendText(to, strings.Join(p.Unheard, " "))
	for i := range p.tracks {
		t := &p.tracks[i]
		to = binary.AppendVarint(g.appendVessel(to, t.vessel), t.seenMs-p.TimeMs)
		for _, number := range t.numbers {
			to = binary.AppendVarint(to, int64(number))
		}
	}
	body := to[head+frameHeadBytes:]
	binary.BigEndian.PutUint64(to[head:], uint64(len(body))<<32|uint64(crc32.ChecksumIEEE(body)))
	return to
}

func (g *Page) appendVessel(to []byte, v *vessel) []byte {
	if number, met := g.vessels[v]; met {
		return binary.AppendVarint(to, number)
	}
	number := int64(len(g.vessels))
	g.vessels[v] = number
	to = binary.AppendVarint(binary.AppendVarint(to, number), int64(v.mmsi))
	for _, text := range []string{v.id, v.was, v.particulars, v.partOf, v.maybeWas} {
		to = appendText(to, text)
	}
	return to
}

func appendText(to []byte, text string) []byte {
	return append(binary.AppendVarint(to, int64(len(text))), text...)
}

// ReadPage returns a page's pictures, up to the first frame that is torn or damaged.
func ReadPage(page []byte) []*Picture {
	return slices.DeleteFunc(readFrames(page), (*Picture).isMark)
}

func readFrames(page []byte) (pictures []*Picture) {
	var r frameReader
	for len(page) > frameHeadBytes {
		size, sum := int(binary.BigEndian.Uint32(page)), binary.BigEndian.Uint32(page[4:])
		if page = page[frameHeadBytes:]; size == 0 || size > len(page) || crc32.ChecksumIEEE(page[:size]) != sum {
			break
		}
		r.rest, page = page[:size], page[size:]
		if p := r.picture(); !r.failed {
			pictures = append(pictures, p)
		}
	}
	return pictures
}

type frameReader struct {
	rest    []byte
	vessels []*vessel
	doubts  bool // the frame has withDoubts
	failed  bool
}

func (r *frameReader) picture() *Picture {
	timeMs, kind := r.number(), r.number()
	p := &Picture{Moment: Moment{TimeMs: timeMs, Final: kind&1 != 0}}
	if r.doubts = kind&withDoubts != 0; r.doubts {
		p.Unheard = slices.Collect(strings.FieldsSeq(r.text()))
	}
	for len(r.rest) > 0 && !r.failed {
		t := track{vessel: r.vessel(), seenMs: p.TimeMs + r.number()}
		for i := range t.numbers {
			if column := latColumn + i; r.doubts || column < boundColumn || column >= sigmaColumns {
				t.numbers[i] = int32(r.number())
			}
		}
		p.tracks = append(p.tracks, t)
	}
	return p
}

func (r *frameReader) vessel() *vessel {
	if number := r.number(); 0 <= number && number < int64(len(r.vessels)) {
		return r.vessels[number]
	}
	w := who{mmsi: uint32(r.number()), id: r.text(), was: r.text(), particulars: r.text()}
	if r.doubts {
		w.partOf, w.maybeWas = r.text(), r.text()
	}
	v := newVessel(w)
	r.vessels = append(r.vessels, v)
	return v
}

func (r *frameReader) number() int64 {
	number, size := binary.Varint(r.rest)
	r.rest, r.failed = r.rest[max(size, 0):], r.failed || size <= 0
	return number
}

func (r *frameReader) text() (text string) {
	size := r.number()
	if r.failed = r.failed || size < 0 || size > int64(len(r.rest)); !r.failed {
		text, r.rest = string(r.rest[:size]), r.rest[size:]
	}
	return text
}

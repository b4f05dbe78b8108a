package unsealed

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"coastpic/internal/cluster/archive/shown"
)

// A page is where an earlier release kept the pictures that it had yet to seal. Each is a frame: its length, its
// checksum, and then varints and counted strings. A vessel is spelled out once in a page, and later given by its number.

const frameHeadBytes = 8

// ReadPage returns a page's pictures, up to the first frame that is torn or damaged.
func ReadPage(page []byte) []*shown.Picture {
	return slices.DeleteFunc(readFrames(page), isMark)
}

func readFrames(page []byte) (pictures []*shown.Picture) {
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
	vessels []vessel
	failed  bool
}

func (r *frameReader) picture() *shown.Picture {
	timeMs, kind := r.number(), r.number()
	p := &shown.Picture{Moment: shown.Moment{TimeMs: timeMs, Final: kind&1 != 0}}
	for len(r.rest) > 0 && !r.failed {
		v := r.vessel()
		p.AddRounded(v.id, v.was, v.particulars, v.mmsi, p.TimeMs+r.number(), r.number)
	}
	return p
}

type vessel struct {
	mmsi                 uint32
	id, was, particulars string
}

func (r *frameReader) vessel() vessel {
	if number := r.number(); 0 <= number && number < int64(len(r.vessels)) {
		return r.vessels[number]
	}
	v := vessel{uint32(r.number()), r.text(), r.text(), r.text()}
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

package api

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
)

// AppendPictureJSON turns a picture's binary form into what [Picture.AppendJSON] writes. It holds one track at a time,
// where a decoded picture would be megabytes of pointers.
func AppendPictureJSON(b, encoded []byte) ([]byte, error) {
	header, err := headerOf(encoded)
	if err != nil {
		return nil, err
	}
	var parts arena
	w := wireReader{rest: encoded}
	b = append(header.writeHeader(b), `,"tracks":[`...)
	for w.next() {
		if w.field == tracksField {
			b = append(appendTrackJSON(b, &w, &parts), ',')
		}
	}
	if w.err != nil {
		return nil, fmt.Errorf("the picture: %w", w.err)
	}
	return header.writeTrailer(append(bytes.TrimSuffix(b, []byte(",")), ']')), nil
}

// appendTrackJSON writes the track that is a reader's current field. Its sources are most of a picture,
// and go from one form to the other without being decoded.
func appendTrackJSON(b []byte, picture *wireReader, parts *arena) []byte {
	var track Track
	particulars := parts.particulars
	sources, err := track.take(picture.bytes(), parts, false)
	picture.fail(err)
	b = track.AppendJSON(b)
	b = b[:len(b)-len("]}")]
	if len(particulars) > 0 { // the next track can have the same room
		particulars[0], parts.particulars = Particulars{}, particulars
	}
	for w := (wireReader{rest: sources}); len(w.rest) > 0 && picture.err == nil; picture.fail(w.err) {
		if w.next() && w.field == sourcesField {
			b = append(appendSourceJSON(b, &w, parts), ',')
		}
	}
	return append(bytes.TrimSuffix(b, []byte(",")), "]}"...)
}

func appendSourceJSON(b []byte, track *wireReader, parts *arena) []byte {
	const siteTag, labelTag, timeTag, weightTag = 1<<3 | 2, 2<<3 | 2, 3 << 3, 4<<3 | 1
	var source Source
	site, rest := cutPlainText(track.bytes(), siteTag)
	label, rest := cutPlainText(rest, labelTag)
	timeMs, n := binary.Uvarint(rest[min(1, len(rest)):])
	if n <= 0 || rest[0] != timeTag {
		track.fail(source.take(track.bytes(), parts))
		return source.write(b)
	}
	if source.TimeMs, rest = int64(timeMs), rest[1+n:]; len(rest) > 8 && rest[0] == weightTag {
		source.Weight, rest = math.Float64frombits(binary.LittleEndian.Uint64(rest[1:])), rest[9:]
	}
	if len(rest) > 0 {
		track.fail(source.take(rest, parts))
	}
	b = appendLetters(append(b, `{"site":"`...), site)
	b = appendLetters(append(b, `","label":"`...), label)
	return source.writeUse(append(b, '"'))
}

// appendLetters is append for a short text. A copy of a fixed size is two instructions, and any other a call.
func appendLetters(b, text []byte) []byte {
	const size = 16
	if len(text) > size || cap(text) < size || cap(b)-len(b) < size {
		return append(b, text...)
	}
	*(*[size]byte)(b[len(b) : len(b)+size]) = [size]byte(text[:size])
	return b[:len(b)+len(text)]
}

// cutPlainText reads a first field that has some tag, and is short text that JSON need not escape. Otherwise it gives nothing.
func cutPlainText(b []byte, tag byte) (text, rest []byte) {
	if len(b) < 2 || b[0] != tag || b[1] >= 0x80 || int(b[1]) > len(b)-2 {
		return nil, nil
	}
	text, rest = b[2:2+b[1]], b[2+b[1]:]
	for _, c := range text {
		if !plain[c] {
			return nil, nil
		}
	}
	return text, rest
}

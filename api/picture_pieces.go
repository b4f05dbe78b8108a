package api

import "fmt"

// pieceBytes of a binary picture take about a millisecond to write as JSON.
const pieceBytes = 128 << 10

// JSONPieces turns a picture's binary form into its JSON form, in pieces that can be written side by
// side. It holds one track at a time, where a decoded picture would be megabytes of pointers.
type JSONPieces struct {
	header Picture
	runs   [][]byte // of whole fields; each but the first begins with a track
}

// NewJSONPieces divides a picture's binary form, which must not change while it is in use.
func NewJSONPieces(binary []byte) (*JSONPieces, error) {
	var p JSONPieces
	var parts arena
	w, start, tracks := wireReader{rest: binary}, 0, 0
	for at := 0; w.next(); at = len(binary) - len(w.rest) {
		if w.field != tracksField {
			p.header.takeHeader(&w, &parts)
		} else if tracks++; tracks > 1 && at-start >= pieceBytes {
			p.runs, start = append(p.runs, binary[start:at]), at
		}
	}
	if w.err != nil {
		return nil, fmt.Errorf("the picture: %w", w.err)
	}
	p.runs = append(p.runs, binary[start:])
	return &p, nil
}

// Count returns the number of pieces. Put together in order, they are what [Picture.AppendJSON] writes.
func (p *JSONPieces) Count() int { return len(p.runs) }

// Append appends one piece. Any number of calls may run at once.
func (p *JSONPieces) Append(b []byte, piece int) ([]byte, error) {
	separator := ","
	if piece == 0 {
		b, separator = append(p.header.writeHeader(b), `,"tracks":[`...), ""
	}
	var parts arena
	w := wireReader{rest: p.runs[piece]}
	for w.next() {
		if w.field == tracksField {
			var track Track
			clear(parts.sources)
			parts.sources = parts.sources[:0]
			w.fail(track.take(w.bytes(), &parts))
			b, separator = track.AppendJSON(append(b, separator...)), ","
		}
	}
	if w.err != nil {
		return b, fmt.Errorf("the picture: %w", w.err)
	}
	if piece == len(p.runs)-1 {
		b = append(b, "]}"...)
	}
	return b, nil
}

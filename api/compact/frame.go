package compact

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// ContentType names a stream of frames.
const ContentType = "application/vnd.coastpic.compact"

// Header says which picture a frame is taken from.
type Header struct {
	Region   string
	TimeMs   int64
	Version  int64
	Revision int
	Final    bool
}

// Frame is the part of one picture that lies in or near a console's view. It replaces the region's last frame.
type Frame struct {
	Header
	Tracks []Track
}

const (
	lengthBytes      = 4
	fixedHeaderBytes = 19 // after the length, and before the characters of the region's id
	mostFrameBytes   = 64 << 20
)

// AppendHeader starts a frame whose tracks will take trackBytes.
func AppendHeader(b []byte, h Header, trackBytes int) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(fixedHeaderBytes+len(h.Region)+trackBytes))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.TimeMs))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.Version))
	final := byte(0)
	if h.Final {
		final = 1
	}
	return appendText(append(b, byte(h.Revision), final), h.Region)
}

// Split takes one whole frame apart, without decoding its tracks.
func Split(frame []byte) (h Header, tracks []byte, err error) {
	const idAt = lengthBytes + fixedHeaderBytes
	if len(frame) < idAt || len(frame) < idAt+int(frame[idAt-1]) {
		return Header{}, nil, errors.New("a compact frame is shorter than its header")
	}
	end := idAt + int(frame[idAt-1])
	return Header{
		Region:   string(frame[idAt:end]),
		TimeMs:   int64(binary.LittleEndian.Uint64(frame[4:])),
		Version:  int64(binary.LittleEndian.Uint64(frame[12:])),
		Revision: int(frame[20]),
		Final:    frame[21] != 0,
	}, frame[end:], nil
}

// Reader reads the body of GET /v1/view.
type Reader struct {
	body  io.Reader
	frame []byte
}

// NewReader returns a reader of the frames in body.
func NewReader(body io.Reader) *Reader { return &Reader{body: body} }

// Next waits for a frame and decodes it. It returns io.EOF if the stream ends between frames.
func (r *Reader) Next() (Frame, error) {
	header, rest, err := r.NextUndecoded()
	if err != nil {
		return Frame{}, err
	}
	tracks, err := Tracks(rest)
	return Frame{Header: header, Tracks: tracks}, err
}

// Tracks decodes the tracks of a frame.
func Tracks(b []byte) (tracks []Track, err error) {
	tracks = make([]Track, 0, len(b)/fixedBytes)
	for len(b) > 0 {
		var track Track
		if b, err = track.take(b); err != nil {
			return nil, err
		}
		tracks = append(tracks, track)
	}
	return tracks, nil
}

// NextUndecoded is Next for those who need no tracks. The bytes are good until the next call.
func (r *Reader) NextUndecoded() (h Header, tracks []byte, err error) {
	r.frame = slices.Grow(r.frame[:0], lengthBytes)[:lengthBytes]
	length := 0
	for length == 0 { // that only says that the pictures are late
		if _, err := io.ReadFull(r.body, r.frame); err != nil {
			return Header{}, nil, err
		}
		length = int(binary.LittleEndian.Uint32(r.frame))
	}
	if length > mostFrameBytes {
		return Header{}, nil, fmt.Errorf("a frame claims %d bytes: this is not a compact stream", length)
	}
	r.frame = slices.Grow(r.frame, length)[:lengthBytes+length]
	if _, err := io.ReadFull(r.body, r.frame[lengthBytes:]); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return Header{}, nil, err
	}
	return Split(r.frame)
}

package shelf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

// A bookmark file is a line with the Bookmark in JSON, its tracks, its alerts, its state, and a CRC of all that. It only makes a
// restart quick, so each replaces the last, and it is neither scrubbed nor backed up.

// Bookmark is a checkpoint within the open stretch, with what history needs of the stretch's cuts up to it.
type Bookmark struct {
	Rules  string `json:"rules"`
	After  uint64 `json:"after"`   // the last sequence of the stretch before
	TimeMs int64  `json:"time_ms"` // of the final
	// Sequence and StampMs are those of the record that cut it.
	Sequence uint64   `json:"sequence"`
	StampMs  int64    `json:"stamp_ms"`
	Digests  []Digest `json:"digests"`
	// Openings are those of the stretches that may not be closed yet, and last its own. The rules have not changed since the first.
	Openings []Opening `json:"openings,omitempty"`

	TracksBytes int    `json:"tracks_bytes"`
	AlertsBytes int    `json:"alerts_bytes,omitempty"`
	StateBytes  int    `json:"state_bytes,omitempty"` // in place of that, in an earlier release's file, whose state comes first
	Tracks      []byte `json:"-"`
	Alerts      []byte `json:"-"`
	State       []byte `json:"-"` // once it has been parsed. It is not compressed, which would take half as long again
}

// Opening is where in the log a stretch begins.
type Opening struct {
	StartMs int64  `json:"start_ms"`
	After   uint64 `json:"after"` // the last sequence of the stretch before
}

// PutBookmark replaces the BookmarkFile.
func (s *Shelf) PutBookmark(b *Bookmark, writeState func(io.Writer) error) error {
	b.TracksBytes, b.AlertsBytes = len(b.Tracks), len(b.Alerts)
	line, _ := json.Marshal(b) // it cannot fail
	return s.replace(BookmarkFile, func(file io.Writer) error {
		sum := crc32.NewIEEE()
		to := io.MultiWriter(file, sum)
		_, err := to.Write(slices.Concat(line, []byte("\n"), b.Tracks, b.Alerts))
		return cmp.Or(err, writeState(to), binary.Write(file, binary.BigEndian, sum.Sum32()))
	})
}

// ParseBookmark verifies a whole file. The bookmark refers to its content.
func ParseBookmark(content []byte) (*Bookmark, error) {
	end := len(content) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return nil, errors.New("the bookmark fails its checksum")
	}
	line, rest, _ := bytes.Cut(content[:end], []byte("\n"))
	b := new(Bookmark)
	if err := json.Unmarshal(line, b); err != nil || min(b.TracksBytes, b.AlertsBytes, b.StateBytes) < 0 ||
		max(b.TracksBytes, b.StateBytes) > len(rest) || b.AlertsBytes > len(rest)-b.TracksBytes {
		return nil, errors.New("the bookmark is of another form")
	}
	stateAt := b.TracksBytes + b.AlertsBytes
	b.Tracks, b.Alerts, b.State = rest[:b.TracksBytes], rest[b.TracksBytes:stateAt], rest[stateAt:]
	if b.TracksBytes == 0 {
		b.State, b.Tracks = rest[:b.StateBytes], rest[b.StateBytes:]
	}
	return b, nil
}

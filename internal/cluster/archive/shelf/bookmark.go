package shelf

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
)

// A bookmark file is a line with the Bookmark in JSON, its state, its tracks, and a CRC of all that. It only makes a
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

	StateBytes int    `json:"state_bytes"`
	State      []byte `json:"-"` // not compressed, which would take longer than all the rest
	Tracks     []byte `json:"-"`
}

// Opening is where in the log a stretch begins.
type Opening struct {
	StartMs int64  `json:"start_ms"`
	After   uint64 `json:"after"` // the last sequence of the stretch before
}

// PutBookmark replaces the BookmarkFile.
func (s *Shelf) PutBookmark(b *Bookmark) error {
	b.StateBytes = len(b.State)
	line, _ := json.Marshal(b) // it cannot fail
	return s.replace(BookmarkFile, func(to io.Writer) error {
		var sum uint32
		for _, part := range [][]byte{append(line, '\n'), b.State, b.Tracks} {
			if _, err := to.Write(part); err != nil {
				return err
			}
			sum = crc32.Update(sum, crc32.IEEETable, part)
		}
		return binary.Write(to, binary.BigEndian, sum)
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
	if err := json.Unmarshal(line, b); err != nil || b.StateBytes < 0 || b.StateBytes > len(rest) {
		return nil, errors.New("the bookmark is of another form")
	}
	b.State, b.Tracks = rest[:b.StateBytes], rest[b.StateBytes:]
	return b, nil
}

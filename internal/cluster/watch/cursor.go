package watch

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
)

// cursor is the last version of each region that a reader was sent, or 0.
//
// As an event's id it must hold them all, since the reader keeps only the last id. Regions are cut in
// step, so most have the same version: the id lists runs of equal ones, each by its difference from the last.
type cursor []int64

var errBadCursor = errors.New("the Last-Event-ID is not from this cluster: leave it out to start at the newest pictures")

func (c cursor) appendID(b []byte) []byte {
	for len(c) > 1 && c[len(c)-1] == 0 {
		c = c[:len(c)-1]
	}
	var runs []byte
	previous := int64(0)
	for start, end := 0, 0; start < len(c); start = end {
		for end < len(c) && c[end] == c[start] {
			end++
		}
		runs = binary.AppendVarint(binary.AppendUvarint(runs, uint64(end-start)), c[start]-previous)
		previous = c[start]
	}
	return base64.RawURLEncoding.AppendEncode(b, runs)
}

func parseCursor(id string, regions int) (cursor, error) {
	runs, err := base64.RawURLEncoding.DecodeString(id)
	if err != nil {
		return nil, errBadCursor
	}
	c := make(cursor, regions)
	for filled, version := 0, int64(0); len(runs) > 0; {
		count, countBytes := binary.Uvarint(runs)
		if countBytes <= 0 || count > uint64(regions-filled) {
			return nil, errBadCursor
		}
		step, stepBytes := binary.Varint(runs[countBytes:])
		if version += step; stepBytes <= 0 || version < 0 {
			return nil, errBadCursor
		}
		for range count {
			c[filled] = version
			filled++
		}
		runs = runs[countBytes+stepBytes:]
	}
	return c, nil
}

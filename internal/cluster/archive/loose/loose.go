// Package loose puts files that differ from node to node in a sector's log, so that every replica reads the same ones.
package loose

import (
	"bytes"
	"encoding/gob"
	"hash/crc32"
	"slices"

	"coastpic/internal/sector"
)

// Kind is what a file holds.
type Kind string

// File is a file of one node.
type File struct {
	ID
	Bytes []byte
}

// ID tells a file's pieces from all others.
type ID struct {
	Node string
	Kind Kind
	Size int
	Sum  uint32
}

// pieceBytes keeps a record within what the log takes.
const pieceBytes = 1 << 20

type piece struct {
	Of     ID
	Offset int
	Bytes  []byte
}

// Records returns a file in pieces. To log them twice does no harm.
func Records(node string, kind Kind, content []byte) (records []sector.Record) {
	p := piece{Of: ID{node, kind, len(content), crc32.ChecksumIEEE(content)}}
	for p.Bytes = range slices.Chunk(content, pieceBytes) {
		var b bytes.Buffer
		_ = gob.NewEncoder(&b).Encode(p) // a buffer takes anything
		records, p.Offset = append(records, sector.Record{Leftovers: b.Bytes()}), p.Offset+len(p.Bytes)
	}
	return records
}

// Gathering is the files that a reader of the log has begun.
type Gathering map[ID][]byte

// Add returns the file that a record completes, if any.
func (g Gathering) Add(record sector.Record) (_ File, complete bool) {
	var p piece
	if record.Leftovers == nil || gob.NewDecoder(bytes.NewReader(record.Leftovers)).Decode(&p) != nil || p.Offset != len(g[p.Of]) {
		return File{}, false
	}
	g[p.Of] = append(g[p.Of], p.Bytes...)
	return File{p.Of, g[p.Of]}, len(g[p.Of]) == p.Of.Size
}

package shown

import (
	"bytes"
	"encoding/binary"

	"coastpic/internal/cluster/archive/columnar"
)

// Mark names the cluster that made a page, a roll, or a file that no seal vouches for. Earlier programs left none, which
// reads as zero. Each is put where those programs pass over it, so they can still read the rest.
type Mark int64

const markKey, markBytes = "coastpic.cluster.v1", 8

// MarkOf returns a cluster's. Read as milliseconds, it is longer than any age.
func MarkOf(cluster string) Mark { return Mark(hashOf([]byte(cluster))>>3 | 1<<61) }

func (m Mark) appendTo(to []byte) []byte { return binary.BigEndian.AppendUint64(to, uint64(m)) }

func markIn(text []byte) Mark {
	if len(text) != markBytes {
		return 0
	}
	return Mark(binary.BigEndian.Uint64(text))
}

// MarkOfFile returns what WriteMarked was given.
func MarkOfFile(content []byte) Mark {
	file, err := columnar.Open(bytes.NewReader(content), int64(len(content)), schema)
	if err != nil {
		return 0 // and it has no pictures either
	}
	note, _ := file.Note(markKey)
	return markIn(note)
}

// Begin adds a page's first frame to some bytes. That is an empty picture from before all time, which stands for a mark.
func (g *Page) Begin(to []byte, mark Mark) []byte {
	return g.Append(to, &Picture{Moment: Moment{TimeMs: -int64(mark)}})
}

func (p *Picture) isMark() bool { return p.TimeMs < 0 }

// MarkOfPage returns what Begin was given.
func MarkOfPage(page []byte) Mark {
	const firstFrameBytes = frameHeadBytes + binary.MaxVarintLen64 + 1
	if first := readFrames(page[:min(len(page), firstFrameBytes)]); len(first) > 0 && first[0].isMark() {
		return Mark(-first[0].TimeMs)
	}
	return 0
}

// Marked adds a mark after a roll's lines. It is too short to be taken for one.
func (r Roll) Marked(mark Mark) Roll { return mark.appendTo(r) }

// Mark returns what Marked was given.
func (r Roll) Mark() Mark { return markIn(r[len(r)-len(r)%rollLineBytes:]) }

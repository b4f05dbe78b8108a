package shown

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"coastpic/internal/cluster/archive/columnar"
)

// Mark names the cluster that made a page, a roll, or a file that no seal vouches for. Earlier programs left none, which
// reads as zero. Each is put where those programs pass over it, so they can still read the rest.
type Mark int64

const markBytes = 8

// MarkOf returns a cluster's. Read as milliseconds, it is longer than any age.
func MarkOf(cluster string) Mark { return Mark(hashOf([]byte(cluster))>>3 | 1<<61) }

func (m Mark) appendTo(to []byte) []byte { return binary.BigEndian.AppendUint64(to, uint64(m)) }

func markIn(text []byte) Mark {
	if len(text) != markBytes {
		return 0
	}
	return Mark(binary.BigEndian.Uint64(text))
}

// MarkedFile returns a file of pictures that no seal will vouch for. Its annex has a mark, and a CRC of that and the rest.
func MarkedFile(mark Mark, pictures []*Picture) ([]byte, error) {
	var file bytes.Buffer
	if err := Write(&file, pictures, func() {}); err != nil {
		return nil, err
	}
	return columnar.WithAnnex(file.Bytes(), annexOf(file.Bytes(), mark)), nil
}

func annexOf(file []byte, mark Mark) []byte {
	annex := mark.appendTo(nil)
	return binary.BigEndian.AppendUint32(annex, crc32.Update(crc32.ChecksumIEEE(file), crc32.IEEETable, annex))
}

// MarkOfFile returns what MarkedFile was given, or zero unless the file is whole.
func MarkOfFile(content []byte) Mark {
	file, annex := columnar.CutAnnex(content, markBytes+crc32.Size)
	if mark := markIn(annex[:min(len(annex), markBytes)]); bytes.Equal(annex, annexOf(file, mark)) {
		return mark
	}
	return 0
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

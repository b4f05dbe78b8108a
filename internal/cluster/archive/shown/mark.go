package shown

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"coastpic/internal/cluster/archive/columnar"
)

// Mark names the cluster that made a page, a roll, or a file that no seal vouches for. Earlier programs left none, which
// reads as zero.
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

func annexOf(file []byte, mark Mark) []byte {
	annex := mark.appendTo(nil)
	return binary.BigEndian.AppendUint32(annex, crc32.Update(crc32.ChecksumIEEE(file), crc32.IEEETable, annex))
}

// MarkOfFile returns that in an earlier release's file of unsealed tracks. Its annex, if it has one, is the mark and a CRC.
func MarkOfFile(content []byte) (Mark, error) {
	file, annex := columnar.CutAnnex(content, markBytes+crc32.Size)
	mark := markIn(annex[:min(len(annex), markBytes)])
	if annex != nil && !bytes.Equal(annex, annexOf(file, mark)) {
		return 0, errors.New("it fails its checksum")
	}
	return mark, nil
}

func (p *Picture) isMark() bool { return p.TimeMs < 0 }

// MarkOfPage reads the first frame, which is an empty picture from before all time.
func MarkOfPage(page []byte) Mark {
	const firstFrameBytes = frameHeadBytes + binary.MaxVarintLen64 + 1
	if first := readFrames(page[:min(len(page), firstFrameBytes)]); len(first) > 0 && first[0].isMark() {
		return Mark(-first[0].TimeMs)
	}
	return 0
}

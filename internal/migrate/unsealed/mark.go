package unsealed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/fnv"

	"coastpic/internal/cluster/archive/shown"
)

// Mark names the cluster that made a page, or a file that no seal vouches for. Earlier programs left none, which
// reads as zero.
type Mark int64

const markBytes = 8

// MarkOf returns a cluster's. Read as milliseconds, it is longer than any age.
func MarkOf(cluster string) Mark {
	hash := fnv.New64a()
	hash.Write([]byte(cluster))
	return Mark(hash.Sum64()>>3 | 1<<61)
}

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

// markOfFile returns that in an earlier release's file of unsealed tracks. Its annex, if it has one, is the mark and a CRC.
func markOfFile(content []byte) (Mark, error) {
	file, annex := cutAnnex(content, markBytes+crc32.Size)
	mark := markIn(annex[:min(len(annex), markBytes)])
	if annex != nil && !bytes.Equal(annex, annexOf(file, mark)) {
		return 0, errors.New("it fails its checksum")
	}
	return mark, nil
}

func isMark(p *shown.Picture) bool { return p.TimeMs < 0 }

// MarkOfPage reads the first frame, which is an empty picture from before all time.
func MarkOfPage(page []byte) Mark {
	const firstFrameBytes = frameHeadBytes + binary.MaxVarintLen64 + 1
	if first := readFrames(page[:min(len(page), firstFrameBytes)]); len(first) > 0 && isMark(first[0]) {
		return Mark(-first[0].TimeMs)
	}
	return 0
}

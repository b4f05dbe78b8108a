package scrub

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"os"
	"path/filepath"

	"github.com/minio/highwayhash"
)

// A block is a run of messages, each: length (4 bytes), sequence (8), time (8), subject length (2),
// subject, header length (4, if the length's top bit is set), header, body, checksum (8).
const (
	prefixBytes   = 22
	checksumBytes = 8
	hasHeaderBit  = 1 << 31
	erasedBit     = 1 << 63
	tombstoneBit  = 1 << 62
)

type block struct {
	first, last uint64 // zero if it has no message
	size        int
	torn        error // it ends in something other than a message, as a write cut short does
	afterTrim   bool  // it has a mark of deleted messages, so a gap before it may be meant
	// opening is the sequence of the mark that it begins with, if it does. That is how an emptied stream keeps its place.
	opening uint64
}

// readBlock returns an error for damage that a crash cannot explain.
func readBlock(folder string, number int, buffer *bytes.Buffer) (block, error) {
	path := blockPath(folder, number)
	data, err := readInto(buffer, path)
	if err != nil {
		return block{}, err
	}
	checksum := blockChecksum(folder, number)
	b := block{size: len(data)}
	for len(data) > 0 {
		length, intact := measure(data, checksum)
		if !intact {
			b.torn = fmt.Errorf("%s is damaged after sequence %d", path, b.last)
			if _, followed := measure(data[length:], checksum); followed {
				return b, b.torn
			}
			return b, nil
		}
		b.note(binary.LittleEndian.Uint64(data[4:]))
		data = data[length:]
	}
	return b, nil
}

// readInto is os.ReadFile without the garbage, of which a patrol would make megabytes a second.
func readInto(buffer *bytes.Buffer, path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer.Reset()
	_, err = buffer.ReadFrom(file)
	return buffer.Bytes(), err
}

func blockPath(folder string, number int) string {
	return filepath.Join(folder, "msgs", fmt.Sprintf("%d.blk", number))
}

func blockChecksum(folder string, number int) hash.Hash64 {
	return newChecksum(fmt.Sprintf("%s-%d", filepath.Base(folder), number))
}

func newChecksum(name string) hash.Hash64 {
	key := sha256.Sum256([]byte(name))
	checksum, _ := highwayhash.New64(key[:]) // it fails only for a key of another length
	return checksum
}

func (b *block) note(sequence uint64) {
	if sequence&(erasedBit|tombstoneBit) != 0 || sequence == 0 {
		if !b.afterTrim && b.first == 0 {
			b.opening = sequence &^ (erasedBit | tombstoneBit)
		}
		b.afterTrim = true
		return
	}
	if b.first == 0 {
		b.first = sequence
	}
	b.last = sequence
}

// measure returns the length of the message that data begins with, or all of data if that makes no sense.
func measure(data []byte, checksum hash.Hash64) (length int, intact bool) {
	if len(data) < prefixBytes+checksumBytes {
		return len(data), false
	}
	word := binary.LittleEndian.Uint32(data)
	length = int(word &^ hasHeaderBit)
	subjectEnd := prefixBytes + int(binary.LittleEndian.Uint16(data[20:]))
	contentStart := subjectEnd
	if word&hasHeaderBit != 0 {
		contentStart += 4
	}
	if length > len(data) || contentStart > length-checksumBytes {
		return len(data), false
	}
	checksum.Reset()
	checksum.Write(data[4:20])
	checksum.Write(data[prefixBytes:subjectEnd])
	checksum.Write(data[contentStart : length-checksumBytes])
	return length, bytes.Equal(checksum.Sum(nil), data[length-checksumBytes:length])
}

package shelf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// A file that no seal vouches for ends in its CRC and summedMark. The mark tells it from an earlier program's, which has neither.
const summedMark = "/crc"

// ErrNoSum says that a file does not end in a checksum.
var ErrNoSum = errors.New("it has no checksum")

// PutSummed replaces a file that is of no one stretch.
func (s *Shelf) PutSummed(file File, write func(io.Writer) error) error {
	return s.replace(file, summed(write))
}

func summed(write func(io.Writer) error) func(io.Writer) error {
	return func(to io.Writer) error {
		sum := crc32.NewIEEE()
		if err := write(io.MultiWriter(to, sum)); err != nil {
			return err
		}
		_, err := to.Write(append(sum.Sum(nil), summedMark...))
		return err
	}
}

// CutSum checks such a file, and returns what was written to it. With ErrNoSum, that is all of it.
func CutSum(file []byte) (content []byte, err error) {
	file, marked := bytes.CutSuffix(file, []byte(summedMark))
	if !marked {
		return file, ErrNoSum
	}
	content = file[:max(len(file)-crc32.Size, 0)]
	if !bytes.Equal(file[len(content):], binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content))) {
		return nil, errors.New("it fails its checksum")
	}
	return content, nil
}

// WithSum returns such a file.
func WithSum(content []byte) []byte {
	var file bytes.Buffer
	_ = summed(func(to io.Writer) error { _, err := to.Write(content); return err })(&file) // a buffer takes anything
	return file.Bytes()
}

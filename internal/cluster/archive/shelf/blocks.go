package shelf

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// A trail reads a hundredth of each of many files, and cannot afford their SHA-256s. Parquet's own checksums leave out the
// pages' headers and the footer, where one flipped bit can give wrong positions. So a seal has a CRC for each block of the tracks.

const blockBytes = 32 << 10

// blockSums are four bytes for each block. The last may be of a block that is not yet full.
type blockSums []byte

// add takes the bytes that follow an offset.
func (s blockSums) add(offset int64, b []byte) blockSums {
	for len(b) > 0 {
		if offset%blockBytes == 0 {
			s = append(s, 0, 0, 0, 0)
		}
		n, last := min(int64(len(b)), blockBytes-offset%blockBytes), s[len(s)-crc32.Size:]
		binary.BigEndian.PutUint32(last, crc32.Update(binary.BigEndian.Uint32(last), crc32.IEEETable, b[:n]))
		offset, b = offset+n, b[n:]
	}
	return s
}

// checkedTracks is a file of tracks, which checks whatever is read from it.
type checkedTracks struct {
	file io.ReaderAt
	name string
	seal *Seal
}

// ReadTracks calls read with the tracks of a stretch that has them.
func (s *Shelf) ReadTracks(seal *Seal, read func(file io.ReaderAt, bytes int64) error) error {
	if seal.StoredIn != "" {
		return s.readStoredTracks(seal, read)
	}
	file, err := s.open(seal, TracksFile)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(checkedTracks{file, s.Path(seal.StartMs, TracksFile), seal}, seal.Tracks.Bytes); err != nil {
		return errors.Join(err, s.Check(seal)) // the library does not always pass on why
	}
	return nil
}

// ReadAt reads whole blocks, and fails with ErrDamaged if one is not what the seal says.
func (t checkedTracks) ReadAt(into []byte, offset int64) (n int, err error) {
	end := min(offset+int64(len(into)), t.seal.Tracks.Bytes)
	if offset >= end {
		return 0, io.EOF
	}
	first, after := offset/blockBytes, (end+blockBytes-1)/blockBytes
	blocks := make([]byte, min(after*blockBytes, t.seal.Tracks.Bytes)-first*blockBytes)
	if _, err := t.file.ReadAt(blocks, first*blockBytes); err != nil {
		return 0, damaged(t.name, errors.New(err.Error())) // an io.EOF must not pass for the end
	}
	if string(blockSums(nil).add(0, blocks)) != string(t.seal.TrackBlocks[first*crc32.Size:after*crc32.Size]) {
		return 0, damaged(t.name, errors.New("a block fails its checksum"))
	}
	if n = copy(into, blocks[offset-first*blockBytes:]); n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

package shelf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
)

// A roll file is named by the start of its hour, and ends in a CRC.
const rollsDir = "rolls"

func (s *Shelf) rollPath(hourMs int64) string {
	return filepath.Join(s.dir, rollsDir, strconv.FormatInt(hourMs, 10))
}

// PutRoll keeps the list of an hour's vessels.
func (s *Shelf) PutRoll(hourMs int64, roll []byte) error {
	draft, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	_, err = draft.Write(binary.BigEndian.AppendUint32(roll, crc32.ChecksumIEEE(roll)))
	if err := errors.Join(err, os.MkdirAll(filepath.Join(s.dir, rollsDir), 0o750)); err != nil {
		return err
	}
	return draft.rename(s.rollPath(hourMs))
}

// Roll returns it, verified.
func (s *Shelf) Roll(hourMs int64) ([]byte, error) {
	content, err := os.ReadFile(s.rollPath(hourMs))
	roll := content[:max(len(content)-crc32.Size, 0)]
	if err == nil && !bytes.Equal(content[len(roll):], binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(roll))) {
		err = damaged(s.rollPath(hourMs), errors.New("it fails its checksum"))
	}
	return roll, err
}

// RemoveRolls deletes those of the hours before one.
func (s *Shelf) RemoveRolls(beforeMs int64) (err error) {
	files, _ := os.ReadDir(filepath.Join(s.dir, rollsDir)) // there may be none yet
	for _, file := range files {
		if hourMs, notNumber := strconv.ParseInt(file.Name(), 10, 64); notNumber == nil && hourMs < beforeMs {
			err = errors.Join(err, os.Remove(s.rollPath(hourMs)))
		}
	}
	return err
}

package shelf

import (
	"errors"
	"io"
	"path/filepath"
	"strconv"

	"coastpic/internal/cluster/disk"
)

// A roll file is named by the start of its hour, and ends in a CRC.
const rollsDir = "rolls"

func (s *Shelf) rollPath(hourMs int64) string {
	return filepath.Join(s.dir, rollsDir, strconv.FormatInt(hourMs, 10))
}

// PutRoll keeps the list of an hour's vessels.
func (s *Shelf) PutRoll(hourMs int64, roll []byte) error {
	if err := disk.MkdirAll(filepath.Join(s.dir, rollsDir), 0o750); err != nil {
		return err
	}
	return s.replaceAt(s.rollPath(hourMs), summed(func(to io.Writer) error {
		_, err := to.Write(roll)
		return err
	}))
}

// Roll returns it, verified.
func (s *Shelf) Roll(hourMs int64) ([]byte, error) {
	content, err := disk.ReadFile(s.rollPath(hourMs))
	if err != nil {
		return nil, err
	}
	return CutSum(content)
}

// RemoveRolls deletes those of the hours before one.
func (s *Shelf) RemoveRolls(beforeMs int64) (err error) {
	files, _ := disk.ReadDir(filepath.Join(s.dir, rollsDir)) // there may be none yet
	for _, file := range files {
		if hourMs, notNumber := strconv.ParseInt(file.Name(), 10, 64); notNumber == nil && hourMs < beforeMs {
			err = errors.Join(err, disk.Remove(s.rollPath(hourMs)))
		}
	}
	return err
}

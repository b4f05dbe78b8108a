package shelf

import (
	"io"

	"coastpic/internal/cluster/disk"
)

// HasMoved reports whether the MovedFile is there.
func (s *Shelf) HasMoved() bool {
	_, err := disk.Stat(s.Path(0, MovedFile))
	return err == nil
}

// NoteMoved makes or removes that file.
func (s *Shelf) NoteMoved(moved bool) error {
	switch {
	case moved == s.HasMoved():
		return nil
	case moved:
		return s.replace(MovedFile, func(io.Writer) error { return nil })
	}
	return disk.Remove(s.Path(0, MovedFile))
}

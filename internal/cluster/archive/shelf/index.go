package shelf

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/disk"
)

// An hour's index file is named by the hour and by its hash.
const indexDir = "hours"

// IndexPath is where an hour's index belongs.
func (s *Shelf) IndexPath(hourMs int64, hash catalogue.Hash) string {
	return filepath.Join(s.dir, indexDir, fmt.Sprint(catalogue.HourOf(hourMs), "-", hash))
}

// PutIndex keeps an hour's index.
func (s *Shelf) PutIndex(h catalogue.Hour, file []byte) error {
	if err := disk.MkdirAll(filepath.Join(s.dir, indexDir), 0o750); err != nil {
		return err
	}
	return s.replaceAt(s.IndexPath(h.FirstMs, h.File), func(to io.Writer) error {
		_, err := to.Write(file)
		return err
	})
}

// Index returns it, verified.
func (s *Shelf) Index(h catalogue.Hour) (catalogue.Index, error) {
	file, err := disk.ReadFile(s.IndexPath(h.FirstMs, h.File))
	if err != nil {
		return catalogue.Index{}, err
	}
	return h.Decode(file)
}

// KeepIndexes deletes all but those of some hours.
func (s *Shelf) KeepIndexes(hours []catalogue.Hour) (err error) {
	kept := map[string]bool{}
	for _, h := range hours {
		kept[s.IndexPath(h.FirstMs, h.File)] = true
	}
	files, _ := disk.ReadDir(filepath.Join(s.dir, indexDir)) // there may be none yet
	for _, file := range files {
		if path := filepath.Join(s.dir, indexDir, file.Name()); !kept[path] {
			err = errors.Join(err, disk.Remove(path))
		}
	}
	return err
}

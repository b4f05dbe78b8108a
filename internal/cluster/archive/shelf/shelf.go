// Package shelf keeps the closed stretches of one sector's log on a disk. A stretch is two
// immutable files, HOUR/START.parquet with its records and HOUR/START.seal with its checksums,
// digests and checkpoints. The seal is written last: a stretch without one does not exist.
//
// There is no index to load, rebuild or lose. The names of the files are the index.
package shelf

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// File is one of the files of a stretch.
type File string

// The files, by the ends of their names.
const (
	TableFile  File = ".parquet"
	SealFile   File = ".seal"
	LedgerFile File = ".ledger"
)

const hourLayout = "2006-01-02T15"

// Shelf is the directory of one sector's stretches.
type Shelf struct {
	dir     string
	placing sync.Mutex // so that a stretch's two files come from one writer
}

// At returns the shelf in a directory, which need not exist yet.
func At(dir string) *Shelf { return &Shelf{dir: dir} }

// Path is where one file of a stretch belongs.
func (s *Shelf) Path(startMs int64, file File) string {
	dir := hourOf(startMs)
	if file == LedgerFile {
		dir = ledgerDir
	}
	return filepath.Join(s.dir, dir, strconv.FormatInt(startMs, 10)+string(file))
}

// EndOfHour is the last millisecond of the hour that a time is in.
func EndOfHour(ms int64) int64 {
	return time.UnixMilli(ms).Truncate(time.Hour).Add(time.Hour).UnixMilli() - 1
}

func hourOf(ms int64) string { return time.UnixMilli(ms).UTC().Format(hourLayout) }

// From lists the stretches that start at ms or later, oldest first.
func (s *Shelf) From(ms int64) iter.Seq[int64] { return s.walk(ms, +1) }

// BackFrom lists the stretches that start at ms or earlier, newest first.
func (s *Shelf) BackFrom(ms int64) iter.Seq[int64] { return s.walk(ms, -1) }

// walk skips what it cannot list: to its callers that is missing, like any other loss.
func (s *Shelf) walk(ms int64, direction int) iter.Seq[int64] {
	names := func(dir string) []fs.DirEntry {
		entries, _ := os.ReadDir(dir)
		if direction < 0 {
			slices.Reverse(entries)
		}
		return entries
	}
	return func(yield func(int64) bool) {
		for _, hour := range names(s.dir) {
			begins, err := time.Parse(hourLayout, hour.Name())
			if err != nil || direction > 0 && begins.Add(time.Hour).UnixMilli() <= ms || direction < 0 && begins.UnixMilli() > ms {
				continue
			}
			for _, file := range names(filepath.Join(s.dir, hour.Name())) {
				startMs, err := strconv.ParseInt(strings.TrimSuffix(file.Name(), string(SealFile)), 10, 64)
				if err == nil && cmp.Compare(startMs, ms) != -direction && !yield(startMs) {
					return
				}
			}
		}
	}
}

// Seal reads the description of a stretch.
func (s *Shelf) Seal(startMs int64) (*Seal, error) {
	path := s.Path(startMs, SealFile)
	seal, err := readSeal(path)
	if err == nil && seal.StartMs != startMs {
		return nil, damaged(path, fmt.Errorf("it is the seal of stretch %d", seal.StartMs))
	}
	return seal, err
}

// Has reports whether a stretch's files are there at their full sizes, without reading them through.
func (s *Shelf) Has(startMs int64) bool {
	seal, err := s.Seal(startMs)
	return err == nil && checkSize(s.Path(startMs, SealFile), seal.SealBytes()) == nil &&
		checkSize(s.Path(startMs, TableFile), seal.Table.Bytes) == nil
}

// Check verifies every byte of a stretch.
func (s *Shelf) Check(seal *Seal) error {
	return seal.check(s.Path(seal.StartMs, SealFile), s.Path(seal.StartMs, TableFile))
}

// Table returns the verified content of a stretch's Parquet file.
func (s *Shelf) Table(seal *Seal) ([]byte, error) {
	return readPart(s.Path(seal.StartMs, TableFile), 0, seal.Table)
}

// Checkpoint returns one of the seal's checkpoints, verified.
func (s *Shelf) Checkpoint(seal *Seal, part Part) (Checkpoint, error) {
	packed, err := readPart(s.Path(seal.StartMs, SealFile), seal.headerBytes, part)
	return Checkpoint{part.TimeMs, packed}, err
}

// Digests returns the record of the pictures that a stretch cut.
func (s *Shelf) Digests(seal *Seal) (digests []Digest, err error) {
	list, err := readPart(s.Path(seal.StartMs, SealFile), seal.headerBytes, seal.Digests)
	if err != nil {
		return nil, err
	}
	if list, err = unpacker.DecodeAll(list, nil); err != nil {
		return nil, err
	}
	return digests, json.Unmarshal(list, &digests)
}

func readPart(path string, base int64, part Part) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, part.Bytes))
	if err := copyPart(content, path, base, part); err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}

// Remove deletes a stretch. The seal goes last, so that a crash leaves no file unlisted.
func (s *Shelf) Remove(startMs int64) error {
	s.placing.Lock()
	defer s.placing.Unlock()
	for _, file := range []File{TableFile, SealFile} {
		if err := os.Remove(s.Path(startMs, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_ = os.Remove(filepath.Join(s.dir, hourOf(startMs))) // fails until the hour is empty
	return nil
}

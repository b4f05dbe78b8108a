// Package shelf keeps the closed stretches of one sector's log on a disk. A stretch is some immutable files:
// HOUR/START.parquet with its records, HOUR/tracks/START.parquet with what was shown, its checkpoints in HOUR/checkpoints, and
// HOUR/START.seal with their checksums and its digests. The seal is written last: a stretch without one does not exist.
//
// A shelf has one stretch of each name, so that DuckDB counts nothing twice. Package catalogue says which that should be.
package shelf

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/disk"
)

// File is one of the files of a stretch.
type File string

// The files.
const (
	TableFile    File = ".parquet"
	TracksFile   File = "tracks"
	SealFile     File = ".seal"
	LedgerFile   File = ".ledger"
	BookmarkFile File = "bookmark"
	// RemainsFile has what earlier rules made of the open stretch.
	RemainsFile File = "remains"
	// BeginningFile says from when the shelf should have every stretch.
	BeginningFile File = "beginning"
	// CatalogueFile is a copy of the list that is in the log.
	CatalogueFile File = "catalogue"
	// MovedFile says that other nodes hold the sector, so that no more stretches will come.
	MovedFile File = "moved"
	// IndexFile is an hour's: see IndexPath.
	IndexFile File = ".index"
)

const hourLayout = "2006-01-02T15"

// Shelf is the directory of one sector's stretches.
type Shelf struct {
	dir       string
	placing   sync.Mutex // so that a stretch's files come from one writer
	beginning sync.Mutex // so that it never moves back

	parent    *Shelf // nil unless its sector came of a division
	ownFromMs int64
	store     func() (context.Context, bucket.Bucket) // see ReadFrom
}

// At returns the shelf in a directory, which need not exist yet.
func At(dir string) *Shelf { return &Shelf{dir: dir} }

// Path is where one file of a stretch belongs.
func (s *Shelf) Path(startMs int64, file File) string {
	name, dir := strconv.FormatInt(startMs, 10), s.keeper(startMs).dir
	switch file {
	case BookmarkFile, RemainsFile, BeginningFile, CatalogueFile, MovedFile:
		return filepath.Join(s.dir, string(file))
	case LedgerFile:
		return filepath.Join(dir, ledgerDir, name+string(file))
	case TracksFile:
		return filepath.Join(dir, hourOf(startMs), string(file), name+string(TableFile))
	}
	if sum, isCheckpoint := strings.CutPrefix(string(file), checkpointPrefix); isCheckpoint {
		return filepath.Join(dir, hourOf(startMs), checkpointDir, name+"-"+sum)
	}
	return filepath.Join(dir, hourOf(startMs), name+string(file))
}

// EndOfHour is the last millisecond of the hour that a time is in.
func EndOfHour(ms int64) int64 {
	return time.UnixMilli(ms).Truncate(time.Hour).Add(time.Hour).UnixMilli() - 1
}

func hourOf(ms int64) string { return time.UnixMilli(ms).UTC().Format(hourLayout) }

// Seal reads the description of a stretch.
func (s *Shelf) Seal(startMs int64) (*Seal, error) {
	return readSeal(s.Path(startMs, SealFile), startMs)
}

// Has reports whether a stretch's files are there at their full sizes, without reading them through.
func (s *Shelf) Has(startMs int64) bool {
	seal, err := s.Seal(startMs)
	return err == nil && s.HasFiles(seal)
}

// HasFiles is Has for a seal that has been read.
func (s *Shelf) HasFiles(seal *Seal) bool { return s.CheckSizes(seal) == nil }

// CheckSizes says why HasFiles does not hold.
func (s *Shelf) CheckSizes(seal *Seal) error { return seal.checkSizes(s.pathsOf(seal.StartMs)) }

// Lacks reports whether there is no trace of a stretch.
func (s *Shelf) Lacks(startMs int64) bool {
	return !slices.ContainsFunc([]File{TableFile, SealFile}, func(file File) bool {
		_, err := disk.Stat(s.Path(startMs, file))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// Check verifies every byte of a stretch that is on the disk.
func (s *Shelf) Check(seal *Seal) error { return seal.check(s.pathsOf(seal.StartMs)) }

func (s *Shelf) pathsOf(startMs int64) func(File) string {
	return func(file File) string { return s.Path(startMs, file) }
}

// OpenTable opens a stretch's file of reports, once it has read it through and found it whole.
func (s *Shelf) OpenTable(seal *Seal) (Opened, error) {
	if seal.StoredIn != "" {
		return s.open(seal, TableFile)
	}
	path := s.Path(seal.StartMs, TableFile)
	opened, err := disk.Open(path) // first, so that a repair cannot put another file in the place of the one that is checked
	if err != nil {
		return nil, damaged(path, err)
	}
	if err := copyFrom(io.Discard, opened, 0, seal.Table); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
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
	s = s.keeper(startMs)
	s.placing.Lock()
	defer s.placing.Unlock()
	if err := removeAll(s.pathsOnDisk(startMs)); err != nil {
		return err
	}
	if err := removeIfThere(s.Path(startMs, SealFile)); err != nil {
		return err
	}
	for _, file := range []File{TracksFile, checkpointPrefix, SealFile} {
		_ = disk.Remove(filepath.Dir(s.Path(startMs, file))) // it fails until the hour is empty
	}
	return nil
}

func removeIfThere(path string) error {
	if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

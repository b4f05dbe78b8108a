package shelf

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/disk"
)

// Of a stretch that is StoredIn a store, the disk has only the seal. Each other file is an object, named by its checksum.
// What is read from there is checked against the seal, and does not come back to the disk.

// ErrNoStore is for a shelf that has been given none.
var ErrNoStore = fmt.Errorf(`%w: none is named, and that history is in one: set "archive", or give verify --config`, bucket.ErrFailed)

// DamagedObject is one that the store has answered for, with other bytes than its seal says or with none.
type DamagedObject string

func (d DamagedObject) Error() string {
	return fmt.Sprintf("%s in the store is %v", string(d), ErrDamaged)
}

func (DamagedObject) Unwrap() error { return ErrDamaged }

// ReadFrom has a new shelf read objects from the store that a function gives, which may be nil, for as long as its context lasts.
func (s *Shelf) ReadFrom(store func() (context.Context, bucket.Bucket)) *Shelf {
	s.store = store
	return s
}

func (s *Shelf) bucket() (context.Context, bucket.Bucket, error) {
	if s.store == nil {
		return nil, nil, ErrNoStore
	}
	ctx, b := s.store()
	if b == nil {
		return nil, nil, ErrNoStore
	}
	return ctx, b, nil
}

// ObjectName is a file's name in a folder of a store. The patterns by which DuckDB finds the files on a disk fit it too.
func ObjectName(folder, sector string, startMs int64, file File, hash string) string {
	name := filepath.ToSlash(At(sector).Path(startMs, file))
	if !file.IsCheckpoint() { // whose name has its checksum
		name = strings.TrimSuffix(name, path.Ext(name)) + "-" + hash + path.Ext(name)
	}
	return path.Join(folder, name)
}

// ObjectFolders are those of an hour's folder that have objects, and last itself.
func ObjectFolders(hour string) []string {
	return []string{path.Join(hour, checkpointDir), path.Join(hour, string(TracksFile)), hour}
}

// ParseHour returns the start of the hour that a folder is named by.
func ParseHour(name string) (startMs int64, isHour bool) {
	begins, err := time.Parse(hourLayout, name)
	return begins.UnixMilli(), err == nil
}

// Object names one of the files of a stretch that is StoredIn a store.
func (s *Seal) Object(file File) string {
	return ObjectName(s.StoredIn, s.Sector, s.StartMs, file, s.Contents()[file].SHA256)
}

// Objects returns the names of those that the stretch relies on.
func (s *Seal) Objects() map[string]File {
	objects := map[string]File{}
	for file := range s.Contents() {
		if s.StoredIn != "" {
			objects[s.Object(file)] = file
		}
	}
	return objects
}

// Outlasts reports whether the stretch has reports or tracks that have expired in another copy of it.
func (s *Seal) Outlasts(other *Seal) bool {
	return !s.ReportsExpired && other.ReportsExpired || s.Tracks != nil && other.Tracks == nil
}

// Copy writes one of a seal's Contents from wherever it is, and fails at the end if it was not what the seal says.
func (s *Shelf) Copy(to io.Writer, seal *Seal, file File) error {
	part := seal.Contents()[file]
	if seal.StoredIn == "" {
		return copyPart(to, s.Path(seal.StartMs, file), 0, part)
	}
	ctx, store, err := s.bucket()
	if err != nil {
		return err
	}
	sum, want := part.verifier()
	err = store.Get(ctx, seal.Object(file), 0, part.Bytes, io.MultiWriter(sum, to))
	if errors.Is(err, fs.ErrNotExist) || err == nil && hex.EncodeToString(sum.Sum(nil)) != want {
		return DamagedObject(seal.Object(file))
	}
	return err
}

// Content is Copy into memory.
func (s *Shelf) Content(seal *Seal, file File) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, seal.Contents()[file].Bytes))
	err := s.Copy(content, seal, file)
	return content.Bytes(), err
}

// Opened is one of a stretch's files.
type Opened interface {
	io.ReaderAt
	io.Closer
}

type unclosed struct{ io.ReaderAt }

func (unclosed) Close() error { return nil }

// open fetches all of an object at once, and verifies it.
func (s *Shelf) open(seal *Seal, file File) (Opened, error) {
	if seal.StoredIn != "" {
		content, err := s.Content(seal, file)
		return unclosed{bytes.NewReader(content)}, err
	}
	opened, err := disk.Open(s.Path(seal.StartMs, file))
	if err != nil {
		return nil, damaged(s.Path(seal.StartMs, file), err)
	}
	return opened, nil
}

// readStoredTracks fetches only the parts that are read.
func (s *Shelf) readStoredTracks(seal *Seal, read func(file io.ReaderAt, bytes int64) error) error {
	ctx, store, err := s.bucket()
	if err != nil {
		return err
	}
	name := seal.Object(TracksFile)
	object := &watchedReader{ReaderAt: bucket.NewReader(ctx, store, name, seal.Tracks.Bytes)}
	checked := &watchedReader{ReaderAt: checkedTracks{object, name, seal}}
	err = read(checked, seal.Tracks.Bytes)
	switch failure := object.failure(); {
	case failure != nil && !errors.Is(failure, fs.ErrNotExist) && !errors.Is(failure, bucket.ErrShort):
		return failure
	case checked.failure() != nil:
		return DamagedObject(name)
	}
	return err
}

// watchedReader keeps its first failure, since the Parquet library does not always pass that on.
type watchedReader struct {
	io.ReaderAt
	err atomic.Pointer[error]
}

func (w *watchedReader) failure() error {
	if err := w.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (w *watchedReader) ReadAt(into []byte, offset int64) (int, error) {
	if err := w.failure(); err != nil {
		return 0, err
	}
	n, err := w.ReaderAt.ReadAt(into, offset)
	if err != nil && err != io.EOF { // not errors.Is, since the failure of a connection may wrap it
		w.err.CompareAndSwap(nil, &err)
	}
	return n, err
}

// CheckObjects verifies every byte that a stretch has in a store.
func (s *Shelf) CheckObjects(seal *Seal) error {
	for _, file := range seal.Objects() {
		if err := s.Copy(io.Discard, seal, file); err != nil {
			return err
		}
	}
	return nil
}

// CheckObjectSizes asks only for the last byte of each. The store checks the rest itself, and charges for each read.
func (s *Shelf) CheckObjectSizes(seal *Seal) error {
	ctx, store, err := s.bucket()
	for name, file := range seal.Objects() {
		size := seal.Contents()[file].Bytes
		var last bytes.Buffer
		if err == nil && size > 0 {
			err = store.Get(ctx, name, size-1, 1, &last)
		}
		if errors.Is(err, fs.ErrNotExist) || err == nil && size > 0 && last.Len() != 1 {
			return DamagedObject(name)
		}
	}
	return err
}

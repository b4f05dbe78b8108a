package shelf

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
)

const (
	draftsDir = "drafts"
	// The log's own syncs queue behind ours, so a file goes to the disk a little at a time.
	syncEveryBytes = 2 << 20
)

// Draft is a file that is still being written, and is no part of the shelf yet.
type Draft struct {
	file  *os.File
	hash  hash.Hash
	bytes int64
}

// NewDraft starts a file. Always Discard it in the end.
func (s *Shelf) NewDraft() (*Draft, error) {
	dir := filepath.Join(s.dir, draftsDir)
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "")
	return &Draft{file: file, hash: sha256.New()}, err
}

// DiscardDrafts deletes what a crash left half written.
func (s *Shelf) DiscardDrafts() error { return os.RemoveAll(filepath.Join(s.dir, draftsDir)) }

func (d *Draft) Write(b []byte) (int, error) {
	n, err := d.file.Write(b)
	d.hash.Write(b[:n])
	before := d.bytes
	if d.bytes += int64(n); err == nil && d.bytes/syncEveryBytes > before/syncEveryBytes {
		err = d.file.Sync()
	}
	return n, err
}

func (d *Draft) part() Part { return Part{Bytes: d.bytes, SHA256: hex.EncodeToString(d.hash.Sum(nil))} }

// Discard closes the draft, and deletes it unless it was put on the shelf.
func (d *Draft) Discard() {
	_ = d.file.Close()
	_ = os.Remove(d.file.Name())
}

// Put seals a finished Parquet file. When it returns, the stretch survives a loss of power.
func (s *Shelf) Put(seal *Seal, table *Draft, digests []Digest, checkpoints []Checkpoint) error {
	seal.Table = table.part()
	content, err := seal.encode(digests, checkpoints)
	if err != nil {
		return err
	}
	draft, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(content); err != nil {
		return err
	}
	return s.place(seal.StartMs, table, draft)
}

// Import takes a stretch from elsewhere, and replaces its own only once the copy has proved whole.
func (s *Shelf) Import(sector string, startMs int64, fetch func(File, io.Writer) error) error {
	drafts := map[File]*Draft{}
	for _, file := range []File{SealFile, TableFile} {
		draft, err := s.NewDraft()
		if err != nil {
			return err
		}
		defer draft.Discard()
		if err := fetch(file, draft); err != nil {
			return err
		}
		drafts[file] = draft
	}
	seal, err := readSeal(drafts[SealFile].file.Name())
	if err != nil {
		return err
	}
	if seal.Sector != sector || seal.StartMs != startMs {
		return fmt.Errorf("wanted stretch %d of %s, and got stretch %d of %s", startMs, sector, seal.StartMs, seal.Sector)
	}
	if err := seal.check(drafts[SealFile].file.Name(), drafts[TableFile].file.Name()); err != nil {
		return err
	}
	return s.place(startMs, drafts[TableFile], drafts[SealFile])
}

func (s *Shelf) place(startMs int64, table, seal *Draft) error {
	s.placing.Lock()
	defer s.placing.Unlock()
	hour := filepath.Join(s.dir, hourOf(startMs))
	if err := os.MkdirAll(hour, 0o750); err != nil {
		return err
	}
	if err := table.rename(s.Path(startMs, TableFile)); err != nil {
		return err
	}
	if err := seal.rename(s.Path(startMs, SealFile)); err != nil {
		return err
	}
	// The hour's, the sector's and the history's directories may all be new.
	for _, dir := range []string{s.dir, filepath.Dir(s.dir), filepath.Dir(filepath.Dir(s.dir))} {
		if err := syncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

func (d *Draft) rename(path string) error {
	if err := d.file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(d.file.Name(), path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

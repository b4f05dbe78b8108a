package shelf

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

const (
	draftsDir = "drafts"
	// The log's own syncs queue behind ours, so a file goes to the disk a little at a time.
	syncEveryBytes = 2 << 20
)

// Draft is a file that is still being written, and is no part of the shelf yet.
type Draft struct {
	file   disk.File
	hash   hash.Hash
	blocks blockSums
	bytes  int64
}

// NewDraft starts a file. Always Discard it in the end.
func (s *Shelf) NewDraft() (*Draft, error) {
	dir := filepath.Join(s.dir, draftsDir)
	if err := disk.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := disk.CreateTemp(dir, "")
	return &Draft{file: file, hash: sha256.New()}, err
}

// NewDrafts starts some files, or none.
func (s *Shelf) NewDrafts(count int) (drafts []*Draft, err error) {
	for range count {
		draft, err := s.NewDraft()
		if err != nil {
			discard(drafts)
			return nil, err
		}
		drafts = append(drafts, draft)
	}
	return drafts, nil
}

func discard(drafts []*Draft) {
	for _, draft := range drafts {
		draft.Discard()
	}
}

// DiscardDrafts deletes what a crash left half written.
func (s *Shelf) DiscardDrafts() error { return disk.RemoveAll(filepath.Join(s.dir, draftsDir)) }

func (d *Draft) Write(b []byte) (written int, err error) {
	for part := range slices.Chunk(b, syncEveryBytes) {
		n, err := d.write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (d *Draft) write(b []byte) (int, error) {
	n, err := d.file.Write(b)
	d.hash.Write(b[:n])
	d.blocks = d.blocks.add(d.bytes, b[:n])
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
	_ = disk.Remove(d.file.Name())
}

// Put seals finished Parquet files. When it returns, the stretch survives a loss of power.
func (s *Shelf) Put(seal *Seal, table, tracks *Draft, digests []Digest, checkpoints []Checkpoint) error {
	seal.Table, seal.Tracks, seal.TrackBlocks = table.part(), new(tracks.part()), tracks.blocks
	content, err := seal.encode(digests, checkpoints)
	if err != nil {
		return err
	}
	draft, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	for _, piece := range content {
		if _, err := draft.Write(piece.Peek()); err != nil {
			return err
		}
	}
	return s.place(seal, map[File]*Draft{TableFile: table, TracksFile: tracks, SealFile: draft})
}

func (s *Shelf) replace(file File, write func(io.Writer) error) error {
	return s.replaceAt(s.Path(0, file), write)
}

func (s *Shelf) replaceAt(path string, write func(io.Writer) error) error {
	draft, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := write(draft); err != nil {
		return err
	}
	return draft.rename(path)
}

// place never overwrites other records, or other pictures of them.
func (s *Shelf) place(seal *Seal, drafts map[File]*Draft) error {
	startMs := seal.StartMs
	s = s.keeper(startMs)
	s.placing.Lock()
	defer s.placing.Unlock()
	if present, err := s.Seal(startMs); err == nil && !present.Entry().Admits(seal.Entry()) {
		if _, err := s.setAside(startMs); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(filepath.Dir(s.Path(startMs, TracksFile)), 0o750); err != nil {
		return err
	}
	for _, file := range []File{TracksFile, TableFile, SealFile} {
		if drafts[file] == nil {
			continue
		}
		if err := drafts[file].rename(s.Path(startMs, file)); err != nil {
			return err
		}
	}
	// The hour's, the sector's and the history's directories may all be new.
	for _, dir := range []string{s.dir, filepath.Dir(s.dir), filepath.Dir(filepath.Dir(s.dir))} {
		if err := disk.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

func (d *Draft) rename(path string) error { return wholefile.Place(d.file, path) }

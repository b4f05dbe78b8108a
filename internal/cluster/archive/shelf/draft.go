package shelf

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"hash"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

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
	file  disk.File
	bytes int64
	quick *xxhash.Digest
	// Only a file that a new seal will describe has these.
	sha    hash.Hash
	blocks blockSums
}

// NewDraft starts a file. Always Discard it in the end.
func (s *Shelf) NewDraft() (*Draft, error) {
	draft, err := s.newCopy()
	if err == nil {
		draft.sha = sha256.New()
	}
	return draft, err
}

// newCopy is NewDraft for a file that needs only the quick checksum.
func (s *Shelf) newCopy() (*Draft, error) {
	dir := filepath.Join(s.dir, draftsDir)
	if err := disk.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	file, err := disk.CreateTemp(dir, "")
	return &Draft{file: file, quick: xxhash.New()}, err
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
	_, _ = d.quick.Write(b[:n]) // it cannot fail
	if d.sha != nil {
		d.sha.Write(b[:n])
		d.blocks = d.blocks.add(d.bytes, b[:n])
	}
	before := d.bytes
	if d.bytes += int64(n); err == nil && d.bytes/syncEveryBytes > before/syncEveryBytes {
		err = d.file.Sync()
	}
	return n, err
}

func (d *Draft) part() Part {
	part := Part{Bytes: d.bytes, XXH64: hex.EncodeToString(d.quick.Sum(nil))}
	if d.sha != nil {
		part.SHA256 = hex.EncodeToString(d.sha.Sum(nil))
	}
	return part
}

// verify holds a copy against its part, and reads it again only if that has no quick checksum.
func (d *Draft) verify(part Part) error {
	switch own := d.part(); {
	case own.Bytes == part.Bytes && part.XXH64 == "":
		return copyPart(io.Discard, d.file.Name(), 0, part)
	case own.Bytes != part.Bytes, own.XXH64 != part.XXH64:
		return damaged(d.file.Name(), errors.New("the copy fails its checksum"))
	}
	return nil
}

// Discard closes the draft, and deletes it unless it was put on the shelf.
func (d *Draft) Discard() {
	_ = d.file.Close()
	_ = disk.Remove(d.file.Name())
}

// Put seals finished Parquet files and checkpoints. When it returns, the stretch survives a loss of power.
// Tables that CopyTables has taken keep the description that it gave the seal.
func (s *Shelf) Put(seal *Seal, table, tracks *Draft, digests []Digest, checkpoints ...*Checkpoint) error {
	if table.sha != nil {
		seal.Table = table.part()
	}
	if tracks.sha != nil {
		seal.Tracks, seal.TrackBlocks = new(tracks.part()), tracks.blocks
	}
	list, _ := json.Marshal(digests) // it has only strings and numbers
	packed := packer.EncodeAll(list, seal.alertsFrame)
	seal.Checkpoints, seal.alertsFrame = nil, nil
	return s.seal(seal, packed, checkpoints, func(drafts map[File]*Draft) error {
		drafts[TableFile], drafts[TracksFile] = table, tracks
		return s.place(seal, drafts)
	})
}

// seal adds some checkpoints to a seal and writes its file, and then has all those drafts placed.
func (s *Shelf) seal(seal *Seal, packedDigests []byte, checkpoints []*Checkpoint, place func(map[File]*Draft) error) error {
	drafts := map[File]*Draft{}
	for _, c := range checkpoints {
		seal.Checkpoints, drafts[CheckpointFile(c.part)] = append(seal.Checkpoints, c.part), c.draft
	}
	slices.SortStableFunc(seal.Checkpoints, inOrderOfTime)
	content, err := seal.encode(packedDigests)
	if err != nil {
		return err
	}
	drafts[SealFile], err = s.newCopy()
	if err != nil {
		return err
	}
	defer drafts[SealFile].Discard()
	if _, err := drafts[SealFile].Write(content); err != nil {
		return err
	}
	return place(drafts)
}

func (s *Shelf) replace(file File, write func(io.Writer) error) error {
	return s.replaceAt(s.Path(0, file), write)
}

func (s *Shelf) replaceAt(path string, write func(io.Writer) error) error {
	draft, err := s.newCopy()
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
	if err := s.rename(seal, drafts); err != nil {
		return err
	}
	// The hour's, the sector's and the history's directories may all be new.
	for _, dir := range []string{s.dir, filepath.Dir(s.dir), filepath.Dir(filepath.Dir(s.dir))} {
		if err := disk.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

// rename puts a stretch's drafts in their places, the seal last, and then deletes what that no longer names.
func (s *Shelf) rename(seal *Seal, drafts map[File]*Draft) error {
	for _, file := range slices.Backward(slices.Sorted(maps.Keys(seal.Files()))) { // the table's rename syncs the names of the folders
		if drafts[file] == nil {
			continue
		}
		path := s.Path(seal.StartMs, file)
		if err := cmp.Or(disk.MkdirAll(filepath.Dir(path), 0o750), drafts[file].rename(path)); err != nil {
			return err
		}
	}
	path := s.Path(seal.StartMs, SealFile)
	if err := cmp.Or(disk.MkdirAll(filepath.Dir(path), 0o750), drafts[SealFile].rename(path)); err != nil {
		return err
	}
	return removeAll(s.surplus(seal))
}

func (d *Draft) rename(path string) error { return wholefile.Place(d.file, path) }

package shelf

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"coastpic/internal/cluster/disk"
)

// A checkpoint is a file of its own, so that it can be written before its seal, and deleted long before its stretch. Each replica
// may have other bytes, so the file is named by its checksum. It is a stream of S2, in which every block has a CRC.
// Earlier releases kept theirs in the seal's file, in zstd.

const (
	checkpointDir, checkpointPrefix = "checkpoints", "checkpoint-"
	checkpointBlockBytes            = 256 << 10
)

// CheckpointFile names the file of a checkpoint that has its own.
func CheckpointFile(part Part) File { return File(checkpointPrefix + part.XXH64) }

// IsCheckpoint reports whether a name is well formed as that of a checkpoint's file.
func (f File) IsCheckpoint() bool {
	sum, named := strings.CutPrefix(string(f), checkpointPrefix)
	_, err := hex.DecodeString(sum)
	return named && err == nil
}

// Checkpoint is a sector's state after a final second, written for a Put. Always Discard it in the end.
type Checkpoint struct {
	draft *Draft
	part  Part
}

// NewCheckpoint compresses a state as it is written.
func (s *Shelf) NewCheckpoint(timeMs int64, write func(state io.Writer) error) (*Checkpoint, error) {
	draft, err := s.newCopy()
	if err != nil {
		return nil, err
	}
	packer := s2.NewWriter(draft, s2.WriterConcurrency(1), s2.WriterBlockSize(checkpointBlockBytes))
	state := &countingWriter{Writer: packer}
	err = cmp.Or(write(state), packer.Close())
	if err != nil {
		draft.Discard()
		return nil, err
	}
	part := draft.part()
	part.TimeMs, part.StateBytes, part.OwnFile = timeMs, state.bytes, true
	return &Checkpoint{draft, part}, nil
}

// CheckpointOf is NewCheckpoint for a state that is in memory.
func (s *Shelf) CheckpointOf(timeMs int64, state []byte) (*Checkpoint, error) {
	return s.NewCheckpoint(timeMs, func(to io.Writer) error {
		_, err := to.Write(state)
		return err
	})
}

// Part describes the checkpoint for a seal.
func (c *Checkpoint) Part() Part { return c.part }

// File is its name among a seal's Contents.
func (c *Checkpoint) File() File { return CheckpointFile(c.part) }

// Content is that file's.
func (c *Checkpoint) Content() ([]byte, error) { return readPart(c.draft.file.Name(), 0, c.part) }

// Discard deletes the checkpoint, unless it was put on the shelf. It may be nil.
func (c *Checkpoint) Discard() {
	if c != nil {
		c.draft.Discard()
	}
}

type countingWriter struct {
	io.Writer
	bytes int64
}

func (w *countingWriter) Write(b []byte) (int, error) {
	w.bytes += int64(len(b))
	return w.Writer.Write(b)
}

// State returns the bytes that one of a seal's checkpoints was made from, verified.
func (s *Shelf) State(seal *Seal, part Part) ([]byte, error) {
	var state bytes.Buffer
	state.Grow(int(part.StateBytes) + bytes.MinRead)
	err := s.ReadState(seal, part, func(from io.Reader) error {
		_, err := state.ReadFrom(from)
		return err
	})
	return state.Bytes(), err
}

// ReadState unpacks only as much of a checkpoint as is read. All that it gives has been verified.
func (s *Shelf) ReadState(seal *Seal, part Part, read func(state io.Reader) error) error {
	if !part.OwnFile {
		return s.readStateInSeal(seal, part, read)
	}
	path := s.Path(seal.StartMs, CheckpointFile(part))
	file, err := s.open(seal, CheckpointFile(part))
	if err != nil {
		return err
	}
	defer file.Close()
	packed := io.NewSectionReader(file, 0, part.Bytes)
	return read(&stateReader{s2.NewReader(packed, s2.ReaderMaxBlockSize(checkpointBlockBytes)), path, part.StateBytes})
}

// stateReader takes any failure for damage, and so an early end: that may be between two blocks.
type stateReader struct {
	from      io.Reader
	path      string
	bytesLeft int64
}

func (r *stateReader) Read(into []byte) (int, error) {
	n, err := r.from.Read(into)
	r.bytesLeft -= int64(n)
	if err == nil || errors.Is(err, io.EOF) && r.bytesLeft == 0 {
		return n, err
	}
	return n, damaged(r.path, errors.New(err.Error())) // an io.EOF must not pass for the end
}

func (s *Shelf) readStateInSeal(seal *Seal, part Part, read func(state io.Reader) error) error {
	packed, err := readPart(s.Path(seal.StartMs, SealFile), seal.headerBytes, part)
	if err != nil {
		return err
	}
	state, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer state.Close()
	return read(state)
}

// pathsOnDisk lists the files that a stretch has beside its seal, whether that names them or not.
func (s *Shelf) pathsOnDisk(startMs int64) (paths []string) {
	for _, file := range []File{TableFile, TracksFile} {
		if _, err := disk.Stat(s.Path(startMs, file)); !errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, s.Path(startMs, file))
		}
	}
	dir := filepath.Dir(s.Path(startMs, checkpointPrefix))
	entries, _ := disk.ReadDir(dir) // it may have none
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), strconv.FormatInt(startMs, 10)+"-") {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// surplus lists the files of a stretch that its seal does not name.
func (s *Shelf) surplus(seal *Seal) []string {
	paths := s.pathsOnDisk(seal.StartMs)
	for file := range seal.Files() {
		paths = slices.DeleteFunc(paths, func(path string) bool { return path == s.Path(seal.StartMs, file) })
	}
	return paths
}

func removeAll(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, removeIfThere(path))
	}
	return err
}

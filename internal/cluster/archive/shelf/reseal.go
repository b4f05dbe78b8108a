package shelf

import (
	"errors"
	"io/fs"
	"slices"

	"coastpic/internal/cluster/disk"
)

// As a stretch ages, it gets a seal that names less. Its records, digests and Parquet files never change.

// ErrChanged says that a seal has been replaced or deleted since it was read.
var ErrChanged = errors.New("its seal has just changed")

// SealFileFor returns the file of a seal that is to follow the present one, with the same digests. If it is StoredIn
// somewhere, its checkpoints are only named.
func (s *Shelf) SealFileFor(present *Seal, next Seal, checkpoints []Checkpoint) ([]byte, error) {
	digests, err := readPart(s.Path(present.StartMs, SealFile), present.headerBytes, present.Digests)
	if err != nil {
		return nil, err
	}
	return next.encode(digests, checkpoints)
}

// Reseal replaces a stretch's seal, and then deletes the files that the new one does not keep on this disk.
func (s *Shelf) Reseal(present *Seal, file []byte) error {
	s = s.keeper(present.StartMs)
	draft, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(file); err != nil {
		return err
	}
	next, err := readSeal(draft.file.Name(), present.StartMs)
	if err == nil {
		err = next.checkOwnFile(draft.file.Name())
	}
	if err != nil {
		return err
	}
	s.placing.Lock()
	defer s.placing.Unlock()
	if now, err := s.Seal(present.StartMs); err != nil || now.sum != present.sum {
		return ErrChanged
	}
	if err := draft.rename(s.Path(next.StartMs, SealFile)); err != nil {
		return err
	}
	for _, path := range s.surplus(next) {
		err = errors.Join(err, disk.Remove(path))
	}
	return err
}

// HasSurplus reports whether the disk has Parquet files that a seal does not keep there, as after a crash in Reseal.
func (s *Shelf) HasSurplus(seal *Seal) bool { return len(s.surplus(seal)) > 0 }

func (s *Shelf) surplus(seal *Seal) (paths []string) {
	for _, file := range []File{TableFile, TracksFile} {
		if _, kept := seal.Tables()[file]; !kept {
			paths = append(paths, s.Path(seal.StartMs, file))
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		_, err := disk.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	})
}

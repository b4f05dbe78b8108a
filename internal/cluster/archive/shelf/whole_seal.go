package shelf

import (
	"bytes"
	"errors"
	"io"

	"coastpic/internal/cluster/disk"
)

// WholeSeal is a seal with its file, as it goes to a store and comes from there.
type WholeSeal struct {
	*Seal
	File []byte
}

// ParseWholeSeal also verifies the digests.
func ParseWholeSeal(source string, startMs int64, file []byte) (WholeSeal, error) {
	seal, err := ParseSeal(source, startMs, file)
	if err != nil {
		return WholeSeal{}, err
	}
	w := WholeSeal{seal, file}
	if int64(len(file)) != seal.SealBytes() || checksum(w.digests()) != seal.Digests.SHA256 {
		return WholeSeal{}, damaged(source, errors.New("its digests fail their checksum"))
	}
	return w, nil
}

// WholeSeal reads one from the disk.
func (s *Shelf) WholeSeal(startMs int64) (WholeSeal, error) {
	path := s.Path(startMs, SealFile)
	file, err := disk.ReadFile(path)
	if err != nil {
		return WholeSeal{}, damaged(path, err)
	}
	return ParseWholeSeal(path, startMs, file)
}

func (w WholeSeal) digests() []byte { return w.File[w.headerBytes+w.Digests.Offset:][:w.Digests.Bytes] }

// Then returns another seal with the same digests. Its checkpoints must have their own files.
func (w WholeSeal) Then(next Seal) (WholeSeal, error) {
	file, err := next.encode(bytes.Clone(w.digests()))
	if err != nil {
		return WholeSeal{}, err
	}
	return ParseWholeSeal("the next seal", next.StartMs, file)
}

// Adopt takes the seal of a stretch that is StoredIn a store, and then deletes the disk's other files of it.
func (s *Shelf) Adopt(present *Seal, stored WholeSeal) error {
	s = s.keeper(present.StartMs)
	draft, err := s.newCopy()
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := io.Copy(draft, bytes.NewReader(stored.File)); err != nil {
		return err
	}
	return s.follow(present, stored.Seal, map[File]*Draft{SealFile: draft})
}

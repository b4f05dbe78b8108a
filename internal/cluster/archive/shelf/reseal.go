package shelf

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// As a stretch ages, it gets a seal that names less. Its records, digests and Parquet files never change.

// ErrChanged says that a seal has been replaced or deleted since it was read.
var ErrChanged = errors.New("its seal has just changed")

// Reseal replaces a stretch's seal, and then deletes the files that the next one does not name. That has some of the present
// one's checkpoints, of those with their own files, and any new ones.
func (s *Shelf) Reseal(present *Seal, next Seal, added ...*Checkpoint) error {
	s = s.keeper(present.StartMs)
	digests, err := readPart(s.Path(present.StartMs, SealFile), present.headerBytes, present.Digests)
	if err != nil {
		return err
	}
	next.Checkpoints = slices.Clone(next.Checkpoints)
	return s.seal(&next, digests, added, func(drafts map[File]*Draft) error { return s.follow(present, &next, drafts) })
}

func (s *Shelf) follow(present, next *Seal, drafts map[File]*Draft) error {
	s.placing.Lock()
	defer s.placing.Unlock()
	if now, err := s.Seal(present.StartMs); err != nil || now.sum != present.sum {
		return ErrChanged
	}
	return s.rename(next, drafts)
}

// Strip deletes the files that a stretch's next seal will not name, to make room for that.
func (s *Shelf) Strip(present, next *Seal) error {
	s = s.keeper(present.StartMs)
	s.placing.Lock()
	defer s.placing.Unlock()
	if now, err := s.Seal(present.StartMs); err != nil || now.sum != present.sum {
		return ErrChanged
	}
	return removeAll(s.surplus(next))
}

// RemoveSurplus deletes the files of a stretch that its seal does not name, which a crash in Reseal leaves.
func (s *Shelf) RemoveSurplus(startMs int64) error {
	s = s.keeper(startMs)
	s.placing.Lock()
	defer s.placing.Unlock()
	seal, err := s.Seal(startMs)
	if err != nil {
		return err
	}
	return removeAll(s.surplus(seal))
}

// Outlasts reports whether the shelf has reports or tracks of a stretch that another copy's seal no longer names.
func (s *Shelf) Outlasts(other *Seal) bool {
	return slices.ContainsFunc(s.surplus(other), func(path string) bool { return strings.HasSuffix(path, string(TableFile)) })
}

func inOrderOfTime(a, b Part) int { return cmp.Compare(a.TimeMs, b.TimeMs) }

package shelf

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"coastpic/internal/cluster/disk"
)

// A directory that cannot be listed is not an empty one. Whoever concludes something from a stretch's absence
// uses ListFrom or Starts, which fail. From and BackFrom are for those who only make use of what they find.

// Direction is the order of a listing.
type Direction int

// The directions.
const (
	Forward  Direction = +1
	Backward Direction = -1
)

// From lists the stretches that start at ms or later, oldest first.
func (s *Shelf) From(ms int64) iter.Seq[int64] { return listable(s.Starts(ms, Forward)) }

// BackFrom lists the stretches that start at ms or earlier, newest first.
func (s *Shelf) BackFrom(ms int64) iter.Seq[int64] { return listable(s.Starts(ms, Backward)) }

// ListFrom returns the starts of the stretches from a time on, oldest first.
func (s *Shelf) ListFrom(ms int64) (starts []int64, err error) {
	for startMs, err := range s.Starts(ms, Forward) {
		if err != nil {
			return nil, err
		}
		starts = append(starts, startMs)
	}
	return starts, nil
}

// Named returns the starts of the stretches that have a seal and some number of Parquet files, in the directory of one.
func (s *Shelf) Named(startMs int64, tables int) map[int64]bool {
	files, sealed, named := map[int64]int{}, map[int64]bool{}, map[int64]bool{}
	for _, file := range []File{SealFile, TracksFile} {
		entries, _ := disk.ReadDir(filepath.Dir(s.Path(startMs, file))) // then it has none
		for _, entry := range entries {
			name, ending, _ := strings.Cut(entry.Name(), ".")
			if ms, err := strconv.ParseInt(name, 10, 64); err == nil && (ending == string(SealFile[1:]) || ending == string(TableFile[1:])) {
				files[ms]++
				sealed[ms] = sealed[ms] || ending == string(SealFile[1:])
				named[ms] = sealed[ms] && files[ms] > tables
			}
		}
	}
	return named
}

func listable(listing iter.Seq2[int64, error]) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for startMs, err := range listing {
			if err == nil && !yield(startMs) {
				return
			}
		}
	}
}

// Starts lists the stretches at a time or beyond it, with those that the shelf has inherited.
func (s *Shelf) Starts(ms int64, direction Direction) iter.Seq2[int64, error] {
	parts := []iter.Seq2[int64, error]{s.listOwn(ms, direction)}
	if s.parent != nil && direction == Backward {
		parts = append(parts, s.parent.Starts(min(ms, s.ownFromMs-1), Backward))
	} else if s.keeper(ms) != s {
		parts = slices.Insert(parts, 0, before(s.ownFromMs, s.parent.Starts(ms, Forward)))
	}
	return func(yield func(int64, error) bool) {
		for _, part := range parts {
			for startMs, err := range part {
				if !yield(startMs, err) {
					return
				}
			}
		}
	}
}

func before(endMs int64, listing iter.Seq2[int64, error]) iter.Seq2[int64, error] {
	return func(yield func(int64, error) bool) {
		listing(func(startMs int64, err error) bool { return startMs < endMs && yield(startMs, err) })
	}
}

func (s *Shelf) listOwn(ms int64, direction Direction) iter.Seq2[int64, error] {
	return func(yield func(int64, error) bool) {
		hours, err := entriesOf(s.dir, direction)
		if err != nil && !yield(0, err) {
			return
		}
		for _, hour := range hours {
			hourMs, isHour := ParseHour(hour.Name())
			if !isHour || isPassed(time.UnixMilli(hourMs), ms, direction) {
				continue
			}
			files, err := entriesOf(filepath.Join(s.dir, hour.Name()), direction)
			if err != nil && !yield(0, err) {
				return
			}
			for _, file := range files {
				startMs, err := strconv.ParseInt(strings.TrimSuffix(file.Name(), string(SealFile)), 10, 64)
				if err == nil && cmp.Compare(startMs, ms) != -int(direction) && !yield(startMs, nil) {
					return
				}
			}
		}
	}
}

// isPassed reports whether a whole hour lies behind one who sets out from ms.
func isPassed(hour time.Time, ms int64, direction Direction) bool {
	if direction == Forward {
		return hour.Add(time.Hour).UnixMilli() <= ms
	}
	return hour.UnixMilli() > ms
}

func entriesOf(dir string, direction Direction) ([]fs.DirEntry, error) {
	entries, err := disk.ReadDir(dir)
	if direction == Backward {
		slices.Reverse(entries)
	}
	if errors.Is(err, fs.ErrNotExist) { // it is yet to be made, or has just expired
		return nil, nil
	}
	return entries, err
}

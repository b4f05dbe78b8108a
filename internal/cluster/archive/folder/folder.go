// Package folder reads and writes what a history's folder says of itself: its sectors, their divisions, and how far each reaches.
// It needs no running node, so backups and commands use it too.
package folder

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

const (
	// ExpiryMarginMs is kept beyond the retention, to recompute its oldest second and to restart. Thinning adds to that.
	ExpiryMarginMs = 180_000
	// MinFreeBytes is the room that is left to the log, without which nothing can be acknowledged.
	MinFreeBytes = 64 << 20
)

// NewestOn returns the newest stretch on a shelf whose seal can be read, or nil.
func NewestOn(s *shelf.Shelf) *shelf.Seal { return NearestSeal(s, s.BackFrom(math.MaxInt64)) }

// NearestSeal returns the first of some stretches' seals that can be read, or nil.
func NearestSeal(s *shelf.Shelf, starts iter.Seq[int64]) *shelf.Seal {
	for startMs := range starts {
		if seal, err := s.Seal(startMs); err == nil {
			return seal
		}
	}
	return nil
}

// FirstOf returns the first of some starts, if there is any.
func FirstOf(starts iter.Seq[int64]) []int64 {
	for startMs := range starts {
		return []int64{startMs}
	}
	return nil
}

// LastSequenceOf returns 0 for no seal.
func LastSequenceOf(seal *shelf.Seal) uint64 { return cmp.Or(seal, new(shelf.Seal)).LastSequence }

// SectorsIn lists the sectors that any of some histories has.
func SectorsIn(dirs []string) (sectors []string, err error) {
	for _, dir := range dirs {
		entries, err := disk.ReadDir(dir)
		if err != nil {
			return nil, fmt.Errorf("there is no history to copy: %w", err)
		}
		for _, entry := range entries {
			if entry.IsDir() {
				sectors = append(sectors, entry.Name())
			}
		}
	}
	slices.Sort(sectors)
	return slices.Compact(sectors), nil
}

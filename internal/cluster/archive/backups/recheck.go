package backups

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

// A run of a backup must not take longer with each day that it holds. So it compares only the last hour with its sources, and
// reads a share of the rest. If that shows a flaw, it compares everything.

const (
	// recheckedBytes of a sector's backup are read through at each run, from where the last run stopped.
	recheckedBytes    = 512 << 20
	leastStretchBytes = 256 << 10 // what to open a stretch's files counts as
	// Each of these names a stretch. To lose one costs only time.
	recheckedFile, wholeFile = "rechecked", "whole"
)

func (b *sectorBackup) readMark(file string) (ms int64) {
	text, _ := disk.ReadFile(filepath.Join(b.dir, file))
	_, _ = fmt.Sscan(string(text), &ms) // otherwise it begins at the oldest
	return ms
}

func (b *sectorBackup) writeMark(file string, ms int64) error {
	return disk.WriteFile(filepath.Join(b.dir, file), fmt.Appendln(nil, ms), 0o600)
}

// recheck returns the stretches that it finds damaged in the backup itself, while a node may still have them. It sets wholeMs.
func (b *sectorBackup) recheck() (damaged []int64, err error) {
	oldest := folder.FirstOf(b.to.From(0))
	if oldest == nil {
		return nil, nil
	}
	stoppedMs, lastMs, bytes, unbroken := b.readMark(recheckedFile), int64(0), int64(0), true
	for _, span := range [][2]int64{{stoppedMs + 1, math.MaxInt64}, {0, stoppedMs}} {
		for startMs, err := range b.to.Starts(span[0], shelf.Forward) {
			if err != nil {
				return nil, err
			} else if startMs > span[1] || bytes >= recheckedBytes {
				break
			}
			seal, err := b.to.Seal(startMs)
			if lastMs = startMs; err == nil {
				bytes, err = bytes+max(seal.Bytes(), leastStretchBytes), b.to.Check(seal)
				unbroken = unbroken && (startMs == oldest[0] || b.to.Has(seal.PreviousMs)) && !b.isStale(seal)
			}
			if errors.Is(err, shelf.ErrDamaged) {
				damaged = append(damaged, startMs)
			}
		}
	}
	for _, source := range b.from {
		unbroken = unbroken && folder.FirstOf(source.BackFrom(oldest[0]-1)) == nil
	}
	if wholeMs := b.readMark(wholeFile); unbroken && damaged == nil && b.to.Has(wholeMs) {
		b.wholeMs = wholeMs
	}
	return damaged, b.writeMark(recheckedFile, lastMs)
}

// noteWhole comes last. While the copy has a flaw, every run looks at all of it, and so says so again.
func (b *sectorBackup) noteWhole() error {
	var wholeMs int64
	if before := folder.FirstOf(b.to.BackFrom(b.endMs - catalogue.HourMs)); before != nil && b.flaws == nil {
		wholeMs = before[0]
	}
	if wholeMs == b.readMark(wholeFile) {
		return nil
	}
	return b.writeMark(wholeFile, wholeMs)
}

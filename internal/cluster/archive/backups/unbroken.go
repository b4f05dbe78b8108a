package backups

import (
	"fmt"
	"path/filepath"

	"coastpic/internal/cluster/disk"
)

// Once the nodes have let a stretch expire, its seals cannot say whether a backup never had it, or has lost it. So each run without
// a flaw notes the span in which the backup has every stretch. Without the note, what is missing is taken for expired.

const unbrokenFile = "unbroken"

// span holds the stretches that start from one time on, and before another.
type span struct{ fromMs, untilMs int64 }

func (s span) has(startMs int64) bool { return s.fromMs <= startMs && startMs < s.untilMs }

func (b *sectorBackup) readUnbroken() (s span) {
	text, _ := disk.ReadFile(filepath.Join(b.dir, unbrokenFile))
	_, _ = fmt.Sscan(string(text), &s.fromMs, &s.untilMs) // a note that is cut short holds nothing
	return s
}

func (b *sectorBackup) noteUnbroken() error {
	if b.flaws != nil {
		return nil
	}
	notedMs, _ := b.to.Beginning()
	return disk.WriteFile(filepath.Join(b.dir, unbrokenFile), fmt.Appendln(nil, max(b.unbroken.fromMs, b.beginsMs, notedMs), b.endMs), 0o600)
}

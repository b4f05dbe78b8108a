package logbook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

// A backup cannot read a running node's logs. So each node that holds the logbook's keeps a copy, in files of JSON Lines.

const (
	// CopyDir is that copy, in a data directory or a backup.
	CopyDir = "logbook"

	copyEvery      = 2 * time.Second
	recordsPerFile = 500
	suffix         = ".jsonl"
)

// line is an entry with an id, since two may be alike in all else. One may be logged again, but under the same id.
type line struct {
	Entry
	ID string `json:"id"`

	stated bool // by its record. Earlier releases stated only those from a backup
}

func parseRecord(record log.Entry) (l line, isEntry bool) {
	text, marked := bytes.CutPrefix(record.Data, []byte(mark))
	isEntry = marked && json.Unmarshal(text, &l) == nil
	l.ID, l.stated = cmp.Or(l.ID, idOf(record)), l.ID != ""
	return l, isEntry
}

func idOf(record log.Entry) string { return fmt.Sprint(record.StampMs, "-", record.Sequence) }

// copier keeps one node's copy of one lineage of the log.
type copier struct {
	log       *log.Log
	node, dir string
	lineage   string

	next      uint64            // the first record that it has not copied
	open      string            // the file that it adds to
	ends      map[string]uint64 // the last record of each file
	restoring *restoring        // nil unless a backup's entries are to be logged
}

// KeepCopy runs until ctx ends. If founder says so, it also logs the entries that have been restored.
func KeepCopy(ctx context.Context, l *log.Log, node, dataDir string, founder func() bool, logger *slog.Logger) {
	dir := filepath.Join(dataDir, CopyDir)
	for c := new(copier); sleep.For(ctx, copyEvery); {
		nowMs, state := l.NowMs(), l.State(LogName)
		first, last, notHeld := l.Span(LogName)
		var err error
		switch lineage, _ := l.Lineage(LogName); {
		case lineage == "":
		case !slices.Contains(state.Members, node):
			err = noteMoved(dir)
		case notHeld == nil:
			if lineage != c.lineage || c.next < first {
				c = &copier{log: l, node: node, dir: dir, lineage: lineage, next: first, ends: map[string]uint64{}}
				if founder() {
					c.restoring = newRestoring(dataDir, nowMs)
				}
			}
			if err = c.pass(ctx, first, last); err == nil && state.Leader != "" && last >= state.Last {
				err = extend(dir, reach{UntilMs: nowMs})
			}
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("could not copy or restore the logbook, and will try again", "error", err)
			sleep.For(ctx, 5*copyEvery)
		}
	}
}

func (c *copier) pass(ctx context.Context, first, last uint64) error {
	if err := c.restoring.lendTo(c.dir); err != nil {
		return err
	}
	for c.next <= last {
		if err := c.copyThrough(ctx, min(last, c.next-c.next%recordsPerFile+recordsPerFile-1)); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(c.dir, 0o700); err != nil { // so that an empty logbook can be told from none
		return err
	}
	if c.restoring != nil { // the files that it has lent stay until a later pass has copied their entries from the log
		return c.restore(ctx)
	}
	names, err := filesIn(c.dir)
	for _, name := range names {
		if c.ends[name] < first {
			err = cmp.Or(err, disk.Remove(filepath.Join(c.dir, name)))
			delete(c.ends, name)
		}
	}
	return err
}

// copyThrough goes no further than the end of one file.
func (c *copier) copyThrough(ctx context.Context, last uint64) error {
	var lines []string
	err := readThrough(ctx, c.log, c.next, last, func(record log.Entry) {
		if c.open == "" || record.Sequence%recordsPerFile == 0 {
			c.open = idOf(record) + suffix
		}
		if l, isEntry := parseRecord(record); isEntry {
			lines = append(lines, sealed(l))
			c.restoring.see(l)
		}
	})
	if err == nil {
		err = addLines(filepath.Join(c.dir, c.open), lines, false)
	}
	if err == nil {
		c.next, c.ends[c.open] = last+1, last
	}
	return err
}

package logbook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/sleep"
)

// A backup cannot read a running node's logs. So each node that holds the logbook's keeps a copy, as a file of JSON Lines for each day.

const (
	// CopyDir is that copy, in a data directory or a backup.
	CopyDir = "logbook"
	// RestoredDir has a backup's copy, until the new cluster's log has its entries.
	RestoredDir = "logbook-restored"

	copyEvery = 2 * time.Second
	dayLayout = "2006-01-02.jsonl"
	// mostInBatch bounds the memory with which an emptied node copies years.
	mostInBatch = 20_000
)

// line is an entry in a copy, or one that has been restored to a log. Two entries may be alike in all but this id.
type line struct {
	Entry
	ID string `json:"id"`
}

func parseRecord(record log.Entry) (l line, isEntry bool) {
	text, marked := bytes.CutPrefix(record.Data, []byte(mark))
	isEntry = marked && json.Unmarshal(text, &l) == nil
	return l, isEntry
}

func dayOf(ms int64) string { return time.UnixMilli(ms).UTC().Format(dayLayout) }

// days returns the names of a copy's files, oldest first.
func days(dir string) (names []string, _ error) {
	files, err := disk.ReadDir(dir)
	for _, file := range files {
		if _, err := time.Parse(dayLayout, file.Name()); err == nil {
			names = append(names, file.Name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return names, err
}

// readLines passes over any that is cut short.
func readLines(path string) ([]string, error) {
	text, err := disk.ReadFile(path)
	lines := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' })
	return slices.DeleteFunc(lines, func(line string) bool { return !json.Valid([]byte(line)) }), err
}

// addLines gives a file those that it lacks. They begin with their times, and so sort by those.
func addLines(path string, lines []string) error {
	kept, err := readLines(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(kept, lines))))
	if slices.Equal(all, kept) {
		return nil
	}
	return wholefile.Write(path, []byte(strings.Join(all, "\n")+"\n"))
}

// Join adds one copy's entries to another, and takes none away.
func Join(from, to string) error {
	names, err := days(from)
	for _, name := range names {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		ours, sourceErr := disk.Stat(source)
		if theirs, err := disk.Stat(target); cmp.Or(sourceErr, err) == nil && ours.Size() == theirs.Size() && name != names[len(names)-1] {
			continue
		}
		lines, readErr := readLines(source)
		err = cmp.Or(err, readErr, addLines(target, lines))
	}
	return err
}

// copier keeps one node's copy.
type copier struct {
	log     *log.Log
	node    string
	dataDir string

	lineage  string
	next     uint64          // the first record that it has not read
	restored map[string]bool // the ids of those that came from a backup, while this node has one
}

// KeepCopy also gives the log what has been restored, until ctx ends.
func KeepCopy(ctx context.Context, l *log.Log, node, dataDir string, logger *slog.Logger) {
	c := copier{log: l, node: node, dataDir: dataDir}
	for sleep.Tick(ctx, copyEvery) {
		if err := c.pass(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("could not copy or restore the logbook, and will try again", "error", err)
			sleep.For(ctx, 5*copyEvery)
		}
	}
}

func (c *copier) pass(ctx context.Context) error {
	first, last, err := c.log.Span(LogName)
	if err != nil {
		return nil //nolint:nilerr // other nodes hold it
	}
	if lineage, _ := c.log.Lineage(LogName); lineage != c.lineage || c.next < first {
		c.lineage, c.next, c.restored = lineage, first, nil
		if _, err := disk.Stat(filepath.Join(c.dataDir, RestoredDir)); err == nil {
			c.restored = map[string]bool{}
		}
	}
	for c.next <= last {
		if err := c.copyThrough(ctx, min(last, c.next+mostInBatch)); err != nil {
			return err
		}
	}
	if c.restored == nil {
		return nil
	}
	return c.restore(ctx)
}

func (c *copier) copyThrough(ctx context.Context, last uint64) error {
	dir, byDay := filepath.Join(c.dataDir, CopyDir), map[string][]string{}
	// A restart passes over all but the last two days. Files are written oldest first, so the earlier ones are complete.
	complete, _ := days(dir)
	complete = complete[:max(0, len(complete)-2)]
	err := c.log.Follow(ctx, LogName, c.next, func(record log.Entry) error {
		if _, copied := slices.BinarySearch(complete, dayOf(record.StampMs)); !copied || c.restored != nil {
			c.add(byDay, record)
		}
		if record.Sequence >= last {
			return errReached
		}
		return nil
	})
	if !errors.Is(err, errReached) {
		return err
	}
	for _, day := range slices.Sorted(maps.Keys(byDay)) {
		if err := addLines(filepath.Join(dir, day), byDay[day]); err != nil {
			return err
		}
	}
	c.next = last + 1
	return nil
}

func (c *copier) add(byDay map[string][]string, record log.Entry) {
	l, isEntry := parseRecord(record)
	if !isEntry {
		return
	}
	if l.ID == "" {
		l.ID = fmt.Sprint(record.StampMs, "-", record.Sequence)
	} else if c.restored != nil {
		c.restored[l.ID] = true
	}
	text, _ := json.Marshal(l) // it has only strings and numbers
	byDay[dayOf(l.TimeMs)] = append(byDay[dayOf(l.TimeMs)], string(text))
}

// restore leaves the logging to the log's leader, so that each entry is seldom logged twice.
func (c *copier) restore(ctx context.Context) error {
	dir := filepath.Join(c.dataDir, RestoredDir)
	names, err := days(dir)
	for _, name := range names {
		lines, err := readLines(filepath.Join(dir, name))
		lacking := slices.DeleteFunc(lines, func(text string) bool {
			var l line
			return json.Unmarshal([]byte(text), &l) != nil || l.ID == "" || c.restored[l.ID]
		})
		if err != nil || len(lacking) > 0 && leaderOf(c.log) != c.node {
			return err
		}
		logging, ctx := errgroup.WithContext(ctx)
		logging.SetLimit(writers)
		for _, text := range lacking {
			logging.Go(func() error {
				_, err := c.log.Append(ctx, LogName, []byte(mark+text))
				return err
			})
		}
		if err := logging.Wait(); err != nil {
			return err
		}
	}
	if err == nil {
		c.restored, err = nil, disk.RemoveAll(dir)
	}
	return err
}

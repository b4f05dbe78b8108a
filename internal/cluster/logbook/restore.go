package logbook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/cluster/disk"
)

const (
	// RestoredDir has a backup's copy in a data directory, until the new cluster's log has its entries.
	RestoredDir = "logbook-restored"
	// The log's leader logs them, so that few are logged twice. Another node does so if none has come for this long.
	leaderRestoresWithin = 30 * time.Second
)

// restoring is what the log has, while a backup's entries are to be added.
type restoring struct {
	dir    string
	logged map[string]bool // by id
	lastAt time.Time       // when one came
	fromMs int64           // entries from then on are not the backup's
	lent   bool
}

func newRestoring(dataDir string, nowMs int64) *restoring {
	dir := filepath.Join(dataDir, RestoredDir)
	if !Exists(dir) {
		return nil
	}
	return &restoring{dir: dir, logged: map[string]bool{}, lastAt: time.Now(), fromMs: nowMs}
}

// lendTo puts the backup's files in the node's own copy, so that a backup of that is whole before the log is.
func (r *restoring) lendTo(dir string) error {
	if r == nil || r.lent {
		return nil
	}
	err := Join(r.dir, dir)
	if r.lent = err == nil || errors.Is(err, ErrDamaged); r.lent { // the log does without those entries too
		return nil
	}
	return err
}

func (r *restoring) see(l line) {
	if r == nil {
		return
	}
	if r.logged[l.ID] = true; l.stated && l.TimeMs < r.fromMs {
		r.lastAt = time.Now()
	}
}

// restore goes from the oldest on, so that a trim keeps the newest.
func (c *copier) restore(ctx context.Context) error {
	r := c.restoring
	if c.log.State(LogName).Leader != c.node && time.Since(r.lastAt) < leaderRestoresWithin {
		return nil
	}
	names, err := filesIn(r.dir)
	for i := 0; i < len(names) && err == nil; i++ {
		err = c.logLacking(ctx, filepath.Join(r.dir, names[i]))
	}
	if err != nil {
		return err
	}
	c.restoring = nil
	return disk.RemoveAll(r.dir)
}

func (c *copier) logLacking(ctx context.Context, path string) error {
	lines, err := readLines(path)
	logging, ctx := errgroup.WithContext(ctx)
	logging.SetLimit(writers)
	added := map[string]bool{}
	for _, text := range lines {
		if l := new(line); json.Unmarshal([]byte(text), l) == nil && !c.restoring.logged[l.ID] {
			added[l.ID] = true
			logging.Go(func() error {
				_, err := c.log.Append(ctx, LogName, []byte(mark+text))
				return err
			})
		}
	}
	if err = cmp.Or(logging.Wait(), err); err == nil {
		maps.Copy(c.restoring.logged, added) // a backup that has served a restored cluster has them again, in a later file
	}
	return err
}

// readRestored gives the entries of a backup's copy, as the log will have them.
func readRestored(ctx context.Context, dir string, each func(line)) error {
	names, err := filesIn(dir)
	for i := 0; i < len(names) && err == nil; i++ {
		lines, readErr := readLines(filepath.Join(dir, names[i]))
		for _, text := range lines {
			if l := (line{stated: true}); json.Unmarshal([]byte(text), &l) == nil {
				each(l)
			}
		}
		err = cmp.Or(readErr, ctx.Err())
	}
	return err
}

package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
)

// A backup is a history directory like any node's. Stretches never change, so it can be taken
// from a running node, and a later one copies only what is new.

// restoredFile, in a restored history, says at which sequence each sector's new log must begin.
const restoredFile = "restored.json"

// Copied counts the stretches that a backup or a restore has dealt with.
type Copied struct {
	New, Present int
	Bytes        int64 // of the new ones
}

// Backup copies each stretch that the target lacks from the first source that has it whole.
// It goes on past a stretch that no source has whole, and reports it in the end.
func Backup(ctx context.Context, sources []string, target string, progress func()) (copied Copied, err error) {
	sectors, err := sectorsIn(sources)
	if err != nil {
		return copied, err
	}
	var problems []error
	for _, id := range sectors {
		to := shelf.At(filepath.Join(target, id))
		var from []*shelf.Shelf
		var starts []int64
		for _, source := range sources {
			from = append(from, shelf.At(filepath.Join(source, id)))
			starts = slices.AppendSeq(starts, from[len(from)-1].From(0))
		}
		slices.Sort(starts)
		for _, startMs := range slices.Compact(starts) {
			if err := ctx.Err(); err != nil {
				return copied, err
			}
			problems = append(problems, copied.copyStretch(id, startMs, from, to))
			progress()
		}
	}
	return copied, errors.Join(append(problems, copyShape(sources, target), copyForks(sources, target))...)
}

func (c *Copied) copyStretch(sector string, startMs int64, from []*shelf.Shelf, to *shelf.Shelf) (err error) {
	if to.Has(startMs) {
		c.Present++
		return nil
	}
	for _, source := range from {
		var bytes int64
		err = to.Import(sector, startMs, func(file shelf.File, draft io.Writer) error {
			original, err := os.Open(source.Path(startMs, file))
			if err != nil {
				return err
			}
			defer original.Close()
			n, err := io.Copy(draft, original)
			bytes += n
			return err
		})
		if err == nil {
			c.New, c.Bytes = c.New+1, c.Bytes+bytes
			return nil
		}
	}
	return fmt.Errorf("stretch %d of %s was not copied: %w", startMs, sector, err)
}

func sectorsIn(dirs []string) (sectors []string, err error) {
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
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

// Restore copies a backup into the history of a node that has no log yet, and notes where each
// sector's log must go on. Every node of the new cluster must be restored from the same backup.
func Restore(ctx context.Context, backup, target string, progress func()) (Copied, error) {
	copied, err := Backup(ctx, []string{backup}, target, progress)
	if err != nil {
		return copied, err
	}
	if copied.New+copied.Present == 0 {
		return copied, fmt.Errorf("%s holds no history: give the directory that coastpic backup wrote", backup)
	}
	sectors, err := sectorsIn([]string{target})
	if err != nil {
		return copied, err
	}
	firsts := map[string]uint64{}
	for _, id := range sectors {
		restored := shelf.At(filepath.Join(target, id))
		for _, startMs := range firstOf(restored.BackFrom(endOfTime)) {
			seal, err := restored.Seal(startMs)
			if err != nil {
				return copied, err
			}
			firsts[id] = seal.LastSequence + 1
		}
	}
	text, err := json.Marshal(firsts)
	if err != nil {
		return copied, err
	}
	return copied, writeSynced(filepath.Join(target, restoredFile), text)
}

func writeSynced(path string, content []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// FirstSequences returns, for a restored history, where each sector's log begins if it is new.
func FirstSequences(dir string) (firsts map[string]uint64, err error) {
	text, err := os.ReadFile(filepath.Join(dir, restoredFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &firsts)
	}
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w: run coastpic restore again", restoredFile, dir, err)
	}
	return firsts, nil
}

package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

// restoredFile, in a restored history, says at which sequence each sector's new log must begin.
const restoredFile = "restored.json"

// Restore copies a backup into the history of a node that has no log yet, and notes where each
// sector's log must go on. Every node of the new cluster must be restored from the same backup.
// If the backup has flaws, it restores the rest, and then fails with ErrIncomplete.
func Restore(ctx context.Context, backup, target string, progress func()) (Copied, error) {
	copied, flaws := Backup(ctx, []string{backup}, target, progress)
	if flaws != nil && !errors.Is(flaws, ErrIncomplete) {
		return copied, flaws
	}
	if copied.New+copied.Present == 0 {
		return copied, errors.Join(fmt.Errorf("%s holds no history: give the directory that coastpic backup wrote", backup), flaws)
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
	return copied, cmp.Or(wholefile.Write(filepath.Join(target, restoredFile), text), flaws)
}

// FirstSequences returns, for a restored history, where each sector's log begins if it is new.
func FirstSequences(dir string) (firsts map[string]uint64, err error) {
	text, err := disk.ReadFile(filepath.Join(dir, restoredFile))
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

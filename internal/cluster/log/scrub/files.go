// Package scrub finds damage in a node's logs: in their files, and by comparing replicas.
//
// JetStream drops whatever it cannot read, calls itself healthy, and may then lead and pass the hole
// on. So we read its files ourselves, before it starts and while it runs.
package scrub

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// The folders of a JetStream store that hold numbered blocks of messages.
const (
	streamsDir = "jetstream/$G/streams"
	groupsDir  = "jetstream/$SYS/_js_"
)

// Progress is how far a Raft group had committed, and the stream that it feeds, if any.
type Progress struct {
	Committed uint64
	Stream    string `json:",omitempty"`
	First     uint64 `json:",omitempty"` // the stream's first kept sequence
}

// Folders lists where in a store a group and its stream are kept.
func (p Progress) Folders(group string) []string {
	folders := []string{filepath.Join(groupsDir, group)}
	if p.Stream != "" {
		folders = append(folders, filepath.Join(streamsDir, p.Stream))
	}
	return folders
}

// reading is how far a folder's blocks are sound, and what is wrong after that.
type reading struct {
	last    uint64
	opening uint64 // of the first block that has one
	torn    error  // at the very end, as a crash leaves it
	damage  error
}

// Inspect reads all of a store that is not running, and returns damage that no crash explains.
func Inspect(storeDir string, groups map[string]Progress) error {
	readings := readFolders(foldersOf(storeDir))
	for group, progress := range groups {
		folder := filepath.Join(storeDir, groupsDir, group)
		index, synced, err := readSnapshot(folder)
		if err != nil {
			return err
		}
		if last := max(index, readings[folder].last); last < progress.Committed {
			return cmp.Or(readings[folder].damage, fmt.Errorf("%s ends at entry %d, but had reached %d", folder, last, progress.Committed))
		}
		// A stream is synced only up to its group's snapshot. JetStream makes the rest anew from the group's log.
		stream := filepath.Join(storeDir, streamsDir, progress.Stream)
		// If all that was synced has been trimmed, only a mark of its end need be left, or nothing: see MendTrimmed.
		if r := readings[stream]; r.last >= synced || progress.First > synced || r.last == 0 && r.opening == synced ||
			furthestTrim(folder).Request.Sequence > synced {
			delete(readings, stream)
		} else if r.torn != nil {
			return r.torn
		}
	}
	for _, r := range readings {
		if r.damage != nil {
			return r.damage
		}
	}
	return nil
}

func readFolders(folders []string) map[string]reading {
	readings := map[string]reading{}
	var mu sync.Mutex
	var readers sync.WaitGroup
	turns := make(chan struct{}, 4) // each reader holds a block in memory
	for _, folder := range folders {
		readers.Go(func() {
			turns <- struct{}{}
			r := readFolder(folder)
			<-turns
			mu.Lock()
			defer mu.Unlock()
			readings[folder] = r
		})
	}
	readers.Wait()
	return readings
}

func readFolder(folder string) (r reading) {
	for _, number := range blocksOf(folder) {
		b, err := readBlock(folder, number, new(bytes.Buffer))
		switch {
		case r.torn != nil:
			return reading{last: r.last, damage: r.torn}
		case b.first > r.last+1 && r.last > 0 && !b.afterTrim:
			return reading{last: r.last, damage: fmt.Errorf("%s lacks sequences %d to %d", folder, r.last+1, b.first-1)}
		}
		r = reading{max(r.last, b.last), cmp.Or(r.opening, b.opening), b.torn, err}
		if err != nil {
			break
		}
	}
	return r
}

func foldersOf(storeDir string) (folders []string) {
	for _, parent := range []string{streamsDir, groupsDir} {
		entries, _ := os.ReadDir(filepath.Join(storeDir, parent)) // a new store has neither
		for _, entry := range entries {
			folders = append(folders, filepath.Join(storeDir, parent, entry.Name()))
		}
	}
	return folders
}

func blocksOf(folder string) (numbers []int) {
	entries, _ := os.ReadDir(filepath.Join(folder, "msgs"))
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), "%d.blk", &number); err == nil && filepath.Ext(entry.Name()) == ".blk" {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

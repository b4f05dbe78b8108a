package scrub

import (
	"errors"
	"os"
	"path/filepath"
)

// SyncFullBlocks syncs those of a stream's blocks that have filled since one, and returns the last of them.
func SyncFullBlocks(storeDir, stream string, since int) (last int, err error) {
	folder := filepath.Join(storeDir, streamsDir, stream)
	numbers := blocksOf(folder)
	for _, last = range numbers[:max(len(numbers)-1, 0)] {
		if last <= since {
			continue
		}
		// One that cannot be opened has been trimmed, or is left to JetStream.
		if file, missing := os.Open(blockPath(folder, last)); missing == nil {
			err = errors.Join(err, file.Sync(), file.Close())
		}
	}
	return last, err
}

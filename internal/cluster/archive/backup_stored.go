package archive

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"path/filepath"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/disk"
)

// Of a stretch that had left the node for a store, a backup has only the seal. That must follow the node's,
// since the objects that it names expire, and move to another folder after a restore.

// followedFile, in a bucket, has the namesSum of each such seal, so that a run need not read them.
const followedFile = "followed.json"

func namesSum(seal *shelf.Seal) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, objectsOf(seal))) }

// hasMoved reports whether the sources have a stretch, and none in the objects with some namesSum.
func (b *sectorBackup) hasMoved(startMs int64, sum uint32) (moved bool) {
	for _, source := range b.from {
		if seal, err := source.Seal(startMs); err == nil && namesSum(seal) == sum {
			return false
		} else if err == nil {
			moved = true
		}
	}
	return moved
}

func (b *sectorBackup) isStale(kept *shelf.Seal) bool {
	return kept.StoredIn != "" && b.hasMoved(kept.StartMs, namesSum(kept))
}

func (b *sectorBackup) follow(kept *shelf.Seal) {
	if delete(b.followed, kept.StartMs); kept.StoredIn != "" {
		b.followed[kept.StartMs] = namesSum(kept)
	}
}

// findSettled spares a bucket a request for each seal of a month. Its objects are whole or absent, so their names will do for
// the stretches that have an hour's worth after them, and none missing just before. The recheck still comes to each.
// The function that it returns ends the run.
func (b *sectorBackup) findSettled() (save func() error) {
	if b.settled, b.followed = map[int64]bool{}, map[int64]uint32{}; !bucket.Serves(b.dir) {
		return func() error { return nil }
	}
	text, _ := disk.ReadFile(filepath.Join(b.dir, followedFile))
	_ = json.Unmarshal(text, &b.followed) // otherwise it reads those seals
	starts, _ := b.to.List()              // the recheck has just done so
	var named map[int64]bool
	for i := 1; i < len(starts)-listingStretches; i++ {
		if _, listed := named[starts[i]]; !listed {
			named = b.to.Named(starts[i], 0)
		}
		sum, followed := b.followed[starts[i]]
		b.settled[starts[i]] = starts[i-1] == starts[i]-stretchMs && (named[starts[i]] || followed && !b.hasMoved(starts[i], sum))
	}
	before := maps.Clone(b.followed)
	return func() error {
		if maps.Equal(before, b.followed) {
			return nil
		}
		text, _ := json.Marshal(b.followed) // it has only numbers
		return disk.WriteFile(filepath.Join(b.dir, followedFile), text, 0o600)
	}
}

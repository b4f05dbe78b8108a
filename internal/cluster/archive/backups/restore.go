package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/sector"
)

// Restore copies a backup into the history of a node that has no log yet, and notes where each
// sector's log must go on. Every node of the new cluster must be restored from the same backup.
// What finds no room, or is damaged, is left to the store, which may be nil. If that lacks some of it too, the rest is restored,
// and the result is ErrIncomplete.
func Restore(ctx context.Context, backup, target string, store Store, progress func()) (Copied, error) {
	fromMs, err := fitsFromMs(backup, target, store != nil)
	if err != nil {
		return Copied{}, err
	}
	r := &run{sources: []string{backup}, target: target, restores: true, fromMs: fromMs, store: store}
	flaws := r.copyAll(ctx, progress)
	copied := r.Copied
	if flaws != nil && !errors.Is(flaws, ErrIncomplete) {
		return copied, flaws
	}
	if r.leftOutMs > 0 {
		advice := ""
		if store == nil {
			advice = ". If the cluster has a store, restore again with --config, which leaves that history there"
		}
		flaws = errors.Join(flaws, fmt.Errorf("%w: the disk has no room for the history before %s, which stays in the backup%s",
			ErrIncomplete, time.UnixMilli(r.leftOutMs+sector.StretchMs).UTC().Format(time.RFC3339), advice))
	}
	if copied.New+copied.Present == 0 {
		return copied, errors.Join(fmt.Errorf("%s holds no history: give the directory that coastpic backup wrote", backup), flaws)
	}
	sectors, err := folder.SectorsIn([]string{target})
	if err != nil {
		return copied, err
	}
	firsts := map[string]uint64{}
	for _, id := range sectors {
		restored := shelf.At(filepath.Join(target, id))
		for _, startMs := range folder.FirstOf(restored.BackFrom(math.MaxInt64)) {
			seal, err := restored.Seal(startMs)
			if err != nil {
				return copied, err
			}
			firsts[id] = seal.LastSequence + 1
		}
	}
	return copied, cmp.Or(writeMarker(target, firsts), flaws)
}

// fitsFromMs returns 0 if a disk has room for a whole backup, which never deletes, and so outgrows any. Otherwise it returns
// the time from which history fits. A tenth of the room is left for the node to run in. With a store, the older history's seals must fit too.
func fitsFromMs(backup, target string, withStore bool) (int64, error) {
	sectors, err := folder.SectorsIn([]string{backup})
	if err = cmp.Or(err, disk.MkdirAll(target, 0o700)); err != nil {
		return 0, err
	}
	room, _, err := disk.At(target).Space(target)
	bytesAt, sealsBytes := map[int64]int64{}, int64(0)
	for _, id := range sectors {
		from, to := shelf.At(filepath.Join(backup, id)), shelf.At(filepath.Join(target, id))
		for startMs := range from.From(0) {
			if seal, damage := from.Seal(startMs); damage == nil { // the copy tells of that
				if bytesAt[startMs] += seal.Bytes(); to.Has(startMs) { // from an interrupted restore
					room += bytesOf(to, startMs)
				}
				if withStore {
					bytesAt[startMs], sealsBytes = bytesAt[startMs]-seal.SealBytes(), sealsBytes+seal.SealBytes()
				}
			}
		}
	}
	room = (room-folder.MinFreeBytes)/10*9 - sealsBytes
	starts := slices.Sorted(maps.Keys(bytesAt))
	for _, startMs := range slices.Backward(starts) {
		if room -= bytesAt[startMs]; room < 0 && startMs < starts[len(starts)-1]-folder.ExpiryMarginMs {
			return startMs + sector.StretchMs, err
		}
	}
	return 0, err
}

func bytesOf(s *shelf.Shelf, startMs int64) int64 {
	seal, err := s.Seal(startMs)
	if err != nil {
		return 0
	}
	return seal.Bytes()
}

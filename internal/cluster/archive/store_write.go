package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sleep"
)

// The replicas whose turn it is not leave the store alone for this much longer, so that one uploads and not all.
const storeTurn = time.Minute

// uploader fills the store, lets this disk's copies go, and expires what is there. Nothing else waits for it.
type uploader struct {
	ager
	swept time.Time
}

func (a *Archive) newUploader() *uploader {
	return &uploader{ager: ager{Archive: a, stages: []stage{reportsExpired, tracksExpired, released, uploaded}, visit: a.store}}
}

func (a *Archive) keepStoring(ctx context.Context) {
	for u := a.newUploader(); a.config.Store != nil && sleep.About(ctx, ageEvery); {
		if u.pass(ctx) != nil {
			sleep.For(ctx, expireEvery)
		}
	}
}

func (u *uploader) pass(ctx context.Context) (err error) {
	const sweepEvery = time.Minute
	if _, err := u.storeFolder(); err != nil || u.life.Load() == nil {
		return err
	}
	if time.Since(u.swept) >= sweepEvery || u.health.read().StoreProblem != "" { // it also shows whether the store answers
		u.swept = time.Now()
		err = u.expireStored(ctx)
	}
	err = cmp.Or(u.ager.pass(ctx), err) // a store that refuses only to delete still takes history
	if ctx.Err() == nil {
		u.note(err)
	}
	return err
}

func (u *uploader) note(err error) {
	problem := ""
	switch failed := u.health.read().StoreProblem != ""; {
	case isFull(err): // which is no fault of the store
		err = nil
	case err != nil && !failed:
		u.logger.Error("cannot use the store, so history stays on this disk", "error", err)
	case err == nil && failed:
		u.logger.Info("the store can be used again")
	}
	if err != nil {
		problem = err.Error()
	}
	u.health.update(func(s *SectorStatus) { s.StoreProblem = problem })
}

// store gives the store what it should have of a stretch. If that is old enough, it then takes the place of this disk's copy.
// It looks again after damage, which may only be another replica's deletion of what has expired.
func (a *Archive) store(ctx context.Context, startMs int64) error {
	err := a.storeOnce(ctx, startMs)
	if errors.Is(err, shelf.ErrDamaged) || errors.Is(err, shelf.ErrChanged) {
		return a.storeOnce(ctx, startMs)
	}
	return err
}

func (a *Archive) storeOnce(ctx context.Context, startMs int64) error {
	folder, err := a.storeFolder()
	if err != nil || !a.hasReached(startMs, uploaded) {
		return err
	}
	own, err := a.shelf.WholeSeal(startMs)
	if err != nil {
		return err
	}
	if own.StoredIn != folder || a.hasExpiredParts(own.Seal) {
		err = a.send(ctx, own, folder)
	}
	if err == nil {
		a.health.update(func(s *SectorStatus) { s.StoredMs = max(s.StoredMs, startMs+stretchMs) })
	}
	return err
}

func (a *Archive) hasExpiredParts(seal *shelf.Seal) bool {
	return seal.Outlasts(new(a.unexpired(seal)))
}

func (a *Archive) send(ctx context.Context, own shelf.WholeSeal, folder string) error {
	leaves := own.StoredIn != "" || a.hasReached(own.StartMs, released)
	found, err := storedSealOf(ctx, a.config.Store, folder, own.Seal)
	if err == nil && own.StoredIn == "" && new(a.unexpired(own.Seal)).Outlasts(found.Seal) {
		return nil // most replicas have let go what this one still keeps
	}
	if err == nil && leaves {
		err = a.checkGivenBack(ctx, found.Seal, own.Objects())
	}
	stored := found
	switch {
	case errors.Is(err, shelf.ErrDamaged):
		stored, err = a.upload(ctx, a.newestOf(ctx, own, folder), folder)
	case err == nil && a.hasExpiredParts(found.Seal):
		stored, err = a.upload(ctx, found, folder)
	}
	if err != nil {
		return err
	}
	// A store that refuses to delete must not fill the disks. Whatever is left goes when the whole stretch expires.
	undeleted := cmp.Or(a.deleteExpired(ctx, own.Seal, stored.Seal), a.deleteExpired(ctx, found.Seal, stored.Seal))
	if leaves {
		a.noteExpired(stored.Seal)
		err = a.reseal(own.Seal, stored.Seal, func() error { return a.shelf.Adopt(own.Seal, stored) })
	}
	return cmp.Or(err, undeleted)
}

// newestOf is for a restored seal, whose cluster may have let some of its objects go since the backup.
func (a *Archive) newestOf(ctx context.Context, own shelf.WholeSeal, folder string) shelf.WholeSeal {
	if own.StoredIn == "" || own.StoredIn == folder {
		return own
	}
	newest, err := storedSealOf(ctx, a.config.Store, own.StoredIn, own.Seal)
	if err != nil {
		return own
	}
	return newest
}

// upload puts in a folder what has not expired of some copy of a stretch, and reads that back. Only then does it put the seal.
func (a *Archive) upload(ctx context.Context, source shelf.WholeSeal, folder string) (shelf.WholeSeal, error) {
	next := a.unexpired(source.Seal)
	next.StoredIn, next.Checkpoints = folder, nil
	kept := source.Checkpoints
	if _, spacing := a.config.ages(); source.StoredIn == "" && spacing > 0 && a.hasSpareCheckpoint(source.Seal, spacing.Milliseconds()) {
		kept, next.Thinned = nil, true
	}
	remade, reduced := map[shelf.File][]byte{}, next.ReportsExpired && !source.ReportsExpired
	for _, part := range kept {
		if reduced || !part.OwnFile {
			checkpoint, err := a.copyCheckpoint(source.Seal, part, reduced)
			if err != nil {
				return shelf.WholeSeal{}, err
			}
			defer checkpoint.Discard()
			part = checkpoint.Part()
			remade[checkpoint.File()], err = checkpoint.Content()
			if err != nil {
				return shelf.WholeSeal{}, err
			}
		}
		next.Checkpoints = append(next.Checkpoints, part)
	}
	stored, err := source.Then(next)
	if err != nil {
		return stored, err
	}
	if err := a.uploadContents(ctx, source.Seal, stored.Seal, remade); err != nil {
		return stored, err
	}
	err = a.checkGivenBack(ctx, stored.Seal, source.Objects())
	if err == nil {
		err = a.put(ctx, sealObject(folder, next.Sector, next.Entry()), stored.File)
	}
	if err == nil {
		_, err = storedSealOf(ctx, a.config.Store, folder, stored.Seal)
	}
	if errors.Is(err, shelf.ErrDamaged) {
		return stored, fmt.Errorf("it does not give back what it has just been given: %s", err.Error()) // which no repair would mend
	}
	return stored, err
}

func (a *Archive) uploadContents(ctx context.Context, source, next *shelf.Seal, remade map[shelf.File][]byte) (err error) {
	there := source.Objects()
	for name, file := range next.Objects() {
		content, isRemade := remade[file]
		if there[name] != "" {
			continue
		} else if !isRemade {
			content, err = a.shelf.Content(source, file)
		}
		if err == nil {
			err = a.put(ctx, name, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) put(ctx context.Context, name string, content []byte) error {
	return a.config.Store.Put(ctx, name, content, limited(ctx, io.Discard, a.repairLimit))
}

// checkGivenBack verifies every byte of a seal's objects, but for some that have been.
func (a *Archive) checkGivenBack(ctx context.Context, stored *shelf.Seal, verified map[string]shelf.File) error {
	for name, file := range stored.Objects() {
		if verified[name] != "" {
			continue
		}
		if err := a.shelf.Copy(limited(ctx, io.Discard, a.repairLimit), stored, file); err != nil {
			return err
		}
	}
	return nil
}

// deleteExpired deletes only the kinds of object that have expired. Another replica may rely on any of the rest.
func (a *Archive) deleteExpired(ctx context.Context, earlier, next *shelf.Seal) (err error) {
	if earlier == nil || earlier.StoredIn != next.StoredIn {
		return nil
	}
	kept := next.Objects()
	for name, file := range earlier.Objects() {
		expired := next.ReportsExpired && !earlier.ReportsExpired
		if file == shelf.TracksFile {
			expired = next.Tracks == nil
		}
		if expired && kept[name] == "" {
			err = cmp.Or(err, a.config.Store.Delete(ctx, name))
		}
	}
	return err
}

package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/sleep"
)

// uploader fills the store, lets this disk's copies go, and expires what is there. Nothing else waits for it.
type uploader struct {
	ager
	swept time.Time
}

func (a *Archive) newUploader() *uploader {
	return &uploader{ager: ager{Archive: a, stages: []stage{reportsExpired, tracksExpired, released, uploaded}, visit: a.store}}
}

func (a *Archive) keepStoring(ctx context.Context) {
	for u := a.newUploader(); sleep.Tick(ctx, ageEvery); {
		if u.pass(ctx) != nil {
			sleep.For(ctx, expireEvery)
		}
	}
}

func (u *uploader) pass(ctx context.Context) (err error) {
	if _, err := u.storeFolder(); err != nil || u.life.Load() == nil {
		return err
	}
	if time.Since(u.swept) >= expireEvery { // which also shows that the store answers, while there is nothing to upload
		if err = u.expireStored(ctx); err == nil {
			u.swept = time.Now()
		}
	}
	// A store that refuses only to delete still takes history.
	if failed := u.ager.pass(ctx); failed != nil {
		err = failed
	}
	if ctx.Err() == nil {
		u.note(err)
	}
	return err
}

func (u *uploader) note(err error) {
	switch failed := u.health.read().StoreProblem != ""; {
	case err != nil && !failed:
		u.logger.Error("cannot use the store, so history stays on this disk", "error", err)
	case err == nil && failed:
		u.logger.Info("the store can be used again")
	}
	u.health.update(func(s *SectorStatus) {
		if s.StoreProblem = ""; err != nil {
			s.StoreProblem = err.Error()
		}
	})
}

// storedSeal is the store's seal of a stretch, and its file.
type storedSeal struct {
	*shelf.Seal
	file []byte
}

// store gives the store what it should have of a stretch. If that is old enough, it then takes the place of this disk's copy.
func (a *Archive) store(ctx context.Context, own *shelf.Seal) error {
	folder, err := a.storeFolder()
	if err != nil || !a.hasReached(own.StartMs, uploaded) {
		return err
	}
	if own.StoredIn == folder && !own.Outlasts(a.unexpired(own)) && !a.shelf.HasSurplus(own) {
		a.noteStored(own)
		return nil
	}
	stored, err := a.readStoredSeal(ctx, sealObject(folder, own), own.StartMs)
	switch {
	case errors.Is(err, shelf.ErrDamaged), err == nil && !own.Entry().Admits(stored.Entry()):
		stored, err = a.upload(ctx, own, own, folder)
	case err == nil && stored.Outlasts(a.unexpired(stored.Seal)):
		stored, err = a.upload(ctx, own, stored.Seal, folder)
	}
	if err != nil {
		return err
	}
	a.noteStored(own)
	if own.StoredIn == "" && (!a.hasReached(own.StartMs, released) || a.unexpired(own).Outlasts(stored.Seal)) {
		return nil
	}
	return a.release(ctx, own, stored)
}

func (a *Archive) noteStored(seal *shelf.Seal) {
	a.health.update(func(s *SectorStatus) { s.StoredMs = max(s.StoredMs, seal.StartMs+stretchMs) })
}

func (a *Archive) readStoredSeal(ctx context.Context, name string, startMs int64) (stored storedSeal, err error) {
	if stored.file, err = bucket.Read(ctx, a.config.Store, name); errors.Is(err, fs.ErrNotExist) {
		return stored, damagedObject(name)
	} else if err != nil {
		return stored, err
	}
	stored.Seal, err = shelf.ParseStoredSeal(name, startMs, stored.file)
	return stored, err
}

// upload puts in a folder what has not expired of some copy of a stretch, and its seal last. It then deletes what has.
func (a *Archive) upload(ctx context.Context, own, source *shelf.Seal, folder string) (stored storedSeal, err error) {
	next := a.unexpired(source)
	if next.StoredIn = folder; source.StoredIn == "" && a.hasSpareCheckpoint(source) {
		next.Checkpoints = nil
	}
	if err := a.uploadContents(ctx, source, next); err != nil {
		return stored, err
	}
	if stored.file, err = a.shelf.SealFileFor(own, *next, nil); err != nil {
		return stored, err
	}
	stored.Seal, err = next, a.put(ctx, sealObject(folder, next), stored.file)
	for _, name := range objectsOf(source) {
		if err == nil && source.StoredIn == folder && !slices.Contains(objectsOf(next), name) {
			err = a.config.Store.Delete(ctx, name)
		}
	}
	return stored, err
}

// uploadContents also names, in the next seal, the checkpoints as they are now.
func (a *Archive) uploadContents(ctx context.Context, source, next *shelf.Seal) error {
	contents := next.Contents()
	next.Checkpoints = nil
	for _, c := range contents {
		reduces := c.File == shelf.CheckpointFile && next.ReportsExpired && !source.ReportsExpired
		if source.StoredIn != next.StoredIn || reduces {
			content, err := a.content(ctx, source, c)
			if _, gone := errors.AsType[damagedObject](err); gone && reduces && source.StoredIn != next.StoredIn {
				continue // the earlier cluster let it go after its last backup, and the tracks must still be copied
			} else if err != nil {
				return err
			}
			if reduces {
				reduced := a.watchOnly(shelf.Checkpoint{TimeMs: c.TimeMs, Packed: content})
				content, c.Part = reduced.Packed, reduced.Part()
			}
			if err := a.put(ctx, objectOf(next, c), content); err != nil {
				return err
			}
		}
		if c.File == shelf.CheckpointFile {
			next.Checkpoints = append(next.Checkpoints, c.Part)
		}
	}
	return nil
}

func (a *Archive) put(ctx context.Context, name string, content []byte) error {
	paced := io.TeeReader(bytes.NewReader(content), limited(ctx, io.Discard, a.repairLimit))
	return a.config.Store.Put(ctx, name, paced, int64(len(content)))
}

// release takes the store's seal for this disk's, once every byte that it names has been read back.
func (a *Archive) release(ctx context.Context, own *shelf.Seal, stored storedSeal) error {
	err := a.readBack(ctx, own, stored.Seal)
	if errors.Is(err, shelf.ErrDamaged) {
		if stored, err = a.upload(ctx, own, own, stored.StoredIn); err != nil {
			return err
		}
		err = a.readBack(ctx, own, stored.Seal)
	}
	if errors.Is(err, shelf.ErrDamaged) && own.StoredIn == "" {
		return fmt.Errorf("it does not give back what it has just been given: %s", err.Error()) // which no repair would mend
	} else if err != nil {
		return err
	}
	a.noteExpired(stored.Seal)
	return a.shelf.Reseal(own, stored.file)
}

// readBack passes over the objects that this disk relies on already.
func (a *Archive) readBack(ctx context.Context, own, stored *shelf.Seal) error {
	for _, c := range stored.Contents() {
		if slices.Contains(objectsOf(own), objectOf(stored, c)) && !a.shelf.HasSurplus(own) {
			continue
		}
		if err := a.download(ctx, stored, c, limited(ctx, io.Discard, a.repairLimit)); err != nil {
			return err
		}
	}
	return nil
}

package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
)

// dated is an object of this sector in the store, or an hour's folder, and the time that it is named by.
type dated struct {
	name    string
	startMs int64
}

// storedHours returns their folders, oldest first.
func (a *Archive) storedHours(ctx context.Context) (hours []dated, _ error) {
	folder, err := a.storeFolder()
	if err != nil {
		return nil, err
	}
	entries, err := a.config.Store.List(ctx, path.Join(folder, a.id))
	for _, e := range entries {
		if startMs, isHour := shelf.ParseHour(e.Name); isHour && e.IsFolder {
			hours = append(hours, dated{path.Join(folder, a.id, e.Name), startMs})
		}
	}
	return hours, err
}

// storedIn leaves out whatever is not named as a stretch's objects are.
func (a *Archive) storedIn(ctx context.Context, folders ...string) (objects []dated, _ error) {
	for _, folder := range folders {
		entries, err := a.config.Store.List(ctx, folder)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			start, _, hashed := strings.Cut(e.Name, "-")
			if startMs, err := strconv.ParseInt(start, 10, 64); err == nil && hashed && !e.IsFolder {
				objects = append(objects, dated{path.Join(folder, e.Name), startMs})
			}
		}
	}
	return objects, nil
}

// expireStored goes by the store's own listing, so it also finds what an interrupted or a second upload has left.
func (a *Archive) expireStored(ctx context.Context) error {
	hours, err := a.storedHours(ctx)
	for _, hour := range hours {
		if err != nil || hour.startMs >= a.keptFromMs() {
			break
		}
		var objects []dated
		objects, err = a.storedIn(ctx, shelf.ObjectFolders(hour.name)...)
		for _, object := range objects {
			if err == nil && a.isLetGo(object.startMs) {
				err = a.config.Store.Delete(ctx, object.name)
			}
		}
	}
	return err
}

// storeListing is ownListing for the store.
func (a *Archive) storeListing(ctx context.Context, byMs int64) (l listing, _ error) {
	seals, err := a.storedSeals(ctx, byMs, listingStretches)
	if err != nil {
		return l, err
	}
	var reading errgroup.Group
	reading.SetLimit(bucket.RequestsAtOnce)
	stretches := make([]catalogue.Stretch, len(seals))
	for i, object := range seals {
		reading.Go(func() error {
			stored, err := readStoredSeal(ctx, a.config.Store, object.name, object.startMs)
			stretches[i].StartMs = object.startMs
			if err == nil {
				stretches[i] = stored.Entry().Uncomputed()
			} else if errors.Is(err, shelf.ErrDamaged) {
				return nil
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return l, err
	}
	return listing{Stretches: stretches}, nil
}

// storedSeals returns the newest so many that start by a time, with those that the sector has inherited.
func (a *Archive) storedSeals(ctx context.Context, byMs int64, count int) (seals []dated, _ error) {
	hours, err := a.storedHours(ctx)
	for _, hour := range slices.Backward(hours) {
		if err != nil || len(seals) == count || hour.startMs > byMs {
			continue
		}
		var objects []dated
		objects, err = a.storedIn(ctx, hour.name)
		for _, object := range slices.Backward(objects) {
			if len(seals) < count && object.startMs <= byMs && path.Ext(object.name) == string(shelf.SealFile) {
				seals = append(seals, object)
			}
		}
	}
	if whole, divided := a.Layout().SectorIndex(a.origin.From); divided && err == nil && len(seals) < count {
		inherited, err := a.Sector(whole).storedSeals(ctx, min(byMs, a.origin.AtMs-1), count-len(seals))
		return append(seals, inherited...), err
	}
	return seals, err
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
)

// The store has a folder for each cluster, and in it each stretch's seal and other files. Those are named by their checksums, so
// replicas that upload at once do each other no harm. A seal is there only once all that it names has been read back.
// A cluster writes and deletes only in its own folder. It reads another's only where a restored seal names that.

// storeFolder is this cluster's.
func (h *History) storeFolder() (string, error) {
	switch id, known := h.config.Cluster(); {
	case !known:
		return "", errors.New("this node does not yet know its cluster")
	case id == "" || id == "0": // it was founded before there were ids
		return "authority-" + h.config.Authority, nil
	default:
		return "cluster-" + id, nil
	}
}

// storeInUse ends the shelves' requests when the history stops.
func (h *History) storeInUse() (context.Context, bucket.Bucket) {
	return *cmp.Or(h.running.Load(), new(context.Background())), h.config.Store
}

func sealObject(folder, sector string, s catalogue.Stretch) string {
	return shelf.ObjectName(folder, sector, s.StartMs, shelf.SealFile, s.ID().String())
}

// storedSealOf returns a folder's seal of a stretch. One that is absent, or has other pictures, is damaged.
func (a *Archive) storedSealOf(ctx context.Context, folder string, own *shelf.Seal) (shelf.WholeSeal, error) {
	name := sealObject(folder, own.Sector, own.Entry())
	stored, err := a.readStoredSeal(ctx, name, own.StartMs)
	if err == nil && (!own.Entry().Admits(stored.Entry()) || stored.StoredIn != folder) {
		return shelf.WholeSeal{}, shelf.DamagedObject(name)
	}
	return stored, err
}

func (a *Archive) readStoredSeal(ctx context.Context, name string, startMs int64) (shelf.WholeSeal, error) {
	file, err := bucket.Read(ctx, a.config.Store, name)
	if errors.Is(err, fs.ErrNotExist) {
		err = shelf.DamagedObject(name)
	}
	if err != nil {
		return shelf.WholeSeal{}, err
	}
	return shelf.ParseWholeSeal(name, startMs, file)
}

// checkHelps says why another's copy of a stretch would not help this node, whose own has failed in some way.
func checkHelps(offered *shelf.Seal, failure error) error {
	if damaged, is := errors.AsType[shelf.DamagedObject](failure); is && offered.Objects()[string(damaged)] != "" {
		return damaged
	}
	return nil
}

// checkStored is the scrub's look at a stretch's objects. It leaves a store that fails to the uploader, which tells of that.
func (a *Archive) checkStored(seal *shelf.Seal) error {
	if seal.StoredIn == "" || a.health.read().StoreProblem != "" {
		return nil
	}
	if err := a.shelf.CheckObjectSizes(seal); errors.Is(err, shelf.ErrDamaged) {
		return err
	}
	return nil
}

// mayBeStored is false for the last minutes. So a restart, which reads those, never waits for the store.
func (a *Archive) mayBeStored(s catalogue.Stretch) bool {
	newestMs := a.lastRead().Newest().StartMs
	return a.config.Store != nil && s.Known() && !a.inLog(s) && (newestMs == 0 || s.StartMs < newestMs-folder.ExpiryMarginMs)
}

// storeFor returns the store as a source of a stretch's seal, if it can have that.
func (a *Archive) storeFor(s catalogue.Stretch) []Blobs {
	if !a.mayBeStored(s) {
		return nil
	}
	return []Blobs{storeSource{a}}
}

type storeSource struct{ *Archive }

func (s storeSource) Get(ctx context.Context, key Key, offset int64, to io.Writer) error {
	folder, err := s.storeFolder()
	if err != nil {
		return err
	}
	name := shelf.ObjectName(folder, s.authorOf(key.StartMs), key.StartMs, key.File, key.Hash)
	err = s.config.Store.Get(ctx, name, offset, bucket.ToEnd, to)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNoBlob
	}
	return err
}

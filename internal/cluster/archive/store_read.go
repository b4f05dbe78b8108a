package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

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
	id, known := h.config.Cluster()
	if !known {
		id, known = h.clusterOfFullLog()
	}
	if !known {
		return "", errors.New("this node does not yet know its cluster")
	}
	return cmp.Or(folderOf(id), authorityPrefix+h.config.Authority), nil
}

// authorityPrefix begins the folder of a cluster that was founded before there were ids.
const authorityPrefix = "authority-"

const clusterPrefix = "cluster-"

// folderOf is empty for such a cluster.
func folderOf(cluster string) string {
	if cluster == "" || cluster == "0" {
		return ""
	}
	return clusterPrefix + cluster
}

// StoredSeals finds the stretches of a cluster's backup in its store. One from before an earlier restore may be in the folder of any
// cluster since then. Its seal is named by its records, so no other history can pass for it.
func StoredSeals(store bucket.Bucket, cluster string) func(context.Context, *shelf.Seal) (shelf.WholeSeal, error) {
	var all []string
	return func(ctx context.Context, own *shelf.Seal) (shelf.WholeSeal, error) {
		if all == nil {
			entries, err := store.List(ctx, "")
			if err != nil {
				return shelf.WholeSeal{}, err
			}
			all = []string{}
			for _, e := range entries {
				if strings.HasPrefix(e.Name, authorityPrefix) || strings.HasPrefix(e.Name, clusterPrefix) {
					all = append(all, e.Name)
				}
			}
		}
		objects := shelf.At("").ReadFrom(func() (context.Context, bucket.Bucket) { return ctx, store })
		folders := append([]string{folderOf(cluster), own.StoredIn, folderOf(own.Cluster)}, all...)
		for i, folder := range folders {
			if folder == "" || slices.Contains(folders[:i], folder) {
				continue
			}
			stored, err := storedSealOf(ctx, store, folder, own)
			if err == nil {
				err = objects.CheckObjectSizes(stored.Seal)
			}
			if !errors.Is(err, shelf.ErrDamaged) {
				return stored, err
			}
		}
		return shelf.WholeSeal{}, shelf.ErrDamaged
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
func storedSealOf(ctx context.Context, store bucket.Bucket, folder string, own *shelf.Seal) (shelf.WholeSeal, error) {
	name := sealObject(folder, own.Sector, own.Entry())
	stored, err := readStoredSeal(ctx, store, name, own.StartMs)
	if err == nil && (!own.Entry().Admits(stored.Entry()) || stored.StoredIn != folder) {
		return shelf.WholeSeal{}, shelf.DamagedObject(name)
	}
	return stored, err
}

func readStoredSeal(ctx context.Context, store bucket.Bucket, name string, startMs int64) (shelf.WholeSeal, error) {
	file, err := bucket.Read(ctx, store, name)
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

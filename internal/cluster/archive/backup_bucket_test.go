package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/internal/cluster/archive/archivetest"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/bucket/buckettest"
)

// namedBucket lets tests that run at once each have a folder.
type namedBucket struct {
	buckettest.Memory
	name string
}

func (b *namedBucket) String() string { return "s3://" + b.name }

func (b *namedBucket) backUp(ctx context.Context, source string) (copied Copied, err error) {
	err = bucket.AsFolder(ctx, b, func(ctx context.Context, dir string) error {
		copied, err = Backup(ctx, []string{source}, In(dir), func() {})
		return err
	})
	return copied, err
}

// failAfter has the bucket go down after so many requests.
func (b *namedBucket) failAfter(requests int) {
	b.SetFault(func(ctx context.Context, method, name string) error {
		if requests--; requests < 0 {
			return buckettest.Down(ctx, method, name)
		}
		return nil
	})
}

func TestABackupInABucketAndItsRestoreGoOnAfterAnyRequestHasFailed(t *testing.T) {
	w, b := newWorld(t, 1), &namedBucket{name: t.Name()}
	w.run(50)
	w.trim()
	r := w.replicas[0]
	r.stop()
	persist := func(try func() error) {
		for requests := 0; ; requests++ {
			b.failAfter(requests)
			if err := try(); err == nil {
				return
			} else if err.Error() != "the store is down" {
				t.Fatalf("after %d requests it says: %v", requests, err)
			}
		}
	}
	persist(func() error { _, err := b.backUp(t.Context(), r.dir); return err })
	b.SetFault(nil)
	damage(&b.Memory, "tracks/"+firstStretch)
	if copied, err := b.backUp(t.Context(), r.dir); err != nil || copied.New != 1 || copied.Present != 2 {
		t.Errorf("the mending of one stretch gives %+v, %v", copied, err)
	}
	w.must(os.RemoveAll(r.dir))
	persist(func() error {
		return bucket.AsFolder(t.Context(), b, func(ctx context.Context, dir string) error {
			_, err := Restore(ctx, In(dir), r.dir, func() {})
			return err
		})
	})
	r.restart()
	r.requireWhole(3)
	r.requireExport(0, endOfTime)
}

func TestABackupReadsFewOfTheSealsThatABucketHasAndMendsWhatThatLacks(t *testing.T) {
	t.Parallel()
	const count = listingStretches + 2*recheckedInBucket
	source, b := t.TempDir(), &namedBucket{name: t.Name()}
	_, writeErr := archivetest.Write(filepath.Join(source, "s1"), count, beginMs)
	own := shelf.At(filepath.Join(source, "s1"))
	starts, _ := own.List()
	storeIn := func(folder string, starts []int64) {
		for _, startMs := range starts {
			seal, _ := own.Seal(startMs)
			next := *seal
			next.StoredIn = folder
			file, err := own.SealFileFor(seal, next, nil)
			writeErr = errors.Join(writeErr, err, own.Reseal(seal, file))
		}
	}
	storeIn("first", starts[70:90])
	_, err := b.backUp(t.Context(), source)
	storeIn("second", starts[80:81])
	if err := errors.Join(writeErr, err, b.Delete(t.Context(), b.Names("tracks/")[100])); err != nil {
		t.Fatal(err)
	}
	unread := b.Names(".seal")
	b.SetFault(func(_ context.Context, _, name string) error {
		unread = slices.DeleteFunc(unread, func(other string) bool { return other == name })
		return nil
	})
	if copied, err := b.backUp(t.Context(), source); err != nil || copied.New != 2 || copied.InStore != 1 || copied.Present != count-2 || len(unread) < recheckedInBucket-6 {
		t.Errorf("it leaves %d seals unread, and gives %+v, %v", len(unread), copied, err)
	}
}

func TestABackupKeepsReportsThatHaveExpiredOnTheNodeEvenIfItsTracksAreDamaged(t *testing.T) {
	w, backup := newWorld(t, 1), t.TempDir()
	w.set(func(c *Config) { c.ReportsFor = time.Second })
	w.run(240)
	r, kept := w.replicas[0], shelf.At(filepath.Join(backup, "s1"))
	_, err := Backup(t.Context(), []string{r.dir}, backup, func() {})
	w.must(errors.Join(err, w.age()))
	w.flipBit(kept.Path(beginMs, shelf.TracksFile), 0.5)
	_, err = Backup(t.Context(), []string{r.dir}, backup, func() {})
	if seal, _ := kept.Seal(beginMs); !errors.Is(err, ErrIncomplete) || seal.ReportsExpired || r.hasFile(beginMs, shelf.TableFile) {
		t.Errorf("the second backup gives %v", err)
	}
}

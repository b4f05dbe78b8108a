package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/bucket/buckettest"
	"coastpic/internal/trail"
)

// damage changes the last byte of each object whose name contains some text.
func damage(store *buckettest.Memory, containing string) {
	store.Change(func(objects map[string][]byte) {
		for name, content := range objects {
			if strings.Contains(name, containing) {
				objects[name] = append(slices.Clone(content[:len(content)-1]), content[len(content)-1]+1)
			}
		}
	})
}

var firstStretch = strconv.Itoa(beginMs)

// storingWorld has run until its first minute or more is due to be only in a store.
func storingWorld(t *testing.T, replicas int) (*world, *buckettest.Memory) {
	w, store := newWorld(t, replicas), new(buckettest.Memory)
	w.settings = func(c *Config) { c.Store = store }
	w.set(w.settings)
	w.run(280)
	return w, store
}

func (r *testReplica) requireThePast() {
	r.world.Helper()
	r.requirePictures(beginMs, beginMs+84_000)
	r.requireExport(0, endOfTime)
	r.requireTrail(beginMs+5000, beginMs+150_000)
	_, err := r.Stored(r.world.Context(), beginMs+20_000, Newest)
	r.world.must(err)
	_, err = r.WatchAfter(r.world.Context(), beginMs+20_000)
	r.world.must(err)
}

func TestAllThePastComesFromTheStoreAlsoToEmptiedNodes(t *testing.T) {
	w, store := storingWorld(t, 2)
	w.age()
	seals, checkpoints := store.Names(".seal"), store.Names("checkpoints/")
	if len(seals) != 5 || len(checkpoints) != 1 || len(store.Names("")) != 16 {
		t.Errorf("the store has %v", store.Names(""))
	}
	first, second := w.replicas[0], w.replicas[1]
	first.requireThePast()
	first.requireWhole(18)

	second.stop()
	w.must(os.RemoveAll(second.dir))
	for _, seconds := range first.secondsWith(func(s *shelf.Seal) bool { return s.StoredIn != "" }) {
		w.must(first.shelf.Remove(beginMs + 1000*seconds))
	}
	second.restart()
	second.requireThePast()
	for _, r := range w.replicas {
		r.repair()
		if r.whole() != nil || !r.shelf.Has(beginMs) || r.hasFile(beginMs, shelf.TableFile) || r.hasFile(beginMs, shelf.TracksFile) {
			t.Errorf("%s should have just the seal of its first stretch: %v", r.name, r.whole())
		}
	}
}

func TestNoCopyLeavesADiskUntilTheStoreHasGivenItBack(t *testing.T) {
	w, store := storingWorld(t, 1)
	r := w.replicas[0]
	refusing := func(refused, containing string) buckettest.Fault {
		return func(_ context.Context, method, name string) error {
			if method == refused && strings.Contains(name, containing) {
				return errors.New("access denied")
			}
			return nil
		}
	}
	spoiling := func(containing string) buckettest.Fault {
		return func(context.Context, string, string) error { damage(store, containing); return nil }
	}
	for i, fault := range []buckettest.Fault{
		buckettest.Down, refusing("PUT", ".seal"), refusing("GET", ".parquet"),
		spoiling("tracks/"), spoiling("checkpoints/"), spoiling("T22/" + firstStretch),
	} {
		store.SetFault(fault)
		err := w.ageAndStore()
		if err == nil || r.status().StoreProblem == "" || len(r.secondsWith(func(s *shelf.Seal) bool { return s.StoredIn != "" })) > 0 {
			t.Fatalf("with fault %d it says %v", i, err)
		}
	}
	r.requireExport(0, endOfTime)
	store.SetFault(nil)
	if w.age(); r.status().StoreProblem != "" || r.hasFile(beginMs, shelf.TableFile) {
		t.Errorf("it has not gone on: %+v", r.status())
	}
	r.requireThePast()
}

func TestWhileTheStoreIsDownOldHistoryIsNeitherAnsweredNorGivenUp(t *testing.T) {
	w, store := storingWorld(t, 2)
	w.age()
	r := w.replicas[0]
	store.SetFault(func(context.Context, string, string) error { t.Error("a restart waits for the store"); return nil })
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.restart()
	store.SetFault(buckettest.Down)
	_, pictureErr := r.Cut(t.Context(), beginMs+20_000, Newest)
	_, exportErr := r.exportedBetween(0, endOfTime)
	_, trailErr := r.Sightings(t.Context(), trail.Question{MMSI: firstMMSI, FromMs: beginMs, ToMs: w.nowMs})
	for _, err := range []error{pictureErr, exportErr, trailErr} {
		if err == nil || errors.Is(err, ErrNotKept) || !strings.Contains(err.Error(), "it is down") {
			t.Errorf("a reader is told %v", err)
		}
	}
	r.repair()
	if r.scrub(t.Context()); r.whole() != nil || len(r.status().LostMs) > 0 {
		t.Errorf("its status is %+v", r.status())
	}
	store.SetFault(nil)
	r.requireThePast()
}

func TestAnObjectThatIsLostIsMendedFromAPeerOrElseToldOf(t *testing.T) {
	w, store := storingWorld(t, 2)
	r := w.replicas[0]
	lose := func() {
		w.must(store.Delete(t.Context(), store.Names("tracks/" + firstStretch)[0]))
		r.scrub(t.Context())
	}
	w.replicas[1].config.LocalFor = time.Hour
	w.age()
	if lose(); len(r.status().LostMs) > 0 || r.hasFile(beginMs, shelf.TracksFile) {
		t.Errorf("its status is %+v", r.status())
	}
	w.replicas[1].config.LocalFor = 0
	w.age()
	r.requireTrail(beginMs+5000, beginMs+50_000)

	if lose(); !slices.Equal(r.status().LostMs, []int64{beginMs}) {
		t.Errorf("its status is %+v", r.status())
	}
	damage(store, "tracks/")
	_, err := r.Sightings(t.Context(), trail.Question{MMSI: firstMMSI, FromMs: beginMs + 30_000, ToMs: w.nowMs})
	if !errors.Is(err, shelf.ErrDamaged) {
		t.Errorf("a trail through damaged objects gives %v", err)
	}
}

func TestReportsAndThenAllElseExpireFromTheStore(t *testing.T) {
	w, store := storingWorld(t, 2)
	w.run(60)
	w.set(func(c *Config) { c.ReportsFor = 9 * time.Minute }) // too short to be thinned
	w.replicas[1].config.LocalFor = time.Hour
	w.age()
	whole := store.Names(firstStretch)
	w.set(func(c *Config) { c.ReportsFor = time.Minute })
	w.age()
	left := store.Names(firstStretch)
	if gone := slices.DeleteFunc(whole, func(name string) bool { return slices.Contains(left, name) }); len(left) != 3 || len(gone) != 2 {
		t.Errorf("the reports and the full checkpoint should be gone, and the store has %v", left)
	}
	for _, r := range w.replicas {
		r.requireOnlyTracksAtFirst()
	}

	w.replicas[0].config.Retention = time.Minute
	if w.age(); !slices.Equal(store.Names(firstStretch), left) {
		t.Error("one replica's setting has deleted from the store")
	}
	w.replicas[1].config.Retention = time.Minute
	if w.age(); len(store.Names(firstStretch)) > 0 {
		t.Errorf("the store still has %v", store.Names(firstStretch))
	}
	w.replicas[0].requireExport(w.nowMs-200_000, endOfTime)
}

// As for a trial of the backups, with the same settings file.
func TestARestoredClusterCopiesAnothersObjectsAndNeverDeletesThem(t *testing.T) {
	w, store := storingWorld(t, 1)
	w.age()
	r, theirs, backup := w.replicas[0], store.Names(""), t.TempDir()
	r.stop()
	copied, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	if copied.OnlySeals != 5 {
		t.Errorf("the backup says that it has only the seals of %d stretches", copied.OnlySeals)
	}
	w.must(errors.Join(err, os.RemoveAll(r.dir)))
	_, err = backups.Restore(t.Context(), backup, r.dir, nil, func() {})
	w.must(err)
	w.settings = func(c *Config) { c.Store, c.Cluster = store, func() (string, bool) { return "restored", true } }
	r.restart()
	r.requireThePast()

	w.age()
	store.SetFault(func(_ context.Context, method, name string) error {
		if !strings.HasPrefix(name, "cluster-restored/") {
			t.Errorf("it still needs, or changes, the other's folder: %s %s", method, name)
		}
		return nil
	})
	r.requireThePast()
	r.stop()
	_, err = backups.Take(t.Context(), []string{r.dir}, backup, func() {}) // and nor does the backup need it now
	w.must(errors.Join(err, os.RemoveAll(r.dir)))
	_, err = backups.Restore(t.Context(), backup, r.dir, nil, func() {})
	w.must(err)
	r.restart()
	r.requireExport(0, endOfTime)

	r.config.Retention = time.Second
	if w.age(); !slices.Equal(store.Names("authority-"), theirs) || len(store.Names("restored/s1/2023-11-14T22/"+firstStretch)) > 0 {
		t.Errorf("the store has %v", store.Names(""))
	}
}

func TestASurveyFindsInTheStoreTheHoursThatEveryDiskHasLost(t *testing.T) {
	w, store := newWorld(t, 1), new(buckettest.Memory)
	w.settings = func(c *Config) { c.Store = store }
	w.set(w.settings)
	w.run(50)
	w.nowMs += 2 * catalogue.HourMs
	w.run(230)
	r := w.replicas[0]
	r.newIndexer().pass(t.Context())
	w.age()
	for startMs := int64(beginMs); startMs < beginMs+60_000; startMs += stretchMs {
		w.must(r.shelf.Remove(startMs))
	}
	w.must(r.shelf.KeepIndexes(nil))
	r.restart()
	if _, err := r.exportedBetween(0, endOfTime); err == nil {
		t.Fatal("the hour has not been lost")
	}
	for _, fault := range []buckettest.Fault{buckettest.Down, nil} {
		store.SetFault(fault)
		if err := r.logSurvey(t.Context(), r.lastRead()); (err == nil) != (fault == nil) {
			t.Fatalf("the survey gives %v", err)
		}
	}
	r.requireExport(0, endOfTime)
	r.requirePictures(beginMs, beginMs+35_000)
}

func TestWhatTheRepairBringsLaterLeavesTheDiskToo(t *testing.T) {
	w, _ := storingWorld(t, 2)
	w.trim()
	r := w.replicas[0]
	w.must(r.shelf.Remove(beginMs))
	w.replicas[1].stop()
	task, uploader := &repair{Archive: r.Archive}, r.newUploader()
	task.pass(t.Context())
	w.expire()
	w.must(uploader.pass(t.Context()))
	w.replicas[1].start()
	if task.pass(t.Context()); !r.hasFile(beginMs, shelf.TableFile) {
		t.Fatal("the repair has not copied it")
	}
	if w.must(uploader.pass(t.Context())); r.hasFile(beginMs, shelf.TableFile) {
		t.Error("it stays on the disk")
	}
}

func TestAnEmptiedNodeIsWholeOnceItLacksOnlyWhatTheStoreHas(t *testing.T) {
	for name, fault := range map[string]buckettest.Fault{"it lists": nil, "it is down": buckettest.Down} {
		t.Run(name, func(t *testing.T) {
			w, store := storingWorld(t, 2)
			w.set(func(c *Config) { c.LocalFor = time.Hour })
			w.age()
			r := w.replicas[0]
			w.must(r.shelf.Remove(beginMs))
			w.replicas[1].stop() // so nothing can be copied
			store.SetFault(func(ctx context.Context, method, name string) error {
				if method == "GET" || fault != nil {
					return buckettest.Down(ctx, method, name)
				}
				return nil
			})
			task := &repair{Archive: r.Archive}
			task.pass(t.Context())
			if (r.whole() == nil) != (fault == nil) || r.status().Lacking != 1 {
				t.Errorf("it lacks %d stretches, and says %v", r.status().Lacking, r.whole())
			}
			w.replicas[1].start()
			task.pass(t.Context())
			if r.whole() != nil || !r.hasFile(beginMs, shelf.TableFile) {
				t.Errorf("it has not gone on copying: %v", r.whole())
			}
		})
	}
}

// hanging is a store that answers no read.
type hanging struct {
	bucket.Bucket
	waiting chan<- struct{}
	ends    <-chan struct{}
}

func (h hanging) Get(context.Context, string, int64, int64, io.Writer) error {
	select {
	case h.waiting <- struct{}{}:
	default:
	}
	<-h.ends
	return bucket.ErrFailed
}

// H-2042
func TestAStoreThatHangsHoldsUpNoSearchOfTheDisk(t *testing.T) {
	w, store := storingWorld(t, 1)
	w.age()
	r, waiting, ends := w.replicas[0], make(chan struct{}, concurrentSearches), make(chan struct{})
	r.config.Store = hanging{store, waiting, ends}
	var searches sync.WaitGroup
	defer searches.Wait()
	defer close(ends)
	for i := range int64(concurrentSearches) {
		searches.Go(func() { _, _ = r.Stored(t.Context(), beginMs+5000+i*stretchMs, 0) }) // it fails in the end
		<-waiting
	}
	_, err := r.Stored(t.Context(), w.nowMs-90_000, 0)
	w.must(err)
}

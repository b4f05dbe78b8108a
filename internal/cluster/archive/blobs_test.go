package archive

import (
	"context"
	"io"
	"os"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket/buckettest"
)

// haltingStore falls silent after so many bytes, if that is set.
type haltingStore struct {
	buckettest.Memory
	bytesAtOnce, sent int
}

func (s *haltingStore) Get(ctx context.Context, name string, offset, length int64, to io.Writer) error {
	if _, onlyHead := to.(*headWriter); onlyHead || s.bytesAtOnce == 0 {
		return s.Memory.Get(ctx, name, offset, length, to)
	}
	return s.Memory.Get(ctx, name, offset, length, writerFunc(func(rest []byte) (int, error) {
		sent, err := to.Write(rest[:min(len(rest), s.bytesAtOnce)])
		s.sent += sent
		if err == nil && sent < len(rest) {
			return sent, errSilent
		}
		return sent, err
	}))
}

// worldWithAStore has its first stretch only there, in the files that a peer would give, and returns the size of those.
func worldWithAStore(t *testing.T) (r *testReplica, store *haltingStore, bytes int64) {
	w := newWorld(t, 1)
	w.run(220)
	w.trim()
	r, store = w.replicas[0], new(haltingStore)
	seal, err := r.shelf.Seal(beginMs)
	w.must(err)
	r.config.Store = store
	folder, _ := r.storeFolder()
	files := seal.Files()
	files[shelf.SealFile] = shelf.Part{}
	for file := range files {
		content, err := os.ReadFile(r.shelf.Path(beginMs, file))
		w.must(err)
		w.must(r.put(t.Context(), shelf.ObjectName(folder, r.id, beginMs, file, r.keyOf(seal.Entry(), seal, file).Hash), content))
	}
	w.must(r.shelf.Remove(beginMs))
	return r, store, seal.Bytes()
}

func TestWhatNoNodeHasComesFromTheStoreUnlessItIsDamagedThere(t *testing.T) {
	r, store, _ := worldWithAStore(t)
	r.requireExport(0, endOfTime)
	r.requireWhole(14)

	r.world.must(r.shelf.Remove(beginMs))
	damage(&store.Memory, "")
	if _, err := r.exportedBetween(0, endOfTime); !nobodyHas(err) || r.shelf.Has(beginMs) {
		t.Errorf("an export gives %v", err)
	}
}

func TestACopyThatIsInterruptedGoesOnWhereItStopped(t *testing.T) {
	r, store, bytes := worldWithAStore(t)
	store.bytesAtOnce = int(bytes / 10)
	task, passes := &repair{Archive: r.Archive}, 0
	for ; !r.shelf.Has(beginMs) && passes < 20; passes++ {
		task.pass(t.Context())
	}
	r.world.must(r.whole())
	if r.requireWhole(14); passes < 5 || int64(store.sent) != bytes {
		t.Errorf("a stretch of %d bytes took %d, in %d passes", bytes, store.sent, passes)
	}
}

package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
)

// memoryStore stands for a store outside the cluster.
type memoryStore struct {
	files map[string][]byte
	// If bytesAtOnce is set, it falls silent after so many.
	bytesAtOnce, sent int
}

func (s *memoryStore) Get(_ context.Context, key Key, offset int64, to io.Writer) error {
	file, kept := s.files[key.String()]
	if !kept {
		return ErrNoBlob
	}
	rest := file[offset:]
	if _, onlyHead := to.(*headWriter); onlyHead || s.bytesAtOnce == 0 {
		_, err := to.Write(rest)
		return err
	}
	sent, err := to.Write(rest[:min(len(rest), s.bytesAtOnce)])
	if s.sent += sent; err == nil && sent < len(rest) {
		return errSilent
	}
	return err
}

// worldWithAStore has its first stretch only there, and returns the size of that.
func worldWithAStore(t *testing.T) (r *testReplica, store *memoryStore, bytes int64) {
	w := newWorld(t, 1)
	w.run(100)
	w.trim()
	r, store = w.replicas[0], &memoryStore{files: map[string][]byte{}}
	w.must(r.Files(t.Context(), 0, func(key Key, path string) (err error) {
		store.files[key.String()], err = os.ReadFile(path)
		return err
	}))
	seal, err := r.shelf.Seal(beginMs)
	w.must(errors.Join(err, r.shelf.Remove(beginMs)))
	r.config.Store = store
	return r, store, seal.Bytes()
}

func TestWhatNoNodeHasComesFromTheStoreUnlessItIsDamagedThere(t *testing.T) {
	r, store, _ := worldWithAStore(t)
	r.requireExport(0, endOfTime)
	r.requireWhole(6)

	r.world.must(r.shelf.Remove(beginMs))
	for _, file := range store.files {
		file[len(file)-1]++
	}
	if _, err := r.exportedBetween(0, endOfTime); !nobodyHas(err) || r.shelf.Has(beginMs) {
		t.Errorf("an export gives %v", err)
	}
}

func TestACopyThatIsInterruptedGoesOnWhereItStopped(t *testing.T) {
	r, store, bytes := worldWithAStore(t)
	store.bytesAtOnce = int(bytes / 10)
	task, passes := &repair{Archive: r.Archive}, 0
	for ; r.whole() != nil && passes < 20; passes++ {
		task.pass(t.Context())
	}
	if r.requireWhole(6); passes < 5 || int64(store.sent) != bytes {
		t.Errorf("a stretch of %d bytes took %d, in %d passes", bytes, store.sent, passes)
	}
}

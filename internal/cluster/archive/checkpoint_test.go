package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

func (r *testReplica) checkpointPath(startMs int64) string {
	seal, err := r.shelf.Seal(startMs)
	r.world.must(err)
	for file := range seal.Files() {
		if file.IsCheckpoint() {
			return r.shelf.Path(startMs, file)
		}
	}
	r.world.Fatalf("stretch %d has no checkpoint", startMs)
	return ""
}

func TestADamagedCheckpointIsNeverReadAndIsRepaired(t *testing.T) {
	w := newWorld(t, 2)
	w.run(70)
	r, startMs := w.replicas[0], int64(beginMs+stretchMs)
	for name, harm := range map[string]func(path string){
		"a bit":     func(path string) { w.flipBit(path, 0.7) },
		"cut short": func(path string) { w.must(os.Truncate(path, 10)) }, // just after the stream's header
		"deleted":   func(path string) { w.must(os.Remove(path)) },
	} {
		harm(r.checkpointPath(startMs))
		seal, err := r.shelf.Seal(startMs)
		w.must(err)
		_, err = r.shelf.State(seal, seal.Checkpoints[0])
		if !errors.Is(err, shelf.ErrDamaged) || !errors.Is(r.shelf.Check(seal), shelf.ErrDamaged) {
			t.Errorf("%s: a read says %v, and a check %v", name, err, r.shelf.Check(seal))
		}
		r.leftovers.dropIdle(0)
		cut, err := r.Cut(t.Context(), startMs+8000, sector.FinalRevision)
		w.must(err)
		w.requireServed(cut)
		files, _ := filepath.Glob(filepath.Join(r.dir, r.id, "*", "checkpoints", "*"))
		if !r.shelf.Has(startMs) || len(files) != r.count(0, endOfTime) {
			t.Errorf("%s: %d stretches have these checkpoints: %v", name, r.count(0, endOfTime), files)
		}
	}
}

func TestCheckpointsThatNoSealTakesAreDeleted(t *testing.T) {
	w := newWorld(t, 2)
	late := w.replicas[1]
	late.stop()
	w.run(100)
	late.start() // it computes every stretch, and takes some from its peer
	w.run(25)
	w.run(15)
	w.eventually("only the open stretch has drafts", func() bool {
		drafts, _ := os.ReadDir(filepath.Join(late.dir, late.id, "drafts"))
		return len(drafts) <= 3
	})
}

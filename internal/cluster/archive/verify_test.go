package archive

import (
	"os"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

var tick sector.Record

// forge rewrites a stretch with one record changed or some pictures left out, and with checksums to match.
func (r *testReplica) forge(startMs int64, dropPictures int, change func(*table.Entry)) {
	w := r.world
	seal, err := r.shelf.Seal(startMs)
	w.must(err)
	digests, err := r.shelf.Digests(seal)
	w.must(err)
	var checkpoints []*shelf.Checkpoint
	for _, part := range seal.Checkpoints {
		state, err := r.shelf.State(seal, part)
		w.must(err)
		checkpoint, err := r.shelf.CheckpointOf(part.TimeMs, state)
		w.must(err)
		defer checkpoint.Discard()
		checkpoints = append(checkpoints, checkpoint)
	}
	file, err := r.openTable(w.Context(), startMs)
	w.must(err)
	entries, err := file.Entries(0)
	w.must(err)
	draft, err := r.shelf.NewDraft()
	w.must(err)
	defer draft.Discard()
	forged := table.NewWriter(draft, func() {})
	for _, entry := range entries {
		if scan := entry.Record.Scan; scan != nil && scan.Site == "a" && scan.TimeMs == startMs+5000 && entry.Verdicts[0] == api.Accepted {
			change(&entry)
		}
		w.must(forged.Add(entry))
	}
	w.must(forged.Close())
	pictures, err := r.readPictures(w.Context(), seal, shown.Selection{}, func() {})
	w.must(err)
	tracks, err := r.shelf.NewDraft()
	w.must(err)
	defer tracks.Discard()
	w.must(shown.Write(tracks, pictures[dropPictures:], func() {}))
	w.must(r.shelf.Put(seal, draft, tracks, digests, checkpoints...))
}

func TestVerifyCatchesAPlantedChange(t *testing.T) {
	const startMs = beginMs + stretchMs
	plants := map[string]struct {
		plant func(*testReplica)
		words string
	}{
		"a centimetre": {func(r *testReplica) {
			r.forge(startMs, 0, func(e *table.Entry) {
				for i := range e.Reports() {
					e.Reports()[i].Lat += 1e-7
				}
			})
		}, "recomputes as"},
		"a verdict":           {func(r *testReplica) { r.forge(startMs, 0, func(e *table.Entry) { e.Verdicts[0] = api.Late }) }, "other verdicts"},
		"a picture":           {func(r *testReplica) { r.forge(startMs, 1, func(*table.Entry) {}) }, "stored tracks"},
		"a bit of the tracks": {func(r *testReplica) { r.world.flipBit(r.shelf.Path(startMs, shelf.TracksFile), 0.5) }, "checksum"},
		"a bit":               {func(r *testReplica) { r.world.flipBit(r.shelf.Path(startMs, shelf.TableFile), 0.5) }, "checksum"},
		"a stretch":           {func(r *testReplica) { r.world.must(r.shelf.Remove(startMs)) }, "missing"},
	}
	for name, p := range plants {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.run(95)
			r := w.replicas[0]
			r.requireWhole(6)
			p.plant(r)
			a := Open(Config{Dir: r.dir, Layout: testLayout}).Sector(0)
			v := a.Verify(t.Context(), a.Stretches(0, endOfTime), func() {})
			if !strings.Contains(strings.Join(v.Problems, "\n"), p.words) {
				t.Errorf("verification gives %+v", v)
			}
		})
	}
}

func TestAForgedPictureIsNotServed(t *testing.T) {
	w := newWorld(t, 1)
	w.run(65)
	r := w.replicas[0]
	r.forge(beginMs, 0, func(e *table.Entry) { e.Reports()[0].Lat += 1e-3 })
	if _, err := r.Cut(t.Context(), beginMs+5000, Newest); err == nil {
		t.Error("it was served")
	}
}

func TestARestoredBackupGoesOnWhereItEnded(t *testing.T) {
	w := newWorld(t, 2)
	backup, progress := t.TempDir(), func() {}
	sources := []string{w.replicas[0].dir, w.replicas[1].dir}
	w.run(65)
	w.flipBit(w.replicas[0].shelf.Path(beginMs, shelf.TableFile), 0.5)
	if _, err := backups.Take(t.Context(), sources[:1], backup, progress); err == nil {
		t.Fatal("a damaged stretch was backed up without a word")
	}
	w.run(25)
	w.append(w.nowMs, tick) // closes the sixth stretch, and is all that the backup lacks
	w.run(0)
	copied, err := backups.Take(t.Context(), sources, backup, progress)
	if err != nil || copied.New != 3 || copied.Present != 3 {
		t.Fatalf("the second backup gives %+v, %v", copied, err)
	}

	w.restore(backup)
	w.run(35)
	w.replicas[0].requireWhole(8)
	w.replicas[0].requireStored(beginMs, w.nowMs)
	w.replicas[0].requireExport(0, endOfTime)
}

// restore loses the log and every disk, and starts again from a backup.
func (w *world) restore(backup string) {
	for _, r := range w.replicas {
		r.stop()
		w.must(os.RemoveAll(r.dir))
		_, err := backups.Restore(w.Context(), backup, r.dir, nil, func() {})
		w.must(err)
	}
	firsts, err := backups.FirstSequences(w.replicas[0].dir)
	w.must(err)
	w.newLog(firsts[w.layout.Sectors[0].ID])
	for _, r := range w.replicas {
		r.start()
	}
}

// history.md: "Of history from before an upgrade, verify checks only the checksums." The stretch of the upgrade begins with such records.
func TestVerifyPassesASoundHistoryWithASiteAddedBeforeAnUpgrade(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(5)
	w.addSite("c")
	w.run(50)
	r.stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	w.restartUnder(w.layout)
	w.run(40)

	offline := Open(Config{Dir: r.dir, Layout: w.layout}).Sector(0) // as the command does
	if v := offline.Verify(t.Context(), offline.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Pictures == 0 {
		t.Errorf("verification gives %+v", v)
	}
}

package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/trail"
)

func (w *world) flipBit(path string, fraction float64) {
	content, err := os.ReadFile(path)
	w.must(err)
	content[int(fraction*float64(len(content)-1))] ^= 4
	w.must(os.WriteFile(path, content, 0o600))
}

func (r *testReplica) requireWhole(stretches int) {
	r.world.Helper()
	starts := r.Stretches(0, endOfTime)
	if v := r.Verify(r.world.Context(), starts, func() {}); len(v.Problems) > 0 || len(starts) != stretches {
		r.world.Fatalf("%s should have %d sound stretches, and has %v: %+v", r.name, stretches, starts, v)
	}
}

func TestTheLogIsTrimmedOnlyBehindAMajority(t *testing.T) {
	w := newWorld(t, 3)
	w.replicas[1].stop()
	w.replicas[2].stop()
	w.run(100)
	if first := w.trim(); first != 1 {
		t.Fatalf("trimmed to %d with one copy of three", first)
	}
	second := w.replicas[1]
	second.start()
	second.follow()
	w.list() // so the catalogue has its offer
	w.flipBit(second.shelf.Path(beginMs, shelf.TableFile), 0.5)
	relent := second.refuseNewFiles() // or it would repair that at once
	if first := w.trim(); first != 1 {
		t.Fatalf("trimmed to %d with one whole copy and one damaged", first)
	}
	relent()
	if first := w.trim(); first == 1 {
		t.Fatal("not trimmed with two whole copies")
	}
}

func TestTheLogKeepsAListedStretchWhoseCopiesHaveAllBeenDamagedSince(t *testing.T) {
	w := newWorld(t, 2)
	w.run(50)
	for _, r := range w.replicas {
		w.flipBit(r.shelf.Path(beginMs, shelf.TableFile), 0.5)
	}
	if first := w.trim(); first != 1 || w.replicas[0].lastRead().Count() == 0 {
		t.Errorf("trimmed to %d", first)
	}
}

func TestARestartGivesTheSameVerdictsAndPictures(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	for _, seconds := range []int{5, 26, 150, 29, 1, 40} {
		w.run(seconds)
		w.trim()
		r.stop()
		r.start()
	}
	w.run(10)
	r.requireExport(0, endOfTime)
	r.requireExport(beginMs+40_000, beginMs+40_000) // with repeats that were logged minutes later
	r.requireWhole(17)
}

func TestARestartReadsOnlyRecentHistory(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(245)
	w.trim()
	w.must(r.shelf.Remove(beginMs + stretchMs))
	r.stop()
	r.start()
	w.run(15)
	err := r.Reports(t.Context(), table.Selection{FromMs: 0, ToMs: endOfTime, Within: anywhere}, func(*api.LoggedReport) error { return nil })
	if !errors.Is(err, errMissing) {
		t.Errorf("an export over a lost stretch gives %v, and must not pass over it in silence", err)
	}
	r.requireExport(beginMs+100_000, endOfTime)
	r.scrub(t.Context())
	if lost := r.Status().Sectors[0].LostMs; !slices.Equal(lost, []int64{beginMs + stretchMs}) {
		t.Errorf("the status lists %v as lost", lost)
	}
}

func TestAnEmptyDiskIsFilledFromThePeersAfterATrim(t *testing.T) {
	w := newWorld(t, 3)
	r := w.replicas[2]
	w.run(20)
	r.stop()
	w.must(os.RemoveAll(r.dir))
	w.run(260)
	w.trim()
	r.start()
	w.run(25)
	cut, err := r.Cut(t.Context(), beginMs+45_000, 0) // before the scrub has fetched it
	w.must(err)
	w.requireServed(cut)
	r.scrub(t.Context())
	r.requireWhole(20)
	r.requireExport(0, endOfTime)
}

func TestANodeThatLacksHistoryAndIsCutOffSaysSo(t *testing.T) {
	w := newWorld(t, 3)
	w.run(125)
	w.trim()
	r := w.replicas[0]
	w.must(r.shelf.Remove(beginMs))
	w.replicas[1].stop()
	w.replicas[2].stop()
	if err := r.Reports(t.Context(), table.Selection{FromMs: 0, ToMs: endOfTime, Within: anywhere}, func(*api.LoggedReport) error { return nil }); !errors.Is(err, errMissing) {
		t.Errorf("an export gives %v", err)
	}
	if _, err := r.Cut(t.Context(), beginMs+5000, 0); !errors.Is(err, errMissing) {
		t.Errorf("a picture gives %v", err)
	}
}

func TestDamageIsRepairedFromAPeer(t *testing.T) {
	w := newWorld(t, 3)
	w.run(125)
	w.trim()
	r := w.replicas[2]
	damages := map[string]func(path string){
		"first bit":  func(path string) { w.flipBit(path, 0) },
		"middle bit": func(path string) { w.flipBit(path, 0.5) },
		"last bit":   func(path string) { w.flipBit(path, 1) },
		"cut":        func(path string) { w.must(os.Truncate(path, 200)) },
		"deleted":    func(path string) { w.must(os.Remove(path)) },
	}
	for name, damage := range damages {
		for _, file := range []shelf.File{shelf.TableFile, shelf.SealFile} {
			for _, startMs := range []int64{beginMs, beginMs + 2*stretchMs} {
				repairs := r.health.read().Repairs
				damage(r.shelf.Path(startMs, file))
				r.scrub(t.Context())
				if r.health.read().Repairs != repairs+1 {
					t.Fatalf("the scrub missed: %s of %s", name, file)
				}
			}
			damage(r.shelf.Path(beginMs+stretchMs, file))
			r.requireExport(0, endOfTime) // a reader repairs what it needs
			r.scrub(t.Context())
		}
	}
	for _, damage := range damages {
		damage(r.shelf.Path(beginMs, shelf.TracksFile))
		r.scrub(t.Context())
		r.requireWhole(8)
	}
	// The first peer's copy is no better.
	w.flipBit(w.replicas[0].shelf.Path(beginMs, shelf.TableFile), 0.3)
	w.flipBit(r.shelf.Path(beginMs, shelf.TableFile), 0.6)
	r.scrub(t.Context())
	r.requireWhole(8)
}

func TestWhatADiskRefusesStaysInTheLogAndIsWrittenLater(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(35)
	drafts := filepath.Join(r.dir, r.id, "drafts")
	// The writer may make the folder again between the two steps.
	w.eventually("a file stands in the folder's place", func() bool {
		return os.RemoveAll(drafts) == nil && os.WriteFile(drafts, nil, 0o600) == nil
	})
	r.blocked = true
	w.run(100)
	w.eventually("the status tells of it", func() bool { return r.health.read().Problem != "" })
	w.trim()
	r.requireExport(0, endOfTime)
	w.must(os.Remove(drafts))
	w.eventually("it catches up", func() bool {
		w.append(w.nowMs, tick)
		r.follow()
		return r.shelf.Has(beginMs + 7*stretchMs)
	})
	r.blocked = false
	w.run(30)
	w.trim()
	r.requireWhole(10)
	r.requireExport(0, endOfTime)
}

func TestNothingExpiresBeforeTheRetention(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(400)
	w.trim()
	r.expire(t.Context()) // by the wall clock all of it is years old
	r.requireWhole(26)
	r.config.Retention = time.Minute
	r.expire(t.Context())
	if r.shelf.Has(beginMs) {
		t.Fatal("nothing expired")
	}
	cut, err := r.Cut(t.Context(), w.nowMs-60_000, 0)
	w.must(err)
	w.requireServed(cut)
	r.requireExport(w.nowMs-60_000, endOfTime)
	if _, err := r.Cut(t.Context(), beginMs+5000, 0); !errors.Is(err, ErrNotKept) {
		t.Errorf("an expired second gives %v", err)
	}
	r.scrub(t.Context())
	if lost := r.health.read().LostMs; lost != nil {
		t.Errorf("expired stretches %v count as lost", lost)
	}
	r.stop()
	r.start()
	w.run(15)
	if v := r.Verify(t.Context(), r.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Pictures == 0 {
		t.Errorf("after expiry, verification gives %+v", v)
	}
}

func TestAnEmptyDiskStartsWithoutTheOldStretches(t *testing.T) {
	w := newWorld(t, 2)
	w.run(205)
	r := w.replicas[1]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.start()
	if copied := slices.Collect(r.shelf.From(0)); len(copied) != 1 {
		t.Errorf("it waited for the stretches %v", copied)
	}
	w.run(10)
	r.scrub(t.Context())
	r.requireWhole(14)
}

func TestAStretchThatIsLostEverywhereIsNamedAsAGapUntilItIsPutBack(t *testing.T) {
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("before a restore: ", restored), func(t *testing.T) {
			const lostMs = beginMs + stretchMs
			w := newWorld(t, 1)
			r, whole := w.replicas[0], t.TempDir()
			w.run(240)
			w.append(w.nowMs, tick)
			w.run(0)
			w.trim()
			_, err := backups.Take(t.Context(), []string{r.dir}, whole, func() {})
			w.must(errors.Join(err, r.shelf.Remove(lostMs)))
			if restored { // which leaves no catalogue
				next := r.ownNewest().LastSequence + 1
				r.stop()
				w.newLog(next)
				r.start()
			}
			w.run(20)
			gaps := func() []catalogue.Gap {
				r.scrub(t.Context())
				r.newIndexer().pass(t.Context())
				return Summarize([]Status{r.Status()})[0].Gaps
			}
			if got := gaps(); len(got) != 1 || got[0].FromMs < lostMs-1000 || got[0].FromMs > lostMs || got[0].ToMs < lostMs+stretchMs-1 || got[0].ToMs > lostMs+stretchMs+1000 {
				t.Errorf("the gaps are %+v", got)
			}
			q := trail.Question{MMSI: firstMMSI, FromMs: beginMs + 2000, ToMs: beginMs + 60_000}
			found, err := r.Sightings(t.Context(), q)
			found.DueMs = w.nowMs
			if _, lacks := found.Trail(q); err != nil || len(lacks) != 1 || lacks[0].Why != api.NotKept {
				t.Errorf("a trail lacks %+v: %v", lacks, err)
			}

			w.must(r.shelf.NewTransfer(r.id, lostMs).Run(func(*shelf.Seal) error { return nil }, shelf.At(filepath.Join(whole, r.id)).Fetch(lostMs)))
			if got := gaps(); len(got) > 0 {
				t.Errorf("once it is back, the gaps are %+v", got)
			}
			r.requireExport(0, endOfTime)
		})
	}
}

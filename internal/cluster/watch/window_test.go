package watch

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/spill"
	"coastpic/internal/sector"
)

func TestAWindowLetsGoOfCutsAndThenOfPictures(t *testing.T) {
	w := newWindow()
	w.setCurrent(true)
	picture := make([]byte, windowBudgetBytes/40)
	for second := range 100 {
		for revision := range 11 {
			w.add([]Cut{{Version: versionOf(second-revision, revision), Picture: func() (*api.Picture, []byte) { return nil, picture }}})
		}
		w.shrink()
	}
	if w.keepMs < 19_900 || w.keepMs > 20_000 {
		t.Errorf("a budget of 40 pictures lasts %d ms", w.keepMs)
	}
	for s, c := range w.held {
		if s.dueMs() < firstMs+79_000 {
			t.Errorf("revision %d of %d is still held", s.revision(), s.timeMs())
		}
		if c.tiles[0].cut != nil && s.dueMs() <= firstMs+99_000-holdMs {
			t.Errorf("revision %d of %d still pins its step", s.revision(), s.timeMs())
		}
	}
}

func TestRunsAreJoinedOnlyWhereTheyMeet(t *testing.T) {
	for _, test := range [][3]run{
		{{1, 2, 4}, {4, 5}, {1, 2, 4, 5}},
		{{1, 2, 4}, {2}, {1, 2, 4}},
		{{1, 2}, {4, 5}, {4, 5}},
		{{1, 2}, nil, {1, 2}},
		{nil, nil, nil},
	} {
		if got := join(test[0], test[1]); !slices.Equal(got, test[2]) {
			t.Errorf("%v and %v give %v", test[0], test[1], got)
		}
	}
}

func TestAFinalThatAReplicaLeaptOverIsNotDenied(t *testing.T) {
	leapt, steady := newWindow(), newWindow()
	final := stamp(versionOf(0, 10))
	for _, version := range []int64{versionOf(10, 0), int64(final), versionOf(11, 0)} {
		if steady.add([]Cut{{Version: version}}); version != int64(final) {
			leapt.add([]Cut{{Version: version}})
		}
	}
	if _, absent := leapt.find(final, 0); absent {
		t.Error("the replica says that there never was such a final")
	}
	if !join(steady.stamps, leapt.stamps).has(final) {
		t.Error("a node that hears both replicas forgets the final, and its streams pass over it")
	}
}

func TestOldPicturesWaitOutsideTheHeap(t *testing.T) {
	const seconds, pictureBytes = 10, 5 << 20
	w, folder := newWindow(), spill.In(t.TempDir(), slog.Default())
	w.setCurrent(true)
	pictureOf := func(second int) []byte { return bytes.Repeat([]byte{byte(second)}, pictureBytes) }
	for second := range seconds + 1 {
		w.add([]Cut{{Version: versionOf(second, 0), Binary: func() []byte { return pictureOf(second) }}})
		w.shrink()
	}
	stored := 0
	for range 2 {
		check(t, w.park(func(data []byte) (func([]byte), error) { stored++; return folder.Put(data) }))
	}
	if stored != seconds-1 {
		t.Errorf("%d of %d were stored, where all but the newest should be, once", stored, seconds)
	}
	for second := range seconds {
		found, _ := w.find(stamp(versionOf(second, 0)), 0)
		if binary, err := found.sealed(); err != nil || !bytes.Equal(binary, pictureOf(second)) {
			t.Errorf("second %d came back changed, or with %v", second, err)
		}
	}
}

func TestALargeWindowPinsOnlyTheNewestStepThoughScansAreEightSecondsLate(t *testing.T) {
	for bytes, wantPinned := range map[int]bool{windowBudgetBytes / 10: false, 1000: true} {
		w, picture := newWindow(), make([]byte, bytes)
		w.setCurrent(true)
		for second := 20; second <= 30; second++ {
			for _, revision := range []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 10} {
				w.add([]Cut{{Version: versionOf(second-revision, revision), Binary: func() []byte { return picture }}})
			}
			w.shrink()
		}
		newest, _ := w.find(stamp(versionOf(22, 8)), 0)
		before, absent := w.find(stamp(versionOf(21, 8)), 0)
		if newest == nil || absent || (before != nil) != wantPinned {
			t.Errorf("with pictures of %d bytes it holds %v of the newest step and %v of the one before, which it denies: %v", bytes, newest, before, absent)
		}
	}
}

func TestAReaderOfTheNewestRevisionWaitsForTheFinalOnlyIfThatMayHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		add := func(second, revision int) { w.add([]Cut{{Version: versionOf(second, revision)}}) }
		newestOf := func(second int64) int {
			known, _ := w.cuts()
			return awaitNearFinal(t.Context(), w.cuts, known, firstMs+1000*second).newestOf(firstMs + 1000*second).revision()
		}
		add(1, 7)
		add(0, 8)
		go func() {
			time.Sleep(400 * time.Millisecond)
			add(-2, 10)
			time.Sleep(600 * time.Millisecond)
			add(9, 0)
			time.Sleep(400 * time.Millisecond)
			add(-1, 10)
			time.Sleep(600 * time.Millisecond)
			add(10, 0)
			time.Sleep(400 * time.Millisecond)
			add(0, 10)
		}()
		fresh := newestOf(0)
		time.Sleep(1100 * time.Millisecond)
		if other, aged := newestOf(1), newestOf(0); fresh != 8 || other != 7 || aged != 10 {
			t.Errorf("they get revisions %d, %d and %d", fresh, other, aged)
		}
	})
}

// Overtaken finals have a lane of their own, and so can be done before the live steps that were cut first.
func TestAFinalThatRunsAheadOfTheLiveStepsHidesNoRevision0(t *testing.T) {
	for ahead := 1; ahead <= 3; ahead++ {
		w := newWindow()
		add := func(second, revision int) { w.add([]Cut{{Version: versionOf(second, revision), OutOfOrder: true}}) }
		add(20, 0)
		for second := 10; second <= 10+ahead; second++ {
			add(second, sector.FinalRevision)
		}
		for second := 21; second <= 24; second++ {
			add(second, 0)
			first := stamp(versionOf(second, 0))
			announced, _ := w.cuts()
			if found, denied := w.find(first, 0); found == nil || denied || announced.newest() != first || !announced.has(stamp(versionOf(20, 0))) {
				t.Errorf("with finals %d s ahead, it holds %v of second %d, denies it: %v, and announces %v", ahead, found, second, denied, announced)
			}
		}
		if final, _ := w.find(stamp(versionOf(10+ahead, sector.FinalRevision)), 0); final == nil {
			t.Errorf("the final that was %d s ahead is gone", ahead)
		}
	}
}

// P-1005. No revision replaces a revision 0 while the live steps overtake the finals, or if no scan is late.
func TestAReplicaThatCatchesUpPinsOnlyItsNewestStep(t *testing.T) {
	for _, overtakes := range []bool{true, false} {
		w, picture := newWindow(), make([]byte, windowBudgetBytes/10)
		for second := 20; second <= 40; second++ {
			w.add([]Cut{{Version: versionOf(second, 0), OutOfOrder: overtakes}})
			if !overtakes {
				w.add([]Cut{{Version: versionOf(second-10, sector.FinalRevision), Binary: func() []byte { return picture }}})
			}
			w.shrink()
		}
		pinned := 0
		for s := range w.held {
			if s.revision() == 0 {
				pinned++
			}
		}
		if pinned != 1 || w.newestFirst(0) == nil {
			t.Errorf("overtaking: %v. It pins %d live steps, and the newest is %v", overtakes, pinned, w.newestFirst(0))
		}
	}
}

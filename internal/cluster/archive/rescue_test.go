package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/coast"
	"coastpic/internal/known"
)

// The file of unsealed tracks has no checksum of its own. Each node reads its own when it stops, and every node's at an upgrade.
func TestADamagedFileOfUnsealedTracksIsNeitherBelievedNorFatal(t *testing.T) {
	w := newWorld(t, 1)
	w.run(44)
	r := w.replicas[0]
	shownBefore, _ := r.recent.list()
	w.must(r.saveUnsealed())
	whole, err := os.ReadFile(r.shelf.Path(0, shelf.UnsealedFile))
	w.must(err)
	var panics, believed int
	empty := t.TempDir()
	for at := range whole {
		damaged := slices.Clone(whole)
		damaged[at] ^= 1
		peer := Open(Config{Dir: empty, Layout: testLayout, Logger: r.config.Logger}).Sector(0)
		func() {
			defer func() {
				if recover() != nil {
					panics++
				}
			}()
			peer.takeUnsealed(r.name, damaged)
		}()
		taken, _ := peer.recent.list()
		for _, p := range taken {
			if !slices.ContainsFunc(shownBefore, p.Equal) {
				believed++
				break
			}
		}
	}
	if panics+believed > 0 {
		t.Errorf("of %d flipped bits, %d panic and %d give tracks that were never shown", len(whole), panics, believed)
	}
}

// inEarliestForm returns a file of unsealed tracks without its checksum and its mark.
func (w *world) inEarliestForm(content []byte) []byte {
	pictures, err := readUnsealed(content)
	var file bytes.Buffer
	w.must(errors.Join(err, shown.Write(&file, pictures, func() {})))
	return file.Bytes()
}

// bd2a8d3 reads the file as it is, and 46b7790 as one without a checksum.
func TestEarlierProgramsCanReadTheUnsealedTracksIfTheClusterGoesBack(t *testing.T) {
	w := newWorld(t, 1)
	w.run(14)
	r := w.replicas[0]
	w.must(r.saveUnsealed())
	content, err := os.ReadFile(r.shelf.Path(0, shelf.UnsealedFile))
	w.must(err)
	shownBefore, _ := r.recent.list()
	if taken, err := readUnsummed(content); len(taken) != len(shownBefore) || err != nil {
		t.Errorf("of %d pictures it takes %d: %v", len(shownBefore), len(taken), err)
	}
}

func TestUnsealedTracksWithoutAChecksumAreReadAndNeverFatal(t *testing.T) {
	w := newWorld(t, 1)
	w.run(14)
	r := w.replicas[0]
	w.must(r.saveUnsealed())
	content, err := os.ReadFile(r.shelf.Path(0, shelf.UnsealedFile))
	w.must(err)
	content = w.inEarliestForm(content)
	if pictures, err := readUnsealed(content); len(pictures) == 0 {
		t.Fatal("an earlier program's file is not read: ", err)
	}
	for at := range content {
		damaged := slices.Clone(content)
		damaged[at] ^= 1 << (at % 8)
		_, _ = readUnsealed(damaged)
	}
}

func TestADamagedFileOfAnEarlierProgramsUnsealedTracksIsNotBelieved(t *testing.T) {
	w := newWorld(t, 1)
	w.run(14)
	shownBefore, _ := w.replicas[0].recent.list()
	var content bytes.Buffer
	w.must(shown.Write(&content, shownBefore, func() {}))
	for at := range content.Len() {
		damaged := slices.Clone(content.Bytes())
		damaged[at] ^= 1
		taken, _ := readUnsealed(damaged)
		if slices.ContainsFunc(taken, func(p *shown.Picture) bool { return !slices.ContainsFunc(shownBefore, p.Equal) }) {
			t.Fatalf("a flipped bit in byte %d gives tracks that were never shown", at)
		}
	}
}

func TestRecordsThatAreUnsealedAtAnUpgradeKeepTheVerdictsThatWereGiven(t *testing.T) {
	w := newWorld(t, 1)
	w.run(55)
	w.replicas[0].stop()
	w.requireVerdictsAfterAnUpgrade()
}

func TestVerdictsOutlastAKillJustBeforeAnUpgrade(t *testing.T) {
	w := newWorld(t, 1)
	w.run(55)
	saved := w.replicas[0].shelf.Path(0, shelf.VerdictsFile)
	w.replicas[0].stop()
	w.must(os.Remove(saved))
	w.requireVerdictsAfterAnUpgrade()
}

func (w *world) requireVerdictsAfterAnUpgrade() {
	r := w.replicas[0]
	changed := testLayout.Coast
	changed.Bounds.North++
	changed.Sites = changed.Sites[:1] // so the new rules judge otherwise
	w.layout = coast.NewLayout(changed)
	r.start()
	untilMs := w.nowMs - 1
	w.restartUnder(w.layout)
	w.run(20)
	r.awaitVerdicts()
	r.requireExport(0, untilMs)
}

func TestTracksThatWereShownOutlastAKillJustBeforeAnUpgrade(t *testing.T) {
	w := newWorld(t, 1)
	w.run(55)
	r := w.replicas[0]
	saved, lastMs := r.shelf.Path(0, shelf.UnsealedFile), w.nowMs-11_000
	r.stop()
	w.must(os.Remove(saved))
	w.requireVerdictsAfterAnUpgrade()
	r.requireStored(beginMs, lastMs)
}

// Earlier programs kept no pages.
func TestTheTracksInABookmarkOutlastAKillJustBeforeAnUpgrade(t *testing.T) {
	r, markedMs, _ := upgradeAfterAKillWithoutPages(t)
	r.requireStored(beginMs, markedMs)
}

func TestTheTracksAfterABookmarkOutlastAKillOfAProgramThatKeepsNoPages(t *testing.T) {
	known.Bug(t, "S-21")
	r, _, lastMs := upgradeAfterAKillWithoutPages(t)
	r.requireStored(beginMs, lastMs)
}

// upgradeAfterAKillWithoutPages returns the times of the last bookmark, and of the last final that was shown.
func upgradeAfterAKillWithoutPages(t *testing.T) (r *testReplica, markedMs, lastMs int64) {
	w := newWorld(t, 1)
	r = w.replicas[0]
	for range 58 {
		if w.run(1); len(r.bookmarks) > 0 {
			due := <-r.bookmarks
			markedMs = due.TimeMs
			w.must(r.saveBookmark(t.Context(), due))
		}
	}
	saved, pages, lastMs := r.shelf.Path(0, shelf.UnsealedFile), r.pagesDir(), w.nowMs-11_000
	r.stop()
	w.must(errors.Join(os.Remove(saved), os.RemoveAll(pages)))
	w.requireVerdictsAfterAnUpgrade()
	return r, markedMs, lastMs
}

func TestADamagedPageGivesOnlyTracksThatWereShown(t *testing.T) {
	w := newWorld(t, 1)
	w.run(14)
	shownBefore, _ := w.replicas[0].recent.list()
	var page shown.Page
	var content []byte
	for _, p := range shownBefore {
		content = page.Append(content, p)
	}
	if !slices.EqualFunc(shown.ReadPage(content), shownBefore, (*shown.Picture).Equal) {
		t.Fatal("a whole page gives other pictures")
	}
	for at := range content {
		damaged := slices.Clone(content)
		damaged[at] ^= 1 << (at % 8)
		for _, taken := range [][]*shown.Picture{shown.ReadPage(damaged), shown.ReadPage(content[:at])} {
			if !slices.EqualFunc(taken, shownBefore[:len(taken)], (*shown.Picture).Equal) {
				t.Fatalf("damage at byte %d gives tracks that were never shown", at)
			}
		}
	}
}

func TestPagesAreDeletedOnceTheyAreSealed(t *testing.T) {
	w := newWorld(t, 1)
	w.run(150)
	r := w.replicas[0]
	w.eventually("few are left", func() bool { w.run(1); return len(r.pageNames()) <= 3 })
}

// The footer begins with its version and a list, which here claims two billion items.
func TestAnEarlierProgramsFileWhoseFooterClaimsAHugeListTakesNoMemory(t *testing.T) {
	footer := []byte{0x15, 0x02, 0x19, 0xfc, 0xff, 0xff, 0xff, 0xff, 0x07, 0}
	content := slices.Concat([]byte("PAR1"), footer, []byte{byte(len(footer)), 0, 0, 0}, []byte("PAR1"))
	if _, err := readUnsealed(content); err == nil {
		t.Error("it is believed")
	}
}

// The first page's header follows the format's name, and its third field is its size.
func TestAnEarlierProgramsFileWhosePageClaimsGigabytesIsNotRead(t *testing.T) {
	var file bytes.Buffer
	if err := errors.Join(shown.Write(&file, unsealedPictures(t), func() {}), columnar.CheckSizes(file.Bytes())); err != nil {
		t.Fatal(err)
	}
	copy(file.Bytes()[4:], []byte{0x15, 0x06, 0x15, 0x02, 0x15, 0xfe, 0xff, 0xff, 0xff, 0x0f, 0})
	if columnar.CheckSizes(file.Bytes()) == nil {
		t.Error("it would be read")
	}
}

func TestAnEarlierProgramsSoundFileIsBelievedWhateverItsSize(t *testing.T) {
	for _, vessels := range []int{0, 1, 12_000} {
		var tracks []api.Track
		for i := range vessels {
			tracks = append(tracks, api.Track{ID: fmt.Sprint("v", i), Existence: 1, State: scan("a", int64(i)).Scan.Tracks[0].State})
		}
		var rounder shown.Rounder
		var pictures []*shown.Picture
		for second := range int64(4) {
			pictures = append(pictures, rounder.Round(shown.Moment{TimeMs: beginMs + second/2*1000, Final: second%2 == 1}, [][]api.Track{tracks}))
		}
		var file bytes.Buffer
		writeErr := shown.Write(&file, pictures, func() {})
		if taken, err := readUnsealed(file.Bytes()); writeErr != nil || len(taken) != len(pictures) {
			t.Errorf("with %d vessels it takes %d pictures: %v", vessels, len(taken), errors.Join(writeErr, err))
		}
	}
}

// runOntoPages waits for the pages now and then, since the test's seconds pass faster than any disk is synced.
func (w *world) runOntoPages(seconds int) {
	for ; seconds > 0; seconds -= 50 {
		w.runWithBookmarks(min(seconds, 50))
		for _, r := range w.replicas {
			w.eventually("the pages are written", func() bool { return r.Archive == nil || len(r.pages.due) == 0 })
		}
	}
}

func TestTracksThatWereShownOutlastAnUpgradeWhileHistoryIsMinutesBehind(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	w.runOntoPages(200)
	lastMs := w.nowMs - 11_000
	r.stop()
	r.unwritten = false
	w.requireVerdictsAfterAnUpgrade()
	r.requireStored(beginMs, lastMs)
}

// Each restart begins ahead of history, so no later process computes those pictures again.
func TestTracksThatWereShownOutlastRestartsAKillAndAnUpgradeWhileHistoryIsMinutesBehind(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	for range 3 {
		w.runOntoPages(110)
		r.restart()
	}
	w.runOntoPages(20)
	saved, lastMs := r.shelf.Path(0, shelf.UnsealedFile), w.nowMs-11_000
	r.stop()
	w.must(os.Remove(saved))
	r.unwritten = false
	w.requireVerdictsAfterAnUpgrade()
	r.requireStored(beginMs, lastMs)
}

func TestAWriterThatIsMinutesBehindAtAnUpgradeTakesThePagesThatOnlyAPeerHas(t *testing.T) {
	w := newWorld(t, 2)
	r, peer := w.replicas[0], w.replicas[1]
	w.stopHistory(20)
	w.runOntoPages(200)
	pages, lastMs := r.pagesDir(), w.nowMs-11_000
	r.stop()
	w.must(os.RemoveAll(pages))
	r.unwritten = false
	w.replicas = w.replicas[:1] // the peer answers, but follows the log no further
	w.bystanders = []string{peer.name}
	w.requireVerdictsAfterAnUpgrade()
	r.requireStored(beginMs, lastMs)
}

// That program kept no pages. The new one's own pictures push these out of memory, and it then saves its file over theirs.
func TestAnEarlierProgramsUnsealedTracksOutlastAWriterThatStaysBehindAfterTheUpgrade(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	w.runWithBookmarks(60)
	saved, pages, lastMs := r.shelf.Path(0, shelf.UnsealedFile), r.pagesDir(), w.nowMs-11_000
	r.stop()
	content, err := os.ReadFile(saved)
	w.must(err)
	w.must(errors.Join(os.WriteFile(saved, w.inEarliestForm(content), 0o600), os.RemoveAll(pages)))
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	w.restartUnder(w.layout)
	w.runOntoPages(160)
	w.must(r.saveUnsealed())
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	writing.Go(func() { r.keepWriting(ctx) })
	r.unwritten = false
	w.run(20)
	r.requireStored(beginMs, lastMs)
}

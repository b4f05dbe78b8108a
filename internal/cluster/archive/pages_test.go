package archive

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/coast"
	"coastpic/internal/known"
)

// pagesOf returns a new process on a disk, with pictures that it has yet to put on pages.
func pagesOf(t *testing.T, dir string, pictures []*shown.Picture) *Archive {
	a := Open(Config{Dir: dir, Layout: testLayout}).Sector(0)
	a.recent.putNew(pictures)
	t.Cleanup(a.pages.close)
	return a
}

func (a *Archive) addToPages(pictures []*shown.Picture) {
	for _, p := range pictures {
		a.addToPage(p)
	}
}

func unsealedPictures(t *testing.T) []*shown.Picture {
	w := newWorld(t, 1)
	w.run(14)
	pictures, _ := w.replicas[0].recent.list()
	return pictures
}

// A replica that cannot get past some record computes the same seconds every time that it tries, for as long as that lasts.
func TestAReplicaThatKeepsRepeatingItsStepsDoesNotFillTheDiskWithPages(t *testing.T) {
	pictures := unsealedPictures(t)
	a := pagesOf(t, t.TempDir(), pictures)
	for range 20 {
		a.addToPages(pictures)
	}
	if kept := a.countPaged(); kept != len(pictures) {
		t.Errorf("%d pictures take the room of %d", len(pictures), kept)
	}
}

// The second process is killed too, before it has caught up with what the first had shown.
func TestARestartLeavesThePagesOfTheProcessBefore(t *testing.T) {
	pictures, dir := unsealedPictures(t), t.TempDir()
	pagesOf(t, dir, pictures).addToPages(pictures)
	pagesOf(t, dir, pictures).addToPages(pictures[:1])
	third := pagesOf(t, dir, nil)
	third.takePages()
	if taken, _ := third.recent.list(); !slices.EqualFunc(taken, pictures, (*shown.Picture).Equal) {
		t.Errorf("of %d pictures, %d are left", len(pictures), len(taken))
	}
}

func TestAProcessThatKeepsRestartingDoesNotFillTheDiskWithPages(t *testing.T) {
	pictures, dir := unsealedPictures(t), t.TempDir()
	for restart := range 20 {
		pagesOf(t, dir, pictures).addToPages(pictures[:min(restart+10, len(pictures))])
	}
	if kept := pagesOf(t, dir, nil).countPaged(); kept != len(pictures) {
		t.Errorf("%d pictures take the room of %d", len(pictures), kept)
	}
}

func (a *Archive) countPaged() (kept int) {
	for _, name := range a.pageNames() {
		page, _ := os.ReadFile(filepath.Join(a.pagesDir(), name))
		kept += len(shown.ReadPage(page))
	}
	return kept
}

func TestPagesStayWhileHistoryIsHoursBehind(t *testing.T) {
	const stretches = 2 * hourMs / stretchMs
	a := pagesOf(t, t.TempDir(), nil)
	for i := range int64(stretches) {
		picture := &shown.Picture{Moment: shown.Moment{TimeMs: beginMs + i*stretchMs}}
		a.recent.put(picture)
		a.addToPage(picture)
	}
	if kept := a.countPaged(); kept != stretches {
		t.Errorf("of %d pictures, %d are left", stretches, kept)
	}
}

// The log goes on in the room that history leaves it, and so pictures are still shown.
func TestPagesGoOnWhileTheDiskIsTooFullForHistory(t *testing.T) {
	pictures := unsealedPictures(t)
	a := pagesOf(t, t.TempDir(), pictures)
	if a.config.Dir = "/proc"; a.checkRoom() == nil { // only its free bytes are looked at
		t.Skip("there is no file system without room here")
	}
	if a.addToPages(pictures); a.countPaged() != len(pictures) {
		t.Errorf("of %d pictures, %d are kept", len(pictures), a.countPaged())
	}
}

// The writer's node was down while the pictures were shown, and now the peer that has them is.
func TestAStretchOfOldRulesIsNotSealedUntilMostReplicasHaveGivenTheirPages(t *testing.T) {
	w := newWorld(t, 3)
	all := w.replicas
	w.stopHistory(20)
	all[0].stop()
	w.runOntoPages(40)
	lastMs := w.nowMs - 11_000
	all[1].stop()
	all[2].stop()
	w.replicas, w.bystanders = all[:1], []string{all[1].name, all[2].name}
	all[0].unwritten, all[0].blocked = false, true
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	all[0].start()
	w.restartUnder(w.layout)
	w.run(20)
	for began := time.Now(); time.Since(began) < 2*time.Second && !all[0].shelf.Has(stretchOf(lastMs)); {
		time.Sleep(10 * time.Millisecond) // time enough to seal them without
	}
	w.bystanders = []string{all[2].name}
	w.replicas = all[:2]
	all[1].start()
	w.replicas, all[0].blocked = all[:1], false
	w.run(1)
	all[0].requireStored(beginMs, lastMs)
}

// No fix can keep what no disk has taken, short of showing no picture until it has.
func TestTracksThatWereShownOutlastAnUpgradeAfterTheDiskHasHungForMinutes(t *testing.T) {
	known.Bug(t, "H-33")
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.stopHistory(20)
	r.pages.mutex.Lock() // as during a write
	w.runWithBookmarks(200)
	r.pages.mutex.Unlock()
	lastMs := w.nowMs - 11_000
	r.stop()
	r.unwritten = false
	w.requireVerdictsAfterAnUpgrade()
	r.requireStored(beginMs, lastMs)
}

func TestNoPictureWaitsForAPageOnADiskThatHangs(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	r.pages.mutex.Lock() // as during a write
	defer r.pages.mutex.Unlock()
	for range cap(r.pages.due) {
		r.pages.offer(new(shown.Picture))
	}
	w.run(20)
	r.requireStored(beginMs, w.nowMs-2000)
}

// The two clusters watch one coast at the same time, and the folder of one's history has been put on a node of the other.
func TestTheUnsealedTracksOfAnotherClusterAreNotBelieved(t *testing.T) {
	pictures, dir := unsealedPictures(t), t.TempDir()
	nodeOf := func(cluster string) *Archive {
		a := Open(Config{Dir: dir, Layout: testLayout, Logger: slog.New(slog.DiscardHandler), Cluster: func() (string, bool) { return cluster, true }}).Sector(0)
		t.Cleanup(a.pages.close)
		a.takeOwnUnsealed()
		return a
	}
	first := nodeOf("one")
	first.recent.putNew(pictures)
	first.addToPages(pictures)
	if err := errors.Join(first.saveUnsealed(), first.shelf.PutRoll(0, nil)); err != nil {
		t.Fatal(err)
	}
	if taken, _ := nodeOf("one").recent.list(); len(taken) != len(pictures) {
		t.Errorf("its own cluster takes %d pictures of %d", len(taken), len(pictures))
	}
	other := nodeOf("another")
	taken, _ := other.recent.list()
	if _, rolled := other.rollOf(0); len(taken) > 0 || rolled {
		t.Errorf("another takes %d pictures, and a roll: %v", len(taken), rolled)
	}
}

func nodeOfCluster(t *testing.T, cluster string) *Archive {
	a := Open(Config{Dir: t.TempDir(), Layout: testLayout, Logger: slog.New(slog.DiscardHandler), Cluster: func() (string, bool) { return cluster, true }}).Sector(0)
	t.Cleanup(a.pages.close)
	if err := errors.Join(a.shelf.Begin(0), a.shelf.Claim(cluster)); err != nil {
		t.Fatal(err)
	}
	return a
}

// The harness's cluster has no id, as if an earlier program had founded it.
func TestAFileOfAnotherClustersUnsealedTracksIsNotBelieved(t *testing.T) {
	w := newWorld(t, 1)
	w.runOntoPages(58)
	maker := w.replicas[0].Archive
	w.replicas[0].stop()
	for _, file := range []shelf.File{shelf.UnsealedFile, shelf.PagesDir, shelf.BookmarkFile} {
		for cluster, believed := range map[string]bool{"": true, "another": false} {
			a := nodeOfCluster(t, cluster)
			a.rules = "newer"
			w.must(os.Symlink(maker.shelf.Path(0, file), a.shelf.Path(0, file)))
			a.rescue(t.Context())
			if taken, _ := a.recent.list(); len(taken) > 0 != believed {
				t.Errorf("the cluster %q takes %d pictures from the %s", cluster, len(taken), file)
			}
		}
	}
}

func TestUnsealedTracksThatNameAClusterAreBelievedOnlyThere(t *testing.T) {
	maker := nodeOfCluster(t, "one")
	maker.recent.putNew(unsealedPictures(t))
	for cluster, believed := range map[string]bool{"one": true, "another": false} {
		a := nodeOfCluster(t, cluster)
		if err := errors.Join(maker.saveUnsealed(), os.Link(maker.shelf.Path(0, shelf.UnsealedFile), a.shelf.Path(0, shelf.UnsealedFile))); err != nil {
			t.Fatal(err)
		}
		a.takeOwnUnsealed()
		if taken, _ := a.recent.list(); len(taken) > 0 != believed {
			t.Errorf("the cluster %q takes %d pictures", cluster, len(taken))
		}
	}
}

func TestARollOfAnotherClusterIsNotBelieved(t *testing.T) {
	w := newWorld(t, 1)
	w.run(20)
	r := w.replicas[0]
	w.must(r.makeRoll(t.Context(), hourOf(beginMs)-hourMs))
	roll, err := r.shelf.Roll(hourOf(beginMs) - hourMs)
	w.must(err)
	for cluster, believed := range map[string]bool{"": true, "another": false} {
		a := nodeOfCluster(t, cluster)
		w.must(a.shelf.PutRoll(0, roll))
		if _, found := a.rollOf(0); found != believed {
			t.Errorf("the cluster %q believes it: %v", cluster, found)
		}
	}
}

// takenFromEarlierFiles gives a node some pictures as earlier programs wrote them, in one way after another.
func takenFromEarlierFiles(t *testing.T, pictures []*shown.Picture) (taken []int) {
	var file bytes.Buffer
	var page shown.Page
	var frames []byte
	for _, p := range pictures {
		frames = page.Append(frames, p)
	}
	writeErr := shown.Write(&file, pictures, func() {})
	for _, put := range []func(*shelf.Shelf) error{
		func(s *shelf.Shelf) error { return os.WriteFile(s.Path(0, shelf.UnsealedFile), file.Bytes(), 0o600) },
		func(s *shelf.Shelf) error {
			return s.PutSummed(shelf.UnsealedFile, func(to io.Writer) error { return shown.Write(to, pictures, func() {}) })
		},
		func(s *shelf.Shelf) error {
			return errors.Join(os.Mkdir(s.Path(0, shelf.PagesDir), 0o750), os.WriteFile(s.Path(beginMs, shelf.PageFile), frames, 0o600))
		},
	} {
		a := nodeOfCluster(t, "one")
		if err := errors.Join(writeErr, put(a.shelf)); err != nil {
			t.Fatal(err)
		}
		a.takeOwnUnsealed()
		list, _ := a.recent.list()
		taken = append(taken, len(list))
	}
	return taken
}

func TestAnEarlierProgramsFilesAreBelievedWithoutAMark(t *testing.T) {
	pictures := unsealedPictures(t)
	if taken := takenFromEarlierFiles(t, pictures); slices.Min(taken) != len(pictures) {
		t.Errorf("of %d pictures it takes %v", len(pictures), taken)
	}
}

// These are the same bytes as in the test before, so only one of the two can pass.
func TestAFileThatAnEarlierProgramMadeInAnotherClusterIsNotBelieved(t *testing.T) {
	known.Bug(t, "H-28")
	if taken := takenFromEarlierFiles(t, unsealedPictures(t)); slices.Max(taken) > 0 {
		t.Errorf("it takes %v pictures", taken)
	}
}

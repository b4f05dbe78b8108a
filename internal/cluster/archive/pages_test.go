package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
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
	kept := 0
	for _, name := range a.pageNames() {
		page, _ := os.ReadFile(filepath.Join(a.pagesDir(), name))
		kept += len(shown.ReadPage(page))
	}
	if kept != len(pictures) {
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

func TestAWriterThatHasStoppedDoesNotFillTheDiskWithPages(t *testing.T) {
	a := pagesOf(t, t.TempDir(), nil)
	for i := range int64(mostPages + 5) {
		if err := a.beginPage(beginMs + i*stretchMs); err != nil {
			t.Fatal(err)
		}
	}
	if kept := len(a.pageNames()); kept != mostPages {
		t.Errorf("it keeps %d pages", kept)
	}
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

// The files themselves name no cluster. A folder that an earlier program has left is the same case.
func TestAFileOfAnotherClustersUnsealedTracksIsNotBelieved(t *testing.T) {
	known.Bug(t, "H-28")
	nodeOf := func(cluster string) *Archive {
		return Open(Config{Dir: t.TempDir(), Layout: testLayout, Cluster: func() (string, bool) { return cluster, true }}).Sector(0)
	}
	one, another := nodeOf("one"), nodeOf("another")
	one.recent.putNew(unsealedPictures(t))
	if err := errors.Join(one.saveUnsealed(), another.shelf.Begin(0), another.shelf.Claim("another"),
		os.Rename(one.shelf.Path(0, shelf.UnsealedFile), another.shelf.Path(0, shelf.UnsealedFile))); err != nil {
		t.Fatal(err)
	}
	another.takeOwnUnsealed()
	if taken, _ := another.recent.list(); len(taken) > 0 {
		t.Errorf("it takes %d pictures", len(taken))
	}
}

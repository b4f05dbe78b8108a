package archive

import (
	"bytes"
	"os"
	"slices"
	"testing"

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

func TestUnsealedTracksWithoutAChecksumAreReadAndNeverFatal(t *testing.T) {
	w := newWorld(t, 1)
	w.run(14)
	r := w.replicas[0]
	w.must(r.saveUnsealed())
	content, err := os.ReadFile(r.shelf.Path(0, shelf.UnsealedFile))
	w.must(err)
	content, err = shelf.CutSum(content)
	w.must(err)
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
	known.Bug(t, "H-15")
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
	known.Bug(t, "S-21")
	w := newWorld(t, 1)
	w.run(55)
	r := w.replicas[0]
	saved, lastMs := r.shelf.Path(0, shelf.UnsealedFile), w.nowMs-11_000
	r.stop()
	w.must(os.Remove(saved))
	w.requireVerdictsAfterAnUpgrade()
	r.requireStored(beginMs, lastMs)
}

package archive

import (
	"os"
	"slices"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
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
	content = content[:len(content)-4-len(summedMark)]
	if pictures, err := readUnsealed(content); len(pictures) == 0 {
		t.Fatal("an earlier program's file is not read: ", err)
	}
	for at := range content {
		damaged := slices.Clone(content)
		damaged[at] ^= 1 << (at % 8)
		_, _ = readUnsealed(damaged)
	}
}

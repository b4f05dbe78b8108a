package archive

import (
	"os"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// The file of unsealed tracks has no checksum of its own. Each node reads its own when it stops, and every node's at an upgrade.
func TestADamagedFileOfUnsealedTracksIsNeitherBelievedNorFatal(t *testing.T) {
	known.Bug(t, "H-15")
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

// One replica of three miscomputes once. Another, which was restarting, must not take that state from it:
// the two would then be a majority, and the sound replica would stand down and take it too.
func TestARestartDoesNotTakeACheckpointThatOnlyOneReplicaVouchesFor(t *testing.T) {
	known.Bug(t, "H-12")
	w := newWorld(t, 3)
	faulty, restarting := w.replicas[0], w.replicas[1]
	w.run(20)
	restarting.stop()
	w.replicas = w.replicas[2:]
	for range 27 {
		w.run(1)
		w.must(w.log.Follow(t.Context(), "", faulty.next, func(entry log.Entry) error {
			record, err := sector.DecodeRecord(entry.Data)
			seen := record
			if entry.StampMs == beginMs+30_100 { // its memory fails, and it takes a site to be quarantined
				seen = sector.Record{Act: &api.Act{ID: "fault", Kind: api.Quarantine, SiteID: "b"}}
			}
			outcome := faulty.state.Apply(entry.StampMs, seen)
			faulty.Add(entry.Sequence, entry.StampMs, record, outcome)
			for _, cut := range outcome.Cuts {
				if cut.Eager() {
					faulty.Computed(cut)
				}
			}
			faulty.next++
			return err
		}))
		w.eventually("its writer keeps up", func() bool { return len(faulty.queue.items) == 0 })
	}
	w.eventually("it closes its stretch", func() bool { return faulty.shelf.Has(beginMs + 2*stretchMs) })
	w.replicas = []*testReplica{faulty, restarting, w.replicas[0]}
	restarting.start()
	restarting.follow() // which holds its pictures against those of the log
}

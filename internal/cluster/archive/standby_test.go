package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// standBy leaves the encoding to the others, until the replica is given the turn.
func (r *testReplica) standBy() (hasTurn *atomic.Bool) {
	hasTurn = new(atomic.Bool)
	r.config.HasTurn = func(_, _ int) bool { return hasTurn.Load() }
	r.blocked = true
	return hasTurn
}

// runBeside is run, but never puts a replica's writer so far behind that it would take a peer's whole stretch.
func (w *world) runBeside(r *testReplica, seconds int) {
	for range seconds {
		w.run(1)
		w.eventually("its writer keeps up", func() bool { return len(r.queue.items) == 0 })
	}
}

// countParquetAsked counts the requests to a replica for its Parquet files.
func (r *testReplica) countParquetAsked() *atomic.Int64 {
	asked, history := new(atomic.Int64), r.History
	r.config.Bus.Serve(fileCall, func(ctx context.Context, text []byte) (io.ReadCloser, error) {
		var question request
		if json.Unmarshal(text, &question) == nil && (question.File == shelf.TableFile || question.File == shelf.TracksFile) {
			asked.Add(1)
		}
		return history.serveFile(ctx, text)
	})
	return asked
}

func (r *testReplica) awaitFirstStretch() *shelf.Seal {
	r.world.eventually(r.name+" closes its stretch", func() bool { return r.shelf.Has(beginMs) })
	r.requireWhole(1)
	return r.ownNewest()
}

func TestAStandbyCopiesTheParquetFilesAndKeepsItsOwnSnapshot(t *testing.T) {
	w := newWorld(t, 2)
	all, asked := w.replicas, w.replicas[0].countParquetAsked()
	all[1].standBy()
	w.runBeside(all[1], 15)
	w.replicas = all[:1]
	w.run(1)
	w.replicas = all
	all[1].follow()
	if seal := all[1].awaitFirstStretch(); seal.Writer != all[1].name {
		t.Errorf("its snapshot is that of %s", seal.Writer)
	}
	w.eventually("both files were asked for", func() bool { return asked.Load() == 2 })
	if w.list(); all[1].lastRead().Count() != 1 || len(all[1].lastRead().Doubts) > 0 {
		t.Errorf("two replicas have computed it, and the catalogue is %+v", all[1].lastRead())
	}
}

func TestAStandbyEncodesForItselfWhenTheTurnComesToItOrNoOfferDoes(t *testing.T) {
	for _, getsTurn := range []bool{true, false} {
		t.Run(fmt.Sprint("it gets the turn: ", getsTurn), func(t *testing.T) {
			w := newWorld(t, 2)
			standby := w.replicas[1]
			hasTurn := standby.standBy()
			w.runBeside(standby, 8)
			w.replicas[0].stop()
			hasTurn.Store(getsTurn)
			w.runBeside(standby, 8)
			standby.awaitFirstStretch()
			standby.requireExport(0, endOfTime)
			w.run(15) // which puts it as far behind as the wait would have
			w.eventually("it waits for nobody again", func() bool { return standby.shelf.Has(beginMs + stretchMs) })
		})
	}
}

func TestAStandbyCopiesNoFilesWithOtherVerdictsOrPicturesThanItsOwn(t *testing.T) {
	for name, miscompute := range map[string]func(*queued){
		"a verdict": func(q *queued) {
			if q.sequence == 3 {
				q.verdicts[0].Verdict = api.Late
			}
		},
		"the finals":      spoilingDigests(sector.FinalRevision),
		"each revision 0": spoilingDigests(0),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2)
			faulty, standby := w.replicas[0], w.replicas[1]
			standby.standBy()
			faulty.unwritten = true
			faulty.restart()
			go faulty.keepCheckpoints(t.Context())
			asked := faulty.countParquetAsked()
			w.runBeside(standby, 15)
			w.replicas = w.replicas[:1]
			w.run(1)
			for writer := newWriter(faulty.Archive); len(faulty.queue.items) > 0; writer.stopEncoding() {
				item := <-faulty.queue.items
				miscompute(item)
				w.must(writer.take(t.Context(), item))
			}
			w.list()
			standby.follow()
			if standby.awaitFirstStretch(); asked.Load() > 0 {
				t.Error("it has copied them")
			}
		})
	}
}

func spoilingDigests(revision int) func(*queued) {
	return func(q *queued) {
		for _, p := range q.proofs {
			if p.digest.Revision == revision {
				p.digest.Digest = "miscomputed"
			}
		}
	}
}

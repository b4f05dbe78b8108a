package archive

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sleep"
)

// To encode Parquet gives the same bytes on every replica. So only the one whose turn it is does that.
// The others make the rest of the stretch for themselves, and copy its two Parquet files once it has offered a stretch with
// the same records, verdicts and digests. Each keeps its own snapshot, so that no fault of one machine gets into every restart.

// A replica with cores to spare waits this long for the offer, and this long for the copy. Then it encodes for itself, from the log.
var offerWithin, copyWithin = 6 * time.Second, 5 * time.Second

// encodesFor is how long it goes on doing so, as on a link that is too thin for the files.
const encodesFor = 2 * time.Minute

// leavesEncoding reports whether the next stretch's files are to be copied, or its reports commissioned.
func (w *writer) leavesEncoding() bool {
	return time.Since(w.copyFailed) > encodesFor && (w.standsBy() || w.recorder() != "")
}

// lostToWaiting is how far behind a copy that failed may have put the writer. For that, it must not turn to the same peer again.
func (w *writer) lostToWaiting() time.Duration {
	if time.Since(w.copyFailed) > encodesFor {
		return 0
	}
	return offerWithin + copyWithin + leaveAfter
}

// takeOverEncoding encodes the records of the open stretch that had been left to a peer.
func (w *writer) takeOverEncoding(ctx context.Context) error {
	open := w.open
	open.table = table.NewWriter(open.draft, func() { w.encodeMore(ctx) })
	if len(open.unencoded) == 0 {
		return nil
	}
	first := open.seal.FirstSequence
	return w.eachLogged(ctx, first, first+uint64(len(open.unencoded))-1, func(entry table.Entry) error {
		w.pace.Yield(ctx)
		entry.Verdicts, open.unencoded = open.unencoded[0].list(), open.unencoded[1:]
		return open.table.Add(entry)
	})
}

// finishFiles leaves the open stretch's two Parquet files in its drafts.
func (w *writer) finishFiles(ctx context.Context) error {
	open := w.open
	defer w.stopEncoding()
	writeTracks := sync.OnceValue(func() error { return shown.Write(open.tracks, open.pictures, func() { w.encodeMore(ctx) }) })
	if open.table != nil {
		return cmp.Or(open.table.Close(), writeTracks())
	}
	w.stopEncoding()
	var err error
	recorder := w.recorder()
	commissions := recorder != "" && !w.standsBy()
	if commissions {
		fetched := make(chan error, 1)
		go func() { fetched <- w.commissionTable(ctx, recorder) }()
		tracksErr := writeTracks()
		w.stopEncoding()
		if err = <-fetched; tracksErr != nil {
			return tracksErr
		}
	} else {
		err = w.copyFiles(ctx)
	}
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	w.logger.Info("it encodes a stretch of history for itself", "start_ms", open.seal.StartMs, "because", err)
	if w.standsBy() || commissions {
		w.copyFailed = time.Now()
	}
	if err := w.takeOverEncoding(ctx); err != nil {
		return err
	}
	return cmp.Or(open.table.Close(), writeTracks())
}

func (w *writer) copyFiles(ctx context.Context) error {
	defer w.writingMs.Store(w.writingMs.Swap(0)) // to wait is not to be behind
	own := &w.open.seal
	if err := w.awaitOffer(ctx, own.Entry()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, copyWithin)
	defer cancel()
	return w.fromHolders(ctx, own.Entry(), own.CheckSameResults, workTimeout, func(source Blobs, offered *shelf.Seal) error {
		records, tracks, err := w.shelf.CopyTables(own, offered, w.fetcher(ctx, source, own.Entry(), nil))
		if err == nil {
			w.open.draft.Discard()
			w.open.tracks.Discard()
			w.open.draft, w.open.tracks = records, tracks
		}
		return err
	})
}

// awaitOffer has more patience while this node's steps are late, since the other's writer is likely to be giving way to its own.
func (w *writer) awaitOffer(ctx context.Context, s catalogue.Stretch) error {
	for began := time.Now(); ; {
		c, _, err := w.current(ctx)
		switch waited := time.Since(began); {
		case err != nil, c.Next > s.First, len(c.Holders(s)) > 0:
			return err
		case c.Contested(s):
			return errDisputed
		case !w.standsBy():
			return errors.New("it is now this replica's turn")
		case waited > offerWithin && w.config.Queue.Lateness() <= 0, waited > leaderWithin, w.fedBy != w.run.Load():
			return errors.New("no other replica has offered it")
		case !sleep.For(ctx, lookAgainAfter):
			return ctx.Err()
		}
	}
}

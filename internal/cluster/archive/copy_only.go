package archive

import "context"

// A replica that only records computes no picture, and so cannot make a stretch. It copies each whole, once two others have computed
// it or a majority store it.

// OnlyCopy sets aside what the replica has added, and has the writer take the peers' stretches until the next Recover.
// It is for the goroutine that calls Add.
func (a *Archive) OnlyCopy() {
	a.beginRun()
	a.opening.onlyCopies = true
}

// promptCopy is Add for such a replica. It wakes the writer once a second.
func (a *Archive) promptCopy(beforeMs, stampMs int64) {
	a.recent.lack(stampMs)
	if stampMs/1000 > beforeMs/1000 && len(a.queue.items) == 0 {
		a.queue.items <- &queued{run: a.run.Load(), copies: true}
	}
}

// copyNext gives up the open stretch, and takes it from a peer if one has closed it.
func (w *writer) copyNext(ctx context.Context) error {
	w.stopEncoding()
	w.discard()
	w.fedBy = 0
	if err := w.checkRoom(); err != nil {
		return err
	}
	if w.next == 0 {
		newest, err := w.newest(ctx)
		if err != nil {
			return err
		}
		w.follow(newest)
	}
	w.adopt(ctx)
	return nil
}

// Writes reports whether this node closes its stretches, so that another can count on copying them. One that has begun ahead of
// history would first have to repeat the steps between.
func (a *Archive) Writes() bool {
	if mark := a.aheadAt.Load(); mark != nil && a.recent.sealedThroughMs() < stretchOf(mark.StampMs)-stretchMs {
		return false
	}
	return a.health.read().Problem == "" && a.age(max(a.recent.sealedThroughMs(), a.firstMs.Load())) < leaderWithin
}

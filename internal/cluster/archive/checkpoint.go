package archive

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sector"
)

// A checkpoint of the coast is 130 MB, and a second of a core. So it is never whole in memory, and the replica does not wait for it:
// it goes straight through the compressor to its file, in slices that give way to the steps. journal/history-budget.md has the figures.

// patientFor bounds how long it gives way, since it pins the tracker's memories meanwhile, and its stretch cannot close.
const patientFor = 3 * time.Second

// checkpoint is one that is being made, or that waits for its seal.
type checkpoint struct {
	cutMs, timeMs int64
	run           uint64                                   // of the replica whose cut it is; 0 if it is a replay's
	write         func(io.Writer) (digest string, _ error) // until it is made

	done chan struct{} // the rest may be read once this is closed
	file *shelf.Checkpoint
	err  error
}

// checkpoints are a sector's that are in no seal yet.
type checkpoints struct {
	due     chan *checkpoint
	digests snapshotDigests

	mutex sync.Mutex
	made  []*checkpoint
}

// beginCheckpoint makes it at once if others are waiting already, as when the replica is catching up. The last is of rules that end with its stretch.
func (a *Archive) beginCheckpoint(cut *sector.Cut, last, mayWait bool) *checkpoint {
	c := &checkpoint{cutMs: cut.DueMs(), timeMs: cut.TimeMs, write: cut.DigestingSnapshotWriter(), done: make(chan struct{})}
	if last {
		c.write = func(to io.Writer) (string, error) {
			_, err := to.Write(cut.LastSnapshot().Bytes())
			return "", err
		}
	}
	if mayWait {
		c.run = a.run.Load()
		select {
		case a.checkpoints.due <- c:
			return c
		default:
		}
	}
	a.makeCheckpoint(c, func(to io.Writer) io.Writer { return to })
	return c
}

func (a *Archive) keepCheckpoints(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case c := <-a.checkpoints.due:
			a.makeCheckpoint(c, a.newPatience(ctx, patientFor).writer)
		case <-ctx.Done():
		}
	}
}

// makeCheckpoint takes a turn, since every sector makes one in the same second.
func (a *Archive) makeCheckpoint(c *checkpoint, paced func(io.Writer) io.Writer) {
	defer close(c.done)
	defer a.packing.await()()
	write := c.write
	if c.write, c.err = nil, a.checkRoom(); c.err != nil {
		return
	}
	c.file, c.err = a.shelf.NewCheckpoint(c.timeMs, func(to io.Writer) error {
		digest, err := write(paced(to))
		if err == nil && digest != "" && c.run == a.run.Load() {
			a.checkpoints.digests.note(c.run, c.cutMs, digest)
		}
		return err
	})
	a.checkpoints.mutex.Lock()
	defer a.checkpoints.mutex.Unlock()
	a.checkpoints.made = append(a.checkpoints.made, c)
}

// discardThrough deletes the files of the cuts up to a time, unless a seal has taken them. A writer that takes a peer's stretch leaves some.
func (all *checkpoints) discardThrough(cutMs int64) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.made = slices.DeleteFunc(all.made, func(c *checkpoint) bool {
		if c.cutMs <= cutMs {
			c.file.Discard()
		}
		return c.cutMs <= cutMs
	})
}

// awaitCheckpoints returns the files of some.
func awaitCheckpoints(ctx context.Context, checkpoints []*checkpoint) (files []*shelf.Checkpoint, _ error) {
	for _, c := range checkpoints {
		select {
		case <-c.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if c.err != nil {
			return nil, c.err
		}
		files = append(files, c.file)
	}
	return files, nil
}

// patience lets one piece of long work give way to the steps, for some time in all.
type patience struct {
	ctx  context.Context //nolint:containedctx // it lasts for one piece of work
	pace *deadline.Pace
}

func (h *History) newPatience(ctx context.Context, lasts time.Duration) patience {
	due := deadline.In(lasts)
	return patience{ctx, h.config.Queue.Pace(func() time.Duration { return time.Until(due) })}
}

func (p patience) yield() { p.pace.Yield(p.ctx) }

func (p patience) writer(to io.Writer) io.Writer {
	const sliceBytes = 1 << 20
	return writerFunc(func(b []byte) (int, error) {
		for slice := range slices.Chunk(b, sliceBytes) {
			p.yield()
			if _, err := to.Write(slice); err != nil {
				return 0, err
			}
		}
		return len(b), p.ctx.Err()
	})
}

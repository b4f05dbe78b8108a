package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/coast"
	"coastpic/internal/migrate"
	"coastpic/internal/sleep"
)

// The coast's shape is the note of the first sector's log, so every node hears of it, and nodes of a version that does not
// know of shapes pass it on unharmed. A node keeps a copy with its history. Without one it runs no replica until it has
// learned the shape, and starts again if that is not the one which its coast file would give.

const (
	shapeLog   = "s1"
	shapeEvery = 50 * time.Millisecond
)

var errNoShape = errors.New("it has yet to hear where the coast's borders are")

// shaping says whether the node's layout is known to have the cluster's shape.
type shaping struct {
	doubt     atomic.Pointer[error]
	inHistory func() migrate.Traces // they are dear to read, so that is done at most once
}

func (s *shaping) set(doubt error) { s.doubt.Store(&doubt) }

func (s *shaping) settled() error { return *s.doubt.Load() }

// layOut makes the node's layout, in the shape on its disk if there is one.
func (n *node) layOut() (err error) {
	var shaped bool
	if n.founding, shaped, err = archive.LayOut(n.config.HistoryDir(), n.coastFile); err != nil {
		return fmt.Errorf("%s: %w", n.config.Coast, err)
	}
	n.shape.inHistory = sync.OnceValue(n.earlier().TracesInHistory)
	if n.shape.set(errNoShape); shaped {
		n.shape.set(nil)
	}
	return nil
}

// tentative reports whether a log may be one that only this node's coast file calls for.
func (n *node) tentative(log string) bool {
	return log != shapeLog && log != logbook.LogName && n.shape.settled() != nil
}

// followShape keeps the node in the cluster's shape, and logs that if nobody has.
func (n *node) followShape(ctx context.Context) error {
	for adopted := []byte(nil); sleep.For(ctx, shapeEvery); {
		note := n.log.Note(shapeLog)
		if note == nil {
			note = n.proposeShape(ctx)
		}
		if note == nil || bytes.Equal(note, adopted) {
			continue
		}
		if err := n.adoptShape(ctx, note); err != nil {
			return err
		}
		adopted = note
	}
	return nil
}

// proposeShape asks for a shape to be logged. It returns that if it is the cluster's beyond doubt, logged or not.
func (n *node) proposeShape(ctx context.Context) (certain []byte) {
	layout := n.founding
	if n.shape.settled() != nil {
		traces, err := n.traces(ctx)
		if err == nil && traces.Layout != "" {
			layout, err = traces.LayOut(n.coastFile)
		}
		if err != nil {
			n.shape.set(err)
			return nil
		}
		if traces.Layout == "" { // the cluster is new, and another node's file may win
			n.log.ReplaceNote(shapeLog, nil, layout.Shape().Text())
			return nil
		}
	}
	n.log.ReplaceNote(shapeLog, nil, layout.Shape().Text())
	return layout.Shape().Text()
}

func (n *node) adoptShape(ctx context.Context, note []byte) error {
	shape, err := coast.ParseShape(note)
	if err != nil {
		return err
	}
	layout, err := shape.LayOut(n.coastFile)
	if err != nil {
		return fmt.Errorf("%s: %w", n.config.Coast, err)
	}
	same := bytes.Equal(layout.Shape().Text(), n.founding.Shape().Text())
	if kept, found := archive.ReadShape(n.config.HistoryDir()); !found || !bytes.Equal(kept.Text(), note) {
		err = archive.WriteShape(n.config.HistoryDir(), shape)
	}
	switch {
	case err != nil && !same:
		return fmt.Errorf("keeping the coast's shape: %w", err)
	case err != nil:
		n.logger.Error("could not keep the coast's shape, which will be learned again at the next start", "error", err)
	case !same:
		n.startAgain(ctx, "the running coast is cut otherwise than this node's coast file alone would cut it")
	}
	n.shape.set(nil)
	return nil
}

// logRegions logs the regions that a lower sites_per_region has added to the shape. A division may make a border of any
// seam, and that must not move with the coast file.
func (n *node) logRegions(ctx context.Context) error {
	for own := n.founding.Shape(); ; {
		note := n.log.Note(shapeLog)
		if logged, err := coast.ParseShape(note); err == nil && logged.Regions() >= own.Regions() {
			return nil
		}
		if n.log.ReplaceNote(shapeLog, note, own.Text()); !sleep.For(ctx, shapeEvery) {
			return fmt.Errorf("the coast's regions have not been logged yet: %w", ctx.Err())
		}
	}
}

package archive

import (
	"context"
	"errors"
	"fmt"
)

// A node's history of a sector is whole when the refill has followed the chain on its disk from the log's first record
// back to the beginning, and what it lacks, every other node has been heard to lack too.

var errNotHeld = errors.New("its replica of the log is not current")

// Whole returns nil if the node's history is whole for every sector whose log it holds. Until then its disk counts as failed.
func (h *History) Whole() error {
	for _, a := range h.archives() {
		if err := a.whole(); err != nil && !errors.Is(err, errNotHeld) {
			return fmt.Errorf("it serves, but %w: replace no other disk until that has passed", err)
		}
	}
	return nil
}

func (a *Archive) whole() error {
	first, _, err := a.config.Log.Span(a.id)
	switch before := a.wholeBefore.Load(); {
	case err != nil || !a.config.Log.Holds(a.id):
		return errNotHeld
	case before == 0:
		return fmt.Errorf("it is still checking or copying the history of %s%s", a.id, a.health.read().waitsFor)
	case before < first:
		return fmt.Errorf("its history of %s ends before the log begins", a.id)
	}
	return nil
}

func (a *Archive) refilling() bool {
	err := a.whole()
	return err != nil && !errors.Is(err, errNotHeld)
}

// CopiedTo returns nil if the sector's history is whole on each of some nodes.
// A sector must not leave one replica before the others can do without it.
func (a *Archive) CopiedTo(ctx context.Context, nodes []string) error {
	for reply := range a.replies(ctx, nodes, request{Ask: askWhole}, workTimeout) {
		if reply.err != nil {
			return reply.err
		}
	}
	return nil
}

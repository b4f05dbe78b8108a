package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A sector divides where a stretch ends, and the new sector's log goes on from the same sequence. So the history of the
// whole is the beginning of both halves' histories, and the new one recovers, replays and exports like any other.

const _ uint = -(sector.DivisionEveryMs % stretchMs)

// atlas is a node's sectors.
type atlas struct {
	dividing sleep.Mutex
	start    func(*Archive) // nil unless the history is being kept
	present  atomic.Pointer[edition]
}

// edition is the sectors after some divisions. It never changes.
type edition struct {
	layout   *coast.Layout
	forks    []sector.Fork
	archives []*Archive
	givenUp  []coast.Division
}

// Layout returns the coast's sectors, after all the divisions that this node knows of.
func (h *History) Layout() *coast.Layout { return h.present.Load().layout }

// Forks returns those divisions, each after the one that made its sector.
func (h *History) Forks() []sector.Fork { return h.present.Load().forks }

func (h *History) archives() []*Archive { return h.present.Load().archives }

// Storing returns the divisions whose new halves have closed a stretch of their own on this disk.
func (h *History) Storing() (divisions []coast.Division) {
	for _, a := range h.archives() {
		if a.origin.To != "" && a.hasOwnStretch() {
			divisions = append(divisions, a.origin.Division)
		}
	}
	return divisions
}

func (a *Archive) hasOwnStretch() bool {
	if !a.storing.Load() && a.ownAtOrBefore(endOfTime) >= a.origin.AtMs {
		a.storing.Store(true)
	}
	return a.storing.Load()
}

// Divide adds a fork's new sector, once that is noted on disk. It ignores a fork that is known or given up, or whose sector is not.
func (h *History) Divide(fork sector.Fork) error {
	h.dividing.Lock()
	defer h.dividing.Unlock()
	next, divided := h.after(fork)
	if !divided {
		return nil
	}
	if err := h.keepForks(next.forks, next.givenUp); err != nil {
		return err
	}
	h.present.Store(next)
	if h.start != nil {
		h.start(next.archives[len(next.archives)-1])
	}
	return nil
}

func (h *History) keepForks(forks []sector.Fork, givenUp []coast.Division) error {
	if h.config.Log == nil || h.config.Gateway {
		return nil
	}
	return folder.WriteForks(h.config.Dir, forks, givenUp)
}

func (h *History) after(fork sector.Fork) (next *edition, divided bool) {
	before := h.present.Load()
	layout := before.layout.Divided(fork.Division)
	if layout == before.layout || slices.Contains(before.givenUp, fork.Division) {
		return before, false
	}
	whole, _ := layout.SectorIndex(fork.From)
	heir := h.newArchive(len(before.archives), fork.To)
	heir.origin = fork
	heir.shelf.Inherit(before.archives[whole].shelf, fork.AtMs)
	return &edition{layout, append(slices.Clip(before.forks), fork), append(slices.Clip(before.archives), heir), before.givenUp}, true
}

// recallForks does without a file that cannot be read: the other nodes and the checkpoints tell of the same.
func (h *History) recallForks() {
	if h.config.Gateway {
		return
	}
	list, err := folder.ReadForkList(h.config.Dir)
	if err != nil {
		h.config.Logger.Warn("the list of divisions cannot be read, and will be learned again", "error", err)
	}
	h.present.Load().givenUp = list.GivenUp
	for _, fork := range list.Forks {
		next, _ := h.after(fork)
		h.present.Store(next)
	}
	if err := h.dropGivenUp(list.Forks); err != nil {
		h.config.Logger.Error("could not set aside the history of a division that was given up", "error", err)
	}
}

// learnForks takes note of the divisions that a recovered sector has been through, which a node with a new disk may not know of.
func (a *Archive) learnForks(ctx context.Context, state *sector.Sector) error {
	for _, d := range state.Divisions() {
		if _, known := a.Layout().SectorIndex(d.To); known {
			continue
		}
		first, err := a.atOrAfter(ctx, d.AtMs)
		if first == nil {
			return cmp.Or(err, errMissing)
		}
		if !isFirstAfter(first, d) {
			return fmt.Errorf("no node that answers has said at which record %s divided from %s", d.To, d.From)
		}
		if err := a.Divide(sector.Fork{Division: d, FirstSequence: first.FirstSequence}); err != nil {
			return err
		}
	}
	return nil
}

// noteFork comes before a sector applies a record from before its own rules. The log may have reached
// a division while every replica waited for new rules, and then no node knows of it.
func (a *Archive) noteFork(state *sector.Sector, entry table.Entry) error {
	d, due := state.DivisionBy(entry.StampMs)
	if lastMs := state.ClockMs(); !due || lastMs == 0 || lastMs >= d.AtMs {
		return nil
	}
	return a.Divide(sector.Fork{Division: d, FirstSequence: entry.Sequence})
}

// checkInherited returns an error if the newest stretch of a new sector is not yet the last of the whole, or a later one.
func (a *Archive) checkInherited(newest *shelf.Seal) error {
	if folder.LastSequenceOf(newest)+1 < a.origin.FirstSequence && !a.disinherited.Load() {
		return fmt.Errorf("no node that answers has closed the last of the history that %s shares with %s", a.id, a.origin.From)
	}
	return nil
}

// checkBegun keeps a new half from saying that a picture of the whole is not kept, while it does not know its own clock.
func (a *Archive) checkBegun() error {
	if a.origin.To != "" && a.clockMs.Load() == 0 {
		return fmt.Errorf("sector %s has divided from %s, and is still reading their history: try again", a.id, a.origin.From)
	}
	return nil
}

// lookForInheritance finds out whether a new half without history will ever get any. It will not if the old half has gone on, and
// no node has what they shared: that has expired, and the new half's own disks are lost.
func (a *Archive) lookForInheritance(ctx context.Context) {
	index, divided := a.Layout().SectorIndex(a.origin.From)
	if !divided {
		return
	}
	old, _ := a.Sector(index).listings(ctx, endOfTime)
	shared, allHeard := a.listings(ctx, endOfTime)
	a.disinherited.Store(len(old.Stretches) > 0 && old.Stretches[0].StartMs >= a.origin.AtMs && allHeard && len(shared.Stretches) == 0)
}

// Bequeath gives a new sector its state at the fork, so that on this node it need not wait to read that from the files.
func (h *History) Bequeath(fork sector.Fork, heir *sector.Sector) {
	for _, a := range h.archives() {
		if a.origin == fork {
			a.heir.Store(heir)
		}
	}
}

// takeHeir returns a copy of that state, if the log still begins there.
func (a *Archive) takeHeir() *sector.Sector {
	if a.distrusted.Load() {
		a.heir.Store(nil)
	}
	heir := a.heir.Load()
	if first, _, err := a.config.Log.Span(a.id); heir == nil || err != nil || first != a.origin.FirstSequence {
		return nil
	}
	a.applied.Store(a.origin.FirstSequence - 1)
	a.clockMs.Store(heir.ClockMs())
	a.recent.lack(heir.ClockMs()) // the pictures of the whole are in its files, or soon will be
	return heir.Clone()
}

// dropHeir lets go of that state once the files can give it, or once both halves have left this node.
func (a *Archive) dropHeir(context.Context) {
	if a.heir.Load() == nil {
		return
	}
	whole, _ := a.Layout().SectorIndex(a.origin.From)
	here := slices.Contains(slices.Concat(a.config.Replicas(whole), a.config.Replicas(a.index)), a.config.Node)
	if !here || a.checkInherited(a.ownNewest()) == nil {
		a.heir.Store(nil)
	}
}

// owesInheritance reports whether this node has made a division, and has yet to close the history of the whole.
func (h *History) owesInheritance() bool {
	return slices.ContainsFunc(h.archives(), func(a *Archive) bool { return a.heir.Load() != nil })
}

// checkMovable keeps the halves of a division together until then, since only a replica of the old one can start the new one.
func (a *Archive) checkMovable() error {
	for _, half := range a.archives() {
		d := half.origin
		if (d.From == a.id || d.To == a.id) && a.ownAtOrBefore(endOfTime) < d.AtMs && half.checkInherited(half.ownNewest()) != nil {
			return fmt.Errorf("it has yet to close the history that %s shares with %s", d.To, d.From)
		}
	}
	return nil
}

// awaitInherited holds back the writer of a sector that has begun before the last stretch of the whole was closed.
func (a *Archive) awaitInherited(ctx context.Context) {
	for a.checkInherited(a.ownNewest()) != nil && sleep.For(ctx, lookAgainAfter) {
		_, _ = a.newest(ctx) // which takes it from a peer that has it
	}
}

// authorOf returns the sector whose log a stretch is of.
func (a *Archive) authorOf(startMs int64) string {
	if startMs >= a.origin.AtMs {
		return a.id
	}
	whole, _ := a.Layout().SectorIndex(a.origin.From)
	return a.Sector(whole).authorOf(startMs)
}

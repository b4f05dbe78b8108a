package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// If an admit gives up the records before a division, the log reaches it again at another sequence. A node that had noted
// the first would number all of the new half's records wrongly. So the replicas of the sector that divided go by its
// chain, and the other nodes by those replicas.

// checkForks holds this sector's divisions against its chain, which must be whole.
func (a *Archive) checkForks() {
	a.correctForks(a.id, func(fork sector.Fork) sector.Fork {
		first := folder.NearestSeal(a.shelf, slices.Values(folder.FirstOf(a.shelf.From(fork.AtMs))))
		if first != nil && isFirstAfter(first, fork.Division) {
			fork.FirstSequence = first.FirstSequence
		}
		return fork
	})
}

// isFirstAfter reports whether a stretch from a division's time or later begins with the first record that the halves do not share.
func isFirstAfter(seal *shelf.Seal, d coast.Division) bool {
	return 0 < seal.PreviousMs && seal.PreviousMs < d.AtMs && !seal.AfterLoss
}

// HearForks takes the divisions that a replica of a sector knows of.
func (h *History) HearForks(index int, told []sector.Fork) {
	if len(told) == 0 {
		return
	}
	if replicas := h.config.Replicas(index); len(replicas) == 0 || slices.Contains(replicas, h.config.Node) {
		return
	}
	h.correctForks(h.Sector(index).id, func(fork sector.Fork) sector.Fork {
		if i := slices.IndexFunc(told, func(other sector.Fork) bool { return other.Division == fork.Division }); i >= 0 {
			return told[i]
		}
		return fork
	})
}

// correctForks starts a new process if any division of a sector is not as it should be, since all that runs has counted from it.
func (h *History) correctForks(id string, right func(sector.Fork) sector.Fork) {
	h.dividing.Lock()
	defer h.dividing.Unlock()
	forks := slices.Clone(h.Forks())
	for i, fork := range forks {
		if fork.From == id {
			forks[i] = right(fork)
		}
	}
	if slices.Equal(forks, h.Forks()) || h.config.StartAgain == nil {
		return
	}
	if err := h.keepForks(forks, h.GivenUp()); err != nil {
		h.config.Logger.Error("could not correct the list of divisions, and will try again", "error", err)
		return
	}
	h.config.StartAgain("it had noted a division at a record that an admit has given up")
}

// If an admit gives up the agreement itself, the log never reaches the division. The sector's replicas notice that, and every
// node takes it back. Each keeps a list of such divisions, or they would learn them from each other again.

// givenUpDir is beside the history, and holds that of the sectors which came of such divisions.
const givenUpDir = "given-up-history"

// GivenUp returns the divisions that have been taken back.
func (h *History) GivenUp() []coast.Division { return h.present.Load().givenUp }

// GiveUp takes a division back, with those of its new half. If this node has made it, the next process does so.
func (h *History) GiveUp(d coast.Division) error {
	h.dividing.Lock()
	defer h.dividing.Unlock()
	next := *h.present.Load()
	if slices.Contains(next.givenUp, d) {
		return nil
	}
	next.givenUp = append(slices.Clip(next.givenUp), d)
	for _, later := range next.layout.Divisions {
		if slices.Contains(next.layout.Divisions, d) && slices.Contains(next.layout.Line(later.From), d.To) && !slices.Contains(next.givenUp, later) {
			next.givenUp = append(next.givenUp, later)
		}
	}
	if err := h.keepForks(next.forks, next.givenUp); err != nil {
		return err
	}
	if h.present.Store(&next); slices.Contains(next.layout.Divisions, d) && h.config.StartAgain != nil {
		h.config.StartAgain("it had made a division that an admit has given up")
	}
	return nil
}

// dropGivenUp clears the way for a later division to make the same sectors, once a new process has passed over some forks.
func (h *History) dropGivenUp(noted []sector.Fork) error {
	if len(noted) == len(h.Forks()) || len(h.GivenUp()) == 0 || h.config.Log == nil {
		return nil
	}
	aside := filepath.Join(filepath.Dir(h.config.Dir), givenUpDir)
	if err := disk.MkdirAll(aside, 0o750); err != nil {
		return err
	}
	for _, fork := range noted {
		if slices.Contains(h.Forks(), fork) {
			continue
		}
		err := disk.Rename(filepath.Join(h.config.Dir, fork.To), filepath.Join(aside, fmt.Sprint(fork.To, "-", fork.AtMs)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return h.keepForks(h.Forks(), h.GivenUp())
}

package archive

import (
	"slices"

	"coastpic/internal/sector"
)

// If an admit gives up the records before a division, the log reaches it again at another sequence. A node that had noted
// the first would number all of the new half's records wrongly. So the replicas of the sector that divided go by its
// chain, and the other nodes by those replicas.

// checkForks holds this sector's divisions against its chain, which must be whole.
func (a *Archive) checkForks() {
	a.correctForks(a.id, func(fork sector.Fork) sector.Fork {
		first := nearestSeal(a.shelf, slices.Values(firstOf(a.shelf.From(fork.AtMs))))
		if first != nil && 0 < first.PreviousMs && first.PreviousMs < fork.AtMs && !first.AfterLoss {
			fork.FirstSequence = first.FirstSequence
		}
		return fork
	})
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
	if err := h.keepForks(forks); err != nil {
		h.config.Logger.Error("could not correct the list of divisions, and will try again", "error", err)
		return
	}
	h.config.StartAgain("it had noted a division at a record that an admit has given up")
}

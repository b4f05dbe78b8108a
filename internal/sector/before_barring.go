package sector

import (
	"slices"
	"sync"

	"coastpic/internal/tracking"
)

// The live memory forgets a site at once when that is quarantined or removed. But the seconds before are still being revised,
// and the site has its part in those. So the memory branches, and until they are final they are drawn from the branch,
// to which the site has only fallen silent.

// branch is the newest link of such a chain.
type branch struct {
	untilMs int64 // the second of the barring, which it does not draw
	step    func() *tracking.Step
	memory  func() *tracking.Memory
}

// savedBranch is a branch in a checkpoint.
type savedBranch struct {
	UntilMs int64
	Memory  *tracking.Memory
	Panic   string
}

// branchFleet is a branch without the cache.
type branchFleet struct {
	UntilMs int64
	Fleet   *tracking.Fleet
}

// branchesAt returns the branches that a live step needs, oldest first, as they stand before it.
func (s *Sector) branchesAt(timeMs int64) (branches []branch) {
	for _, set := range s.sites.list.Standings {
		needed := set.Value != Admitted && timeMs-LateAfterMs+1000 < set.EffectMs && set.EffectMs <= timeMs
		endsThen := func(b branch) bool { return b.untilMs == set.EffectMs }
		if !needed || slices.ContainsFunc(branches, endsThen) {
			continue
		}
		if at := slices.IndexFunc(s.live.branches, endsThen); at >= 0 {
			branches = append(branches, s.live.branches[at])
		} else {
			branches = append(branches, branch{untilMs: set.EffectMs, memory: s.live.drawing(set.EffectMs - 1000).memory})
		}
	}
	return branches
}

// drawing returns the branch from which a second is drawn, which may be the live chain itself. Word of a guest's barring
// can come after that of a later one, so a new branch grows from this too.
func (l liveStep) drawing(timeMs int64) branch {
	if at := slices.IndexFunc(l.branches, func(b branch) bool { return timeMs < b.untilMs }); at >= 0 {
		return l.branches[at]
	}
	return branch{maxTimeMs, l.step, l.memory}
}

// change applies a function to the live memory, and to each of its branches.
func (l *liveStep) change(change func(*tracking.Memory) *tracking.Memory) {
	changed := func(memory func() *tracking.Memory) func() *tracking.Memory {
		return sync.OnceValue(func() *tracking.Memory { return change(memory()) })
	}
	l.memory, l.branches = changed(l.memory), slices.Clone(l.branches)
	for i := range l.branches {
		l.branches[i].memory = changed(l.branches[i].memory)
	}
}

func saveBranches(branches []branch) (saved []savedBranch) {
	for _, b := range branches {
		saved = append(saved, savedBranch{b.untilMs, orElse(b.memory, remembered(nil))(), panicOf(b.memory)})
	}
	return saved
}

func resumeBranches(saved []savedBranch) (branches []branch) {
	for _, b := range saved {
		branches = append(branches, branch{untilMs: b.UntilMs, memory: resumed(b.Memory, b.Panic)})
	}
	return branches
}

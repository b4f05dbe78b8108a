package sector

import (
	"slices"
	"sync"
	"sync/atomic"

	"coastpic/internal/tracking"
)

// Every replica's steps give the same results. So one that is behind need not run those that it has queued: it can
// be supplied with another's checkpoint, and the steps after that final then rest on it.

// shortcut puts a switch in a chain of links, and returns the means to throw it.
func shortcut[T any](link *func() T) (supply func(result func() T)) {
	var way atomic.Pointer[func() T]
	way.Store(new(*link))
	*link = sync.OnceValue(func() T { return (*way.Swap(nil))() })
	return func(result func() T) { way.Store(&result) }
}

// openShortcuts comes after a final step, and returns what Supply does.
func (s *Sector) openShortcuts() (supply func(*Sector)) {
	final, sound, border := shortcut(&s.final.memory), shortcut(&s.final.sound), shortcut(&s.final.border)
	live, watch, pending := shortcut(&s.live.memory), shortcut(&s.watch.step), s.watch.orders
	s.live.branches = slices.Clone(s.live.branches)
	var branches []func(func() *tracking.Memory)
	for i := range s.live.branches {
		branches = append(branches, shortcut(&s.live.branches[i].memory))
	}
	reserve := func(*basis) {}
	s.changeReserve(func(b *basis) {
		memory, sound, border := shortcut(&b.memory), shortcut(&b.sound), shortcut(&b.border)
		reserve = func(from *basis) {
			memory(from.memory)
			sound(from.sound)
			border(from.border)
		}
	})
	return func(from *Sector) {
		reserve(from.overtaking.reserve)
		for i, branch := range from.live.branches {
			branches[i](branch.memory)
		}
		final(from.final.memory)
		sound(from.final.sound)
		border(from.final.border)
		live(from.live.memory)
		after := watched{memory: from.watch.step().memory, owed: pending.arrearsIn(from.watch.orders)}
		watch(func() watched { return after })
	}
}

// Suppliable reports whether the cut is a final that ends a round.
func (c *Cut) Suppliable() bool { return c.supply != nil }

// Supply takes a sector that has just been resumed from this cut's checkpoint. No later cut then needs any step up to this one.
func (c *Cut) Supply(resumed *Sector) { c.supply(resumed) }

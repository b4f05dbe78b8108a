// Package remote keeps the vessels that only late fixes tell of: those of satellite AIS, LRIT and VMS.
//
// There may be 200,000, and each has news a few times an hour. A tracker would step, draw and save them all every second.
// Here they lie in small blocks that never change, and each block keeps its tracks as they are encoded. A second pays only for
// the blocks that have news or are due to be drawn again. See journal/late-fixes.md.
//
//	Timeline   ─►   Register ─►  Sheet                                     ─►  Part
//	open seconds   one second   beside the live tracks and their live fixes   one region
package remote

import (
	"cmp"
	"slices"
)

// KeptMs is how long after its time a fix is shown. LRIT reports every six hours, and two reports may be missed.
const KeptMs = 18 * 3600_000

// Register has each vessel's newest fix from each site. It never changes. A nil one is empty.
type Register struct {
	blocks []*block // in order of key
}

// with returns the register after some more fixes, whose order does not matter. It sorts the list.
func (r *Register) with(fixes []fix) *Register {
	if len(fixes) == 0 {
		return r
	}
	slices.SortFunc(fixes, func(a, b fix) int {
		if a.mmsi != b.mmsi {
			return cmp.Compare(scramble(a.mmsi), scramble(b.mmsi))
		}
		return cmp.Or(cmp.Compare(a.timeMs, b.timeMs), cmp.Compare(a.fixMs, b.fixMs), cmp.Compare(a.site, b.site), cmp.Compare(a.label, b.label))
	})
	rest := r.all()
	next := make([]*block, 0, min(len(rest)+len(fixes), blockKeys))
	var held, merged []fix
	for len(fixes) > 0 {
		key := keyOf(fixes[0].mmsi)
		before, found := slices.BinarySearchFunc(rest, key, compareKey)
		next, rest, held = append(next, rest[:before]...), rest[before:], held[:0]
		if found {
			held, rest = rest[0].unpack(held), rest[1:]
		}
		count := leading(fixes, func(f *fix) bool { return keyOf(f.mmsi) == key })
		merged, fixes = merge(merged[:0], held, fixes[:count]), fixes[count:]
		next = append(next, pack(merged))
	}
	return &Register{append(next, rest...)}
}

// merge appends a block's fixes with some news entered. Both lists are in order of scrambled MMSI, so a crowded block takes one pass.
func merge(merged, held, news []fix) []fix {
	var own []fix
	for len(news) > 0 {
		mmsi := news[0].mmsi
		before := leading(held, func(f *fix) bool { return scramble(f.mmsi) < scramble(mmsi) })
		end := before + leading(held[before:], func(f *fix) bool { return f.mmsi == mmsi })
		merged, own, held = append(merged, held[:before]...), append(own[:0], held[before:end]...), held[end:]
		for ; len(news) > 0 && news[0].mmsi == mmsi; news = news[1:] {
			own = enter(own, news[0])
		}
		merged = append(merged, own...)
	}
	return append(merged, held...)
}

// leading counts the fixes at the start of a list that pass a test.
func leading(fixes []fix, passes func(*fix) bool) (count int) {
	for count < len(fixes) && passes(&fixes[count]) {
		count++
	}
	return count
}

// sweptAt returns the register without the fixes that no turn shows from some time on.
func (r *Register) sweptAt(timeMs int64) *Register {
	fromMs := timeMs - KeptMs - turnMs
	if !slices.ContainsFunc(r.all(), func(b *block) bool { return b.OldestMs < fromMs }) {
		return r
	}
	var next []*block
	for _, b := range r.blocks {
		if b.OldestMs >= fromMs {
			next = append(next, b)
			continue
		}
		held := slices.DeleteFunc(b.unpack(nil), func(f fix) bool { return f.fixMs < fromMs })
		if len(held) > 0 {
			next = append(next, pack(held))
		}
	}
	return &Register{next}
}

func (r *Register) all() []*block {
	if r == nil {
		return nil
	}
	return r.blocks
}

// IsEmpty reports whether it has no fix.
func (r *Register) IsEmpty() bool { return len(r.all()) == 0 }

// find returns the place of the block that would have an MMSI.
func (r *Register) find(mmsi uint32) (place int, found bool) {
	// No two blocks have one key, so the fuller the register is, the fewer places a key can have.
	blocks, key := r.all(), keyOf(mmsi)
	first := max(0, int(key)-(blockKeys-len(blocks)))
	place, found = slices.BinarySearchFunc(blocks[first:min(int(key)+1, len(blocks))], key, compareKey)
	return first + place, found
}

// vesselsAt returns those of an MMSI at some second, in any waters. They must not be changed.
func (r *Register) vesselsAt(mmsi uint32, timeMs int64, view View) []vessel {
	place, found := r.find(mmsi)
	if !found || mmsi == 0 {
		return nil
	}
	return r.blocks[place].drawnAt(timeMs, view).vesselsOf(mmsi)
}

func compareKey(b *block, key uint16) int { return int(b.Key) - int(key) }

// Save returns the register for a snapshot. It encodes nothing.
func (r *Register) Save() (saved []Packed) {
	saved = slices.Grow(saved, len(r.all()))
	for _, b := range r.all() {
		saved = append(saved, b.Packed)
	}
	return saved
}

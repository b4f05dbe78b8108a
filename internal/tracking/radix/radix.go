// Package radix sorts numbered things by whole numbers. A step sorts hundreds of thousands, and to compare
// them through a function cost five times what this does.
package radix

import (
	"cmp"
	"math"
	"slices"
)

// Item is a thing's key, and its place in some list.
type Item struct {
	Key   uint64
	Place int
}

// Sort puts items in order of key, and leaves equals in the order that they had. It uses the room beyond them, if there is as much again.
func Sort(items []Item) {
	const fewestCounted = 48
	varying, sorted := uint64(0), true
	for i := 1; i < len(items); i++ {
		varying, sorted = varying|(items[i].Key^items[0].Key), sorted && items[i-1].Key <= items[i].Key
	}
	if sorted {
		return
	}
	if len(items) < fewestCounted {
		slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
		return
	}
	from, to := items, slices.Grow(items[len(items):], len(items))[:len(items)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) != 0 {
			deal(to, from, shift)
			from, to = to, from
		}
	}
	copy(items, from)
}

// deal is a counting sort by one byte of the keys.
func deal(to, from []Item, shift int) {
	var next [256]int32
	for _, item := range from {
		next[byte(item.Key>>(shift&63))]++
	}
	first := int32(0)
	for digit, count := range next {
		next[digit], first = first, first+count
	}
	for _, item := range from {
		at := &next[byte(item.Key>>(shift&63))]
		to[*at] = item
		*at++
	}
}

// Order returns the places from 0 to count, with their keys, in order of key and then of place.
func Order(count int, keyOf func(place int) uint64) []Item {
	items := make([]Item, count, 2*count)
	for place := range items {
		items[place] = Item{keyOf(place), place}
	}
	Sort(items)
	return items
}

// Float returns a key that rises with a number.
func Float(x float64) uint64 {
	bits := math.Float64bits(x + 0)
	return bits ^ (uint64(int64(bits)>>63) | 1<<63)
}

package scratch

// Emptied returns an empty list with room for so many, and some to spare if it has to be a new one. Unlike slices.Grow, it copies nothing.
// It lets go of one that is far too long, as after a cold start, which the collector would read through for ever.
func Emptied[T any](list []T, room int) []T {
	if cap(list) < room || cap(list) > 4*room+1024 {
		return make([]T, 0, room+room/4)
	}
	return list[:0]
}

// HasAny is slices.ContainsFunc for items that are too large to copy.
func HasAny[T any](items []T, holds func(*T) bool) bool {
	for k := range items {
		if holds(&items[k]) {
			return true
		}
	}
	return false
}

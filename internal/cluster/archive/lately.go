package archive

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// keepIdleFor is how long the work for one reader of the past is kept for the next.
const keepIdleFor = 10 * time.Second

// lately holds a few large things that were used lately.
type lately[T any] struct {
	most int
	drop func(T) // optional: it is given each that a newer one pushes out

	mutex sync.Mutex
	items []used[T] // the last to be used comes first
}

type used[T any] struct {
	item T
	at   time.Time
}

func (l *lately[T]) put(item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.putLocked(item)
}

func (l *lately[T]) putLocked(item T) {
	l.items = slices.Insert(l.items, 0, used[T]{item, time.Now()})
	if len(l.items) > l.most && l.drop != nil {
		l.drop(l.items[l.most].item)
	}
	l.items = slices.Delete(l.items, min(len(l.items), l.most), len(l.items))
}

// take removes and returns the last to be used of those that fit.
func (l *lately[T]) take(fits func(T) bool) (item T, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.takeLocked(fits)
}

func (l *lately[T]) takeLocked(fits func(T) bool) (item T, found bool) {
	i := slices.IndexFunc(l.items, func(u used[T]) bool { return fits(u.item) })
	if i < 0 {
		return item, false
	}
	item = l.items[i].item
	l.items = slices.Delete(l.items, i, i+1)
	return item, true
}

// find is take for things that can be shared, and leaves them here.
func (l *lately[T]) find(fits func(T) bool) (item T, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if item, found = l.takeLocked(fits); found {
		l.putLocked(item)
	}
	return item, found
}

// keep drops all but a number.
func (l *lately[T]) keep(most int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = slices.Delete(l.items, min(len(l.items), max(most, 0)), len(l.items))
}

func (l *lately[T]) dropIdle(longerThan time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = slices.DeleteFunc(l.items, func(u used[T]) bool { return time.Since(u.at) >= longerThan })
}

// leftovers are what a node keeps from its readers of the past, over all its sectors. The sizes are for the full coast.
type leftovers struct {
	cursors lately[*cursor]     // 500 MB each
	busy    atomic.Int64        // the cursors that are in use, which count against the same bound
	answers lately[answered]    // 100 MB each, so that the regions of a second need not be asked for all at once
	indexes lately[cachedIndex] // 0.4 MB each
	decoded lately[decoded]     // 40 MB each
}

func newLeftovers() *leftovers {
	return &leftovers{
		cursors: lately[*cursor]{most: concurrentPictures}, answers: lately[answered]{most: 2}, decoded: lately[decoded]{most: 2},
		indexes: lately[cachedIndex]{most: 16},
	}
}

func (l *leftovers) dropIdle(longerThan time.Duration) {
	l.cursors.dropIdle(longerThan)
	l.answers.dropIdle(longerThan)
	l.decoded.dropIdle(longerThan)
	l.indexes.dropIdle(longerThan)
}

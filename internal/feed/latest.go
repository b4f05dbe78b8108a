package feed

import (
	"context"
	"iter"
	"sync"
)

// latest hands values from one writer to any number of readers. It has no queue: the writer never
// waits, and a slow reader skips to the newest.
type latest[T any] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{} // closed when value is replaced
}

func newLatest[T any]() *latest[T] { return &latest[T]{changed: make(chan struct{})} }

func (l *latest[T]) set(value T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.changed)
	l.value, l.changed = value, make(chan struct{})
}

func (l *latest[T]) get() (value T, changed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.value, l.changed
}

// follow yields the values that are set from now on, until its context ends.
func (l *latest[T]) follow(ctx context.Context) iter.Seq[T] {
	value, changed := l.get()
	return func(yield func(T) bool) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
			if value, changed = l.get(); !yield(value) {
				return
			}
		}
	}
}

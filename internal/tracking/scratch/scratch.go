package scratch

import "sync"

// Space keeps space of many megabytes from being garbage every second. A sync.Pool lost most of it, to the collector or to another thread.
// The live step and the final seldom run at once, so one serves both. A second is left to the collector.
type Space[T any] struct {
	mu     sync.Mutex
	kept   *T
	others sync.Pool
}

// Borrow returns an item as it was given back, or else a new one.
func (s *Space[T]) Borrow() *T {
	s.mu.Lock()
	defer s.mu.Unlock()
	item := s.kept
	if s.kept = nil; item == nil {
		item, _ = s.others.Get().(*T)
	}
	if item == nil {
		item = new(T)
	}
	return item
}

// GiveBack keeps an item, which the caller must no longer use.
func (s *Space[T]) GiveBack(item *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil {
		s.kept = item
	} else {
		s.others.Put(item)
	}
}

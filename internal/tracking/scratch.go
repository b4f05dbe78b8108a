package tracking

import "sync"

// scratch keeps space of many megabytes from being garbage every second. A sync.Pool lost most of it, to the collector or to another thread.
// The live step and the final seldom run at once, so one serves both. A second is left to the collector.
type scratch[T any] struct {
	mu     sync.Mutex
	kept   *T
	others sync.Pool
}

func (s *scratch[T]) borrow() *T {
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

func (s *scratch[T]) giveBack(item *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil {
		s.kept = item
	} else {
		s.others.Put(item)
	}
}

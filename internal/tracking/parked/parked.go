// Package parked has a slice that can wait outside the heap until it is needed. Its readers cannot tell whether it has.
package parked

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

// Store keeps a copy of some bytes. The function that it returns must fill a buffer with exactly those, as often as it is called.
type Store func(data []byte) (fetch func(into []byte), err error)

// Slice is safe on any goroutine. T must hold no pointer.
type Slice[T any] struct {
	length int
	held   atomic.Pointer[[]T]            // nil while it is parked
	fetch  atomic.Pointer[func(into []T)] // nil until it has been, unless it is derived
}

// Of takes items that nobody else will change.
func Of[T any](items []T) *Slice[T] {
	s := &Slice[T]{length: len(items)}
	s.held.Store(&items)
	return s
}

// Derived returns items that a function makes whenever they are needed, and which so need no store.
func Derived[T any](length int, fill func(into []T)) *Slice[T] {
	s := &Slice[T]{length: length}
	s.fetch.Store(&fill)
	return s
}

// Extend appends an item that is zero. It is only for a slice that has not been shared or parked yet, and whose spare room is zero.
func (s *Slice[T]) Extend() *T {
	held := s.held.Load()
	if len(*held) == cap(*held) {
		*held = slices.Grow(*held, 1)
	}
	s.length++
	*held = (*held)[:s.length]
	return &(*held)[s.length-1]
}

// Get returns the items, which then stay in memory until they are parked again.
func (s *Slice[T]) Get() []T {
	if held := s.held.Load(); held != nil {
		return *held
	}
	return s.load()
}

func (s *Slice[T]) load() []T {
	items := s.Peek()
	s.held.Store(&items)
	return items
}

// Peek returns the items, and leaves them parked if they are.
func (s *Slice[T]) Peek() []T {
	if held := s.held.Load(); held != nil {
		return *held
	}
	items := make([]T, s.length)
	(*s.fetch.Load())(items)
	return items
}

// Park lets go of the items, and stores them if this is the first time. If that fails, they stay.
func (s *Slice[T]) Park(store Store) error {
	if s.fetch.Load() == nil {
		fetch, err := store(bytesOf(s.Get()))
		if err != nil {
			return err
		}
		s.fetch.Store(new(func(into []T) { fetch(bytesOf(into)) }))
	}
	s.Drop()
	return nil
}

// Drop lets go of the items, which must have been stored or derived.
func (s *Slice[T]) Drop() { s.held.Store(nil) }

// Bytes is the size of the items, wherever they are.
func (s *Slice[T]) Bytes() int { return s.length * int(unsafe.Sizeof(*new(T))) }

func bytesOf[T any](items []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(*new(T))))
}

package deadline

import "sync"

// stepping counts the steps that are running, or waiting for their turn.
type stepping struct {
	mu    sync.Mutex
	steps int
	ended chan struct{} // nil while there are none
}

func (s *stepping) begin() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps++; s.steps == 1 {
		s.ended = make(chan struct{})
	}
	return s.end
}

func (s *stepping) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps--; s.steps == 0 {
		close(s.ended)
		s.ended = nil
	}
}

// Stepping returns a channel that is closed once no step is running or waiting to, or nil if none is.
func (q *Queue) Stepping() <-chan struct{} {
	q.stepping.mu.Lock()
	defer q.stepping.mu.Unlock()
	return q.stepping.ended
}

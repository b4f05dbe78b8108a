package deadline

import (
	"sync"
	"time"
)

// A live step is urgent at once. A final step is only once it has taken long, since it runs while revision 0 is still being sent.
const urgentWithin = LiveStep + 20*time.Millisecond

// stepping counts the urgent steps that are running, or waiting for their turn.
type stepping struct {
	mu    sync.Mutex
	steps int
	ended chan struct{} // nil while there are none
}

// expect counts a step from when it is urgent, until it ends.
func (s *stepping) expect(due time.Time) (end func()) {
	begun := make(chan struct{})
	timer := time.AfterFunc(time.Until(due)-urgentWithin, func() { s.begin(); close(begun) })
	return func() {
		if !timer.Stop() {
			<-begun
			s.end()
		}
	}
}

func (s *stepping) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps++; s.steps == 1 {
		s.ended = make(chan struct{})
	}
}

func (s *stepping) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps--; s.steps == 0 {
		close(s.ended)
		s.ended = nil
	}
}

// Stepping returns a channel that is closed once no urgent step is running or waiting to, or nil if none is.
func (q *Queue) Stepping() <-chan struct{} {
	q.stepping.mu.Lock()
	defer q.stepping.mu.Unlock()
	return q.stepping.ended
}

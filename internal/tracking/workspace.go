package tracking

import (
	"sync"

	"coastpic/internal/tracking/associate"
)

// workspace is the part of a step that is used again, to save allocating and clearing megabytes.
type workspace struct {
	scene   *associate.Scene
	store   []source
	order   []labelPlace // beside the store
	sources []*source    // beside the scene's
	vessels []vessel     // beside the scene's groups
	labels  []LabelMemory
}

// Spares holds one region's workspaces between steps. They change no result. In a pool shared by all
// regions, there came to be one for each core, and each grew to the size of the strait.
type Spares struct {
	mutex sync.Mutex
	idle  []*workspace
}

func (s *Spares) take() *workspace {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) == 0 {
		return &workspace{scene: new(associate.Scene)}
	}
	w := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return w
}

func (s *Spares) leave(w *workspace) {
	const most = 4
	clear(w.labels) // or they would keep their reports alive
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) < most {
		s.idle = append(s.idle, w)
	}
}

package watch

import (
	"maps"
	"slices"

	"coastpic/internal/cluster/spill"
	"coastpic/internal/sleep"
	"coastpic/internal/tracking/parked"
)

// A coast's binary forms are 19 MB a second, and few are read after their first moment. So only a window's newest stay in the heap.
// The others wait in files that are gone again before most systems would write them to the disk.

// keepParking has a goroutine of its own, so that a slow disk keeps no cut from being shrunk.
func (h *Hub) keepParking() {
	for h.config.Spill != nil && sleep.About(h.running, heartbeat) {
		for _, s := range h.replicated() {
			_ = s.window.park(h.config.Spill) // or they stay in memory
		}
	}
}

func (w *window) park(store parked.Store) error {
	for _, c := range w.beyondHeap() {
		for _, t := range c.tiles {
			if err := t.park(store); err != nil {
				return err
			}
		}
	}
	return nil
}

// beyondHeap returns the shrunk cuts that have no room in the heap.
func (w *window) beyondHeap() (list []*held) {
	w.mu.Lock()
	defer w.mu.Unlock()
	bytes := int64(0)
	for _, s := range slices.Backward(slices.Sorted(maps.Keys(w.held))) {
		c := w.held[s]
		if bytes += c.bytes.Load(); c.bytes.Load() > 0 && bytes > spill.WorthBytes/2 {
			list = append(list, c)
		}
	}
	return list
}

func (t *tile) park(store parked.Store) error {
	t.mu.Lock()
	binary := t.binary
	t.mu.Unlock()
	return binary.Park(store)
}

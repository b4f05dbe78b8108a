package tracking

import (
	"math/bits"
	"sync"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/parallel"
)

// workspace is the part of a step that is used again, to save allocating and clearing megabytes.
type workspace struct {
	scene    associate.Scene
	store    []source
	order    []labelPlace // beside the store
	numbers  []int32      // beside the store: each one's place among the scene's sources
	groups   [][]int32    // the numbers, by their tracks of the last final second
	sources  []*source    // beside the scene's
	vessels  []vessel     // beside the scene's groups
	labels   []LabelMemory
	hearings []hearing // beside the sites
}

// spares holds workspaces between steps. They change no result. All regions share them, so that a step
// mostly finds one still in the cache; but by size, or each would grow to the size of the strait.
var spares struct {
	sync.Mutex
	bySize [bits.UintSize][]*workspace
}

// sizeOf ranks a step by its sources, in powers of four.
func sizeOf(memory *Memory, second *Second) int {
	labels, newest := 0, 0
	for place := range memory.Sites {
		labels += len(memory.Sites[place].Labels)
	}
	for _, batch := range second.Batches {
		if batch.TimeMs > second.TimeMs-usualGapMs {
			newest += len(batch.Keys)
		}
	}
	return bits.Len(uint(max(labels, newest))) / 2
}

func takeWorkspace(size int) *workspace {
	spares.Lock()
	defer spares.Unlock()
	idle := spares.bySize[size]
	if len(idle) == 0 {
		return new(workspace)
	}
	spares.bySize[size] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (w *workspace) leave(size int) {
	clear(w.labels) // or they would keep their reports alive
	spares.Lock()
	defer spares.Unlock()
	if len(spares.bySize[size]) < parallel.Cores {
		spares.bySize[size] = append(spares.bySize[size], w)
	}
}

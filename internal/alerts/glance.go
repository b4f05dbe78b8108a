package alerts

import (
	"encoding/binary"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking/parallel"
)

// A track and its vessel take over a kilobyte. So each is read as seldom as can be, on all the cores, and passes over the
// whole fleet read a glance instead. journal/speed-alerts.md has the figures.

// glance is what those passes ask of a track.
type glance struct {
	point
	velocity       vector
	speed, lengthM float64
	hull           hull // is zero unless it is under way. See hullAt
	mmsi           uint32
	site           int32 // is 0 unless one site alone holds it. Only equal sites have equal numbers
	heard          bool  // it broadcasts
	awake          bool  // its vessel is this step's own, and not shared with the last. See doze.go
	doubtful       bool  // is set with the scene
	alerted        bool  // it is one of a pair with an open alert of collision. The sieve sets it
}

func glanceAt(t *api.Track, site int32) glance {
	g := glance{
		point: positionOf(&t.State), velocity: velocityOf(&t.State), speed: speedOf(&t.State), lengthM: lengthM(t),
		mmsi: t.MMSI, site: site, heard: broadcasts(t),
	}
	if g.speed >= underWayMps {
		g.hull = hullOf(t)
	}
	return g
}

// hullAt works out a stopped vessel's only when it is asked, as few are.
func (f *fleet) hullAt(i int) hull {
	if g := &f.glances[i]; g.speed >= underWayMps {
		return g.hull
	}
	return hullOf(&f.tracks[i])
}

// keyOf returns a number that rises with an id, as far as its first bytes tell.
func keyOf(id string) uint64 {
	var head [8]byte
	copy(head[:], id)
	return binary.BigEndian.Uint64(head[:])
}

// spareGlances are lists that steps have finished with.
var spareGlances = sync.Pool{New: func() any { return new([]glance) }}

// takeGlances returns so many, which may hold anything.
func takeGlances(count int) []glance {
	spare, _ := spareGlances.Get().(*[]glance)
	return slices.Grow((*spare)[:0], count)[:count]
}

// A core takes a batch of tracks at a time, and asks for memory so many tracks before it needs that.
const batch, fetchedAhead = 256, 8

// inBatches returns what some work makes of each batch of [0, n), in order. The batches are the same on any number of cores.
func inBatches[T any](n int, work func(first, end int) T) []T {
	return parallel.Batches(n, batch, work)
}

// gather joins what some work appends for each of [0, n), in order.
func gather[T any](n int, work func(found []T, k int) []T) []T {
	return parallel.Gather(n, batch, work)
}

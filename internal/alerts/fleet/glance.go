package fleet

import (
	"encoding/binary"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/parallel"
)

// A track and its vessel take over a kilobyte. So each is read as seldom as can be, on all the cores, and passes over the
// whole fleet read a glance instead. journal/speed-alerts.md has the figures.

// Glance is what those passes ask of a track.
type Glance struct {
	plane.Point
	Velocity       plane.Vector
	Speed, LengthM float64
	hull           plane.Hull // is zero unless it is under way. See HullAt
	MMSI           uint32
	Site           int32 // is 0 unless one site alone holds it. Only equal sites have equal numbers
	Heard          bool  // it broadcasts
	manual         bool  // it is an operator's word, and so no evidence about any other vessel
	awake          bool  // its vessel is this step's own, and not shared with the last. See doze.go
	Doubtful       bool  // is set with the scene
	Alerted        bool  // it is one of a pair with an open alert of collision. The sieve sets it
}

func glanceAt(t *api.Track, site int32) Glance {
	g := Glance{
		Point: plane.PositionOf(&t.State), Velocity: plane.VelocityOf(&t.State), Speed: plane.SpeedOf(&t.State), LengthM: plane.LengthM(t),
		MMSI: t.MMSI, Site: site, Heard: plane.Broadcasts(t), manual: t.Flags&api.Manual != 0,
	}
	if g.Speed >= plane.UnderWayMps {
		g.hull = plane.HullOf(t)
	}
	return g
}

// HullAt works out a stopped vessel's only when it is asked, as few are.
func (f *Fleet) HullAt(i int) plane.Hull {
	if g := &f.Glances[i]; g.Speed >= plane.UnderWayMps {
		return g.hull
	}
	return plane.HullOf(&f.Tracks[i])
}

// keyOf returns a number that rises with an id, as far as its first bytes tell.
func keyOf(id string) uint64 {
	var head [8]byte
	copy(head[:], id)
	return binary.BigEndian.Uint64(head[:])
}

// spareGlances are lists that steps have finished with.
var spareGlances = sync.Pool{New: func() any { return new([]Glance) }}

// takeGlances returns so many, which may hold anything.
func takeGlances(count int) []Glance {
	spare, _ := spareGlances.Get().(*[]Glance)
	return slices.Grow((*spare)[:0], count)[:count]
}

// A core takes a batch of tracks at a time, and asks for memory so many tracks before it needs that.
const (
	Batch        = 256
	fetchedAhead = 8
)

// InBatches returns what some work makes of each batch of [0, n), in order. The batches are the same on any number of cores.
func InBatches[T any](n int, work func(first, end int) T) []T {
	return parallel.Batches(n, Batch, work)
}

// PutAway keeps the space of the glances for the next step. The fleet must not be asked anything more.
func (f *Fleet) PutAway() { spareGlances.Put(new(f.Glances)) }

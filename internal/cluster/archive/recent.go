package archive

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/sector"
)

// mostRecent pictures wait in memory, 1 MB each for the coast. A writer that keeps up leaves about 30.
const mostRecent = 300

// recent is the stored tracks that are in no file yet.
type recent struct {
	mutex    sync.Mutex
	pictures map[shown.Moment]*shown.Picture
	sealedMs int64 // those that were cut up to then are in files
	// droppedMs is the newest cut that was dropped for want of room, or never computed here. Until it is sealed, some pictures are in neither place.
	droppedMs int64
}

// RevisionOf returns the revision that a moment stands for.
func RevisionOf(m shown.Moment) int {
	if m.Final {
		return sector.FinalRevision
	}
	return 0
}

func cutMs(m shown.Moment) int64 { return sector.CutMs(m.TimeMs, RevisionOf(m)) }

func inOrderOfCut(a, b *shown.Picture) int { return cmp.Compare(cutMs(a.Moment), cutMs(b.Moment)) }

func (r *recent) put(p *shown.Picture) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cutMs(p.Moment) <= r.sealedMs {
		return
	}
	if r.pictures == nil {
		r.pictures = map[shown.Moment]*shown.Picture{}
	}
	if r.pictures[p.Moment] = p; len(r.pictures) > mostRecent {
		oldest := slices.MinFunc(slices.Collect(maps.Values(r.pictures)), inOrderOfCut)
		r.droppedMs = max(r.droppedMs, cutMs(oldest.Moment))
		delete(r.pictures, oldest.Moment)
	}
}

func (r *recent) sealedThroughMs() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sealedMs
}

// lack takes note of a cut whose picture will never be put.
func (r *recent) lack(cutMs int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.droppedMs = max(r.droppedMs, cutMs)
}

// find returns nil if the picture is not here.
func (r *recent) find(m shown.Moment) *shown.Picture {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pictures[m]
}

// list returns the pictures, oldest first, and the time up to which the files must have the rest.
func (r *recent) list() (pictures []*shown.Picture, restMs int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.SortedFunc(maps.Values(r.pictures), inOrderOfCut), max(r.sealedMs, r.droppedMs)
}

// distrust drops all the pictures, since some may be wrong.
func (r *recent) distrust() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for moment := range r.pictures {
		r.droppedMs = max(r.droppedMs, cutMs(moment))
	}
	clear(r.pictures)
}

func (r *recent) forgetThrough(sealedMs int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sealedMs = max(r.sealedMs, sealedMs)
	maps.DeleteFunc(r.pictures, func(m shown.Moment, _ *shown.Picture) bool { return cutMs(m) <= sealedMs })
}

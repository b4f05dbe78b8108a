package tracking

import (
	"math"
	"unsafe"

	"coastpic/api"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
)

// strand is one of a site's tracks, followed through changes of its label. Each step copies it, so it holds only what every
// report changes, or every step reads. That fills three lines of the cache, with no byte to spare.
type strand struct {
	// The ties to its vessel come first, in one line of the cache.
	*history
	vessel  int32   // its place in the memory's vessels, or none
	heldOn  int32   // the place of the vessel that other feeds bore it out on, or none. See seduction.go
	tenureS int16   // for how long it has been with its vessel
	storage storage // of its history
	share   share
	crowding
	astray     bool  // its offset is more than its covariance allows
	superseded bool  // its label has gone to another strand
	detached   bool  // its report is a copy, which keeps no batch alive
	afterGap   bool  // the echo at echoMs came long after the one before
	newcomerS  uint8 // for how long it has been shown as a newcomer, until it has lasted or ended
	vitality
	asleep bool // its vessel does, and it has had no report since. See sleep.go
	repose

	report      *Reading // the newest
	particulars *api.Particulars
	key         Key
	longLabel   string // empty unless the key is a hash
	timeMs      int64  // of the report
	sinceMs     int64  // of the first report
	updatedMs   int64  // of the last report that was more than the one before it, reckoned on
	resumedMs   int64  // of the last report that came after more than a second or so without one
	// staleUntilMs is the time of its last report that was only old news, which a revision may still read.
	staleUntilMs int64
	// perhapsMeasuredMs is the time of its last report that may have been measured, though its ellipse grew.
	perhapsMeasuredMs int64
	provenMs, echoMs  int64  // of its last report that was surely measured, and of its last that may be of clutter. See proof.go
	relabelledMs      int64  // before which its key was formerKey
	gapMs             int32  // how long it usually goes between reports; 0 until it has had two
	sleeperMMSI       uint32 // that of its report, while it is asleep
}

// share is a strand's Worth and Discount, as in scene.Source.
type share struct{ worth, discount float32 }

// history is the part of a strand that stands still while its vessel rests. Memories share it, so call own before changing it.
type history struct {
	// A history fills seven lines of the cache. The first has its ties to its vessel, and drawing needs none of the last two.
	home     ID         // the id that it has long been listed under, or 0
	offset   [2]float32 // its slow mean distance from its vessel's consensus, east and north
	leap     leap
	visitedM [2]float32 // the way to where its broadcast leapt and came back from
	seduction
	strain     uint8 // how nearly astray it is, from 0 to 255
	awayS      uint8 // for how long it has not been listed under its home
	leftByEcho bool  // it is a fix from which an echo has sailed away. See sailed_apart.go

	slip     slip
	idleness idleness
	creep    creep
	claims   claims
	// Up to blendedUntilMs its reports may be partly made of a hung track, which had been stuck for blendedForMs.
	blendedUntilMs int64
	blendedForMs   int32
	tellingLooks   int32 // in a row that have changed its velocity or jolted it, up to alwaysTelling
	response       response
	copying        copying

	formerKey Key
	throughMs int64 // the time of the last report that it has caught up with
	seed      ID    // the id that it would give a vessel that it founded
	_         [16]byte
}

func newStrand(key Key, sinceMs int64, seed ID, idle idleness) strand {
	return strand{
		history: &history{seed: seed, idleness: idle}, repose: repose{owned: true, lot: lotOf(seed)},
		key: key, sinceMs: sinceMs, vessel: none, heldOn: none,
	}
}

// carryOver makes a copy of the last memory's strand this step's.
func (t *strand) carryOver() {
	if t.owned, t.tenureS = false, min(t.tenureS+1, math.MaxInt8); t.storage == justMoved {
		t.storage = lasting
	}
}

// own gives a strand a history that this step may change.
func (t *strand) own() {
	switch {
	case t.owned:
	case t.storage == justMoved:
		t.ownAs(t.history)
	default:
		t.ownAs(new(*t.history))
	}
}

// ownAs is own, given a copy of the history.
func (t *strand) ownAs(copied *history) {
	t.history, t.owned, t.storage = copied, true, lasting
	if t.throughMs < t.timeMs {
		t.catchUp()
	}
}

// prefetchTies asks memory for those of a strand's history.
func (t *strand) prefetchTies() {
	prefetch.Part(t.history, 0, unsafe.Offsetof(history{}.slip))
}

// prefetchFindings asks memory for the part of a strand's history that its estimate rests on.
func (t *strand) prefetchFindings() {
	if t.hasOutlastedShadows() {
		prefetch.Part(t.history, 0, unsafe.Offsetof(history{}.copying)+unsafe.Offsetof(copying{}.recent))
	} else {
		prefetch.Value(t.history)
	}
}

func (l siteList) strandOf(source *scene.Source) *strand {
	site := &l[source.Site]
	return &site.strands[source.Strand-site.first]
}

// eachGroup is Scene.Each for work that reads the sources' strands. It calls prepare for each of those, once it has come.
func (l siteList) eachGroup(s *scene.Scene, prepare func(*strand), work func(g int)) {
	s.EachThrough(func(source *scene.Source) { prefetch.Value(l.strandOf(source)) }, func(source *scene.Source) { prepare(l.strandOf(source)) }, work)
}

// keyAt returns the key that the strand had at a time, as far as is remembered.
func (t *strand) keyAt(timeMs int64) Key {
	if timeMs < t.relabelledMs {
		return t.formerKey
	}
	return t.key
}

func (l siteList) strands() (count int) {
	for number := range l {
		count += len(l[number].strands)
	}
	return count
}

package local

import (
	"math"
	"unsafe"

	"coastpic/api"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/trackid"
)

// Track is a local track: one of a site's tracks, followed through changes of its label. Each step copies it, so it holds only
// what every report changes, or every step reads.
type Track struct {
	// The ties to its vessel come first, in one line of the cache.
	*History
	Vessel  int32   // its place in the memory's vessels, or none
	HeldOn  int32   // the place of the vessel that other feeds bore it out on, or none. See doubt/seduction.go
	TenureS int16   // for how long it has been with its vessel
	Storage storage // of its history
	Share   Share
	Crowding
	Astray     bool  // its offset is more than its covariance allows
	Superseded bool  // its label has gone to another local track
	Detached   bool  // its report is a copy, which keeps no batch alive
	afterGap   bool  // the echo at echoMs came long after the one before
	NewcomerS  uint8 // for how long it has been shown as a newcomer, until it has lasted or ended
	Vitality
	Asleep bool // its vessel does, and it has had no report since. See rest/sleep.go
	repose

	Report      *scan.Reading // the newest
	Particulars *api.Particulars
	Key         scan.Key
	LongLabel   string // empty unless the key is a hash
	TimeMs      int64  // of the report
	SinceMs     int64  // of the first report
	UpdatedMs   int64  // of the last report that was more than the one before it, reckoned on
	ResumedMs   int64  // of the last report that came after more than a second or so without one
	// StaleUntilMs is the time of its last report that was only old news, which a revision may still read.
	StaleUntilMs int64
	// perhapsMeasuredMs is the time of its last report that may have been measured, though its ellipse grew.
	perhapsMeasuredMs int64
	provenMs, echoMs  int64  // of its last report that was surely measured, and of its last that may be of clutter. See proof.go
	RelabelledMs      int64  // before which its key was FormerKey
	GapMs             int32  // how long it usually goes between reports; 0 until it has had two
	SleeperMMSI       uint32 // that of its report, while it is asleep
}

// Share is a local track's Worth and Discount, as in scene.Source.
type Share struct{ Worth, Discount float32 }

// History is the part of a local track that stands still between its reports. Memories share it, so call Own before changing it.
type History struct {
	// A history fills seven lines of the cache. The first has its ties to its vessel, and drawing needs none of the last two.
	Home     trackid.ID // the id that it has long been listed under, or 0
	Offset   [2]float32 // its slow mean distance from its vessel's consensus, east and north
	Leap     Leap
	VisitedM [2]float32 // the way to where its broadcast leapt and came back from
	Seduction
	Strain     uint8 // how nearly astray it is, from 0 to 255
	AwayS      uint8 // for how long it has not been listed under its home
	LeftByEcho bool  // it is a fix from which an echo has sailed away. See show/sailed_apart.go

	Slip     slip
	Idleness Idleness
	Creep    Creep
	Claims   claims
	// Up to BlendedUntilMs its reports may be partly made of a hung track, which had been stuck for BlendedForMs.
	BlendedUntilMs int64
	BlendedForMs   int32
	tellingLooks   int32 // in a row that have changed its velocity or jolted it, up to alwaysTelling
	response       response
	Copying        copying

	FormerKey scan.Key
	Seed      trackid.ID // the id that it would give a vessel that it founded
	_         [32]byte
}

// NewTrack returns a local track with no report yet, and no vessel.
func NewTrack(key scan.Key, sinceMs int64, seed trackid.ID, idle Idleness) Track {
	return Track{
		History: &History{Seed: seed, Idleness: idle}, repose: repose{Owned: true},
		Key: key, SinceMs: sinceMs, Vessel: scene.None, HeldOn: scene.None,
	}
}

// CarryOver makes a copy of the last memory's local track this step's.
func (t *Track) CarryOver() {
	if t.Owned, t.TenureS = false, min(t.TenureS+1, math.MaxInt8); t.Storage == JustMoved {
		t.Storage = lasting
	}
}

// Own gives a local track a history that this step may change.
func (t *Track) Own() {
	switch {
	case t.Owned:
	case t.Storage == JustMoved:
		t.ownAs(t.History)
	default:
		t.ownAs(new(*t.History))
	}
}

// ownAs is own, given a copy of the history.
func (t *Track) ownAs(copied *History) {
	t.History, t.Owned, t.Storage = copied, true, lasting
}

// PrefetchTies asks memory for those of a local track's history.
func (t *Track) PrefetchTies() {
	prefetch.Part(t.History, 0, unsafe.Offsetof(History{}.Slip))
}

// PrefetchFindings asks memory for the part of a local track's history that its estimate rests on.
func (t *Track) PrefetchFindings() {
	if t.HasOutlastedShadows() {
		prefetch.Part(t.History, 0, unsafe.Offsetof(History{}.Copying)+unsafe.Offsetof(copying{}.Recent))
	} else {
		prefetch.Value(t.History)
	}
}

// EachGroup is Scene.Each for work that reads the sources' local tracks. It calls prepare for each of those, once it has come.
func (l Sites) EachGroup(s *scene.Scene, prepare func(*Track), work func(g int)) {
	s.EachThrough(func(source *scene.Source) { prefetch.Value(l.TrackOf(source)) }, func(source *scene.Source) { prepare(l.TrackOf(source)) }, work)
}

// KeyAt returns the key that the local track had at a time, as far as is remembered.
func (t *Track) KeyAt(timeMs int64) scan.Key {
	if timeMs < t.RelabelledMs {
		return t.FormerKey
	}
	return t.Key
}

// Had reports whether the local track may have had a key's report of some time.
func (t *Track) Had(key scan.Key, timeMs int64) bool {
	return t.SinceMs <= timeMs && timeMs <= t.TimeMs && t.KeyAt(timeMs) == key
}

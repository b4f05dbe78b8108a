// Package tracking turns the newest report of every site's track into the tracks of a picture.
//
// Fused estimates are never fed back: that would be one more echo. Only names, the evidence for
// association and what is known of the sites carry over, in a Memory that advances on final
// seconds. Every picture is one step from a Memory, so a late report needs no rollback.
package tracking

import (
	"bytes"
	"cmp"
	"encoding/gob"

	"coastpic/api"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
)

// Memory is all that carries over from one final second to the next. It is never changed once made.
type Memory struct {
	TimeMs   int64
	Sites    []SiteMemory // in order of Site, and only those heard here
	Tracks   []TrackMemory
	Silenced []Trace // of vessels whose tracks ended because nothing came from their sites
	Meridian float64 // from which its longitudes are measured
}

// since returns the memory as if it were no older than a time. Nothing happens in the seconds between.
func (m *Memory) since(timeMs int64) *Memory {
	own := *cmp.Or(m, &Memory{})
	own.TimeMs = max(own.TimeMs, timeMs)
	return &own
}

// storedMemory has none of Memory's methods, which gob would call.
type storedMemory Memory

// MarshalBinary returns the memory's form in a checkpoint.
func (m *Memory) MarshalBinary() ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode((*storedMemory)(m))
	return b.Bytes(), err
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (m *Memory) UnmarshalBinary(b []byte) error {
	return gob.NewDecoder(bytes.NewReader(b)).Decode((*storedMemory)(m))
}

// SiteMemory is what is remembered about one site.
type SiteMemory struct {
	Site     int   // its place in the coast's list
	NewestMs int64 // the time of its newest scan
	GapMs    int32 // how long it usually goes between scans
	Labels   []LabelMemory
	Doubling float64
	// Clutter is the share of its new, uncorroborated tracks that have come to nothing.
	Clutter float64
	Audit   audit.Record
	// Earlier is the correction before the audit's newest, which is the one that its links were made under.
	Earlier audit.Correction
}

// LabelMemory is what is remembered about one site's track. A site's labels are in order of Key.
type LabelMemory struct {
	Key         Key
	LongLabel   string           // empty unless the key is a hash
	Report      *Reading         // the newest
	Particulars *api.Particulars // of that report
	TimeMs      int64            // of that report
	SinceMs     int64            // when it appeared, or last founded a track: with Key, the seed of an id
	GapMs       int32            // how long it usually goes between reports; 0 until it has had two
	// Link.Group is its place in Memory.Tracks.
	associate.Link
}

func (l *LabelMemory) text() string { return l.Key.label(l.LongLabel) }

// TrackMemory is what is remembered about one vessel, whether or not it is shown.
type TrackMemory struct {
	Name
	Was       []ID // former ids, newest last
	RenamedMs int64
	Confirmed bool // it has earned a place in the picture
	Shown     bool
	Lone      bool // only one feed has ever reported it
	Wanderer  bool // it began as a label that left another vessel
	Unproven  bool // it is not yet known whether it is clutter
	Identity
	// Where it was, and how roughly. These only ever decide who inherits its name.
	Point      gaussian.Point
	SigmaM     float64
	SigmaSpeed float64
}

// Name is a vessel's id, and when it was given. Where two meet, the older stands.
type Name struct {
	ID     ID
	BornMs int64
}

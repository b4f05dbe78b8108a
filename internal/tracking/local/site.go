package local

import (
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// Site is what is remembered of one site's reports.
type Site struct {
	Tracks    []Track // in order of key; of those with one key, only the first is not superseded
	First     int32   // the number of its first local track, among all those of an excerpt
	NewestMs  int64   // of its newest scan
	IgnoredMs int64   // the last second in which it had no part in the picture. Nothing from before that is used
	JumpedMs  int64   // the last second in which most of its tracks jumped at once
	ResumedMs int64   // of its first scan after a long silence
	draggedMs int64   // the last second in which several of its tracks were far off their vessels
	GapMs     int32   // how long its tracks usually go between reports; 0 until one has had two
	// Jitter is how far its tracks usually move from one report to the next, as a squared distance in their own covariances.
	Jitter       float64
	Motion       Motion
	Origin       origin
	Slippage     Slippage
	Sluggishness Sluggishness
	Responses    responses
	Surprise     surprise
	Probation    probation
	Sliding      Sliding
	PassesOnHung bool        // some of its tracks are copies of a hung tracker's
	OwnFixes     bool        // it is a receiver whose tracks have been told from copies of another site's
	Partial      bool        // it is in an excerpt, and some of its local tracks are not awake
	Roused       bool        // and some have been resting
	Glanced      bool        // and one that is not awake has been held against several feeds in this second
	Read         []ScanCount // the scans that are still open, and how much of each has been read
}

// Sites is what is remembered of each site. It lies beside the coast's sites.
type Sites []Site

// TrackOf returns the local track that a scene's source stands for.
func (l Sites) TrackOf(source *scene.Source) *Track {
	site := &l[source.Site]
	return &site.Tracks[source.Track-site.First]
}

// TrackCount returns how many local tracks the sites have in all.
func (l Sites) TrackCount() (count int) {
	for number := range l {
		count += len(l[number].Tracks)
	}
	return count
}

// ScanCount is how many reports of a scan there are, over all its parts.
type ScanCount struct {
	TimeMs  int64
	Reports int
}

// Find returns the place of the first local track with a key.
func (s *Site) Find(key scan.Key) (int, bool) {
	return s.findBetween(key, 0, len(s.Tracks))
}

// FindNear is find, for a key that is likely to be near some place.
func (s *Site) FindNear(key scan.Key, place int) (int, bool) {
	low, high := min(place, len(s.Tracks)), min(place, len(s.Tracks))
	for step := 2; low > 0 && s.Tracks[low-1].Key >= key; step *= 2 {
		low, high = max(0, low-step), low-1
	}
	for step := 2; high < len(s.Tracks) && s.Tracks[high].Key < key; step *= 2 {
		low, high = high+1, min(len(s.Tracks), high+step)
	}
	return s.findBetween(key, low, high)
}

func (s *Site) findBetween(key scan.Key, low, high int) (int, bool) {
	for low < high {
		if middle := (low + high) / 2; s.Tracks[middle].Key < key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(s.Tracks) && s.Tracks[low].Key == key
}

// Holder returns the place of the local track that had a key at a time.
func (s *Site) Holder(key scan.Key, timeMs int64) (int, bool) {
	held := func(k int) bool { return s.Tracks[k].Had(key, timeMs) }
	if k, found := s.Find(key); found && held(k) {
		return k, true
	}
	for k := range s.Tracks {
		if held(k) {
			return k, true
		}
	}
	return 0, false
}

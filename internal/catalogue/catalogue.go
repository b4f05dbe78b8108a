// Package catalogue is the list of a sector's history, as a pure function of some records in the sector's log.
//
// A stretch is listed once a majority of the replicas have logged that they store it. The list stays small, since each
// past hour is one line that names an index file. So the whole of it is logged again before the log is trimmed.
package catalogue

import (
	"maps"
	"slices"
)

// Catalogue is the state after some records. The zero value is that of a log which has none. It is stored in gob, so it only ever gains fields.
type Catalogue struct {
	Edition  uint64 // the sequence of the last record applied
	Restated uint64 // and of the last Whole that was taken. A reader needs no record before that
	// Next is the first sequence that no listed stretch holds. The log may be trimmed up to it. It is 0 until the list has begun.
	Next uint64
	// Surveys counts the times that the history from before the list began has been read from the disks. Until the first, only later history is listed.
	Surveys int
	FromMs  int64 // earlier stretches have expired

	Hours        []Hour    // oldest first
	Recent       []Stretch // those after the last of the hours, oldest first
	Gaps         []Gap
	LostPictures []Gap
	Doubts       []Doubt

	Offers   []Offer          // stretches from Next on
	ExpireMs map[string]int64 // by replica, the time before which it would let history go
}

// Gap is a time of the log's clock whose records were on no node when the stretch after it was listed.
type Gap struct {
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
	// PicturesOnly means that its records are kept, and some of the tracks that were shown are not.
	PicturesOnly bool `json:"pictures_only,omitempty"`
}

// Clone returns a copy that may be changed.
func (c *Catalogue) Clone() *Catalogue {
	next := *c
	next.Hours, next.Recent, next.Gaps = slices.Clone(c.Hours), slices.Clone(c.Recent), slices.Clone(c.Gaps)
	next.Doubts, next.Offers, next.ExpireMs = slices.Clone(c.Doubts), slices.Clone(c.Offers), maps.Clone(c.ExpireMs)
	next.LostPictures = slices.Clone(c.LostPictures)
	return &next
}

// Begin empties the list, which then goes on from a sequence. All before that has yet to be surveyed.
func (c *Catalogue) Begin(next uint64) {
	doubts := slices.DeleteFunc(c.Doubts, func(d Doubt) bool { return d.First >= next })
	*c = Catalogue{Edition: c.Edition, Next: next, FromMs: c.FromMs, Doubts: doubts}
}

// Newest returns the last stretch of the list, or the zero value.
func (c *Catalogue) Newest() Stretch {
	if len(c.Recent) == 0 {
		return Stretch{}
	}
	return c.Recent[len(c.Recent)-1]
}

// Count returns how many stretches are listed. An hour counts whole until all of it has expired.
func (c *Catalogue) Count() int {
	count := len(c.Recent)
	for _, h := range c.Hours {
		count += h.Count
	}
	return count
}

// SetPast replaces all that is listed before one of the recent stretches. It reports whether there is such a stretch.
// An hour that is unchanged keeps its index file.
func (c *Catalogue) SetPast(past []Stretch, before Stretch) bool {
	at := slices.Index(c.Recent, before)
	if at < 0 {
		return false
	}
	all, known := slices.Concat(past, c.Recent[at:]), map[Hash]Hour{}
	for _, h := range c.Hours {
		known[h.List] = h
	}
	c.Hours, c.Recent, c.Gaps = nil, all, nil
	for i := 1; i < len(all); i++ {
		c.noteGap(all[i-1], all[i])
	}
	for stretches := range ByHour(all) {
		if HourOf(stretches[0].StartMs) >= HourOf(before.StartMs) {
			break
		}
		h, _ := Index{Stretches: stretches}.Encode()
		if same, found := known[h.List]; found {
			h = same
		}
		c.Hours, c.Recent = append(c.Hours, h), c.Recent[len(stretches):]
	}
	c.Recent = slices.Clone(c.Recent)
	c.Surveys++
	c.dropExpired()
	return true
}

// noteGap joins the gaps on both sides of a stretch that is known only by name.
func (c *Catalogue) noteGap(earlier, later Stretch) {
	if earlier.StartMs == 0 || earlier.Known() && earlier.Last+1 == later.First {
		return
	}
	if !earlier.Known() && len(c.Gaps) > 0 {
		c.Gaps[len(c.Gaps)-1].ToMs = later.BeginMs - 1
		return
	}
	c.Gaps = append(c.Gaps, Gap{FromMs: max(earlier.ClockMs+1, earlier.StartMs), ToMs: later.BeginMs - 1})
}

// expire takes a replica's vote. History goes when a majority would let it.
func (c *Catalogue) expire(r Record) {
	votes := map[string]int64{}
	for _, node := range r.Replicas {
		if votes[node] = c.ExpireMs[node]; node == r.Node {
			votes[node] = r.ExpireMs
		}
	}
	if c.ExpireMs = votes; len(votes) > 0 {
		c.FromMs = max(c.FromMs, min(slices.Sorted(maps.Values(votes))[(len(votes)-1)/2], c.Newest().StartMs))
	}
	c.dropExpired()
}

func (c *Catalogue) dropExpired() {
	c.Hours = slices.DeleteFunc(c.Hours, func(h Hour) bool { return h.LastMs < c.FromMs })
	c.Recent = slices.DeleteFunc(c.Recent, func(s Stretch) bool { return s.StartMs < c.FromMs })
	c.Gaps = slices.DeleteFunc(c.Gaps, func(g Gap) bool { return g.ToMs < c.FromMs })
	c.LostPictures = slices.DeleteFunc(c.LostPictures, func(g Gap) bool { return g.ToMs < c.FromMs })
	c.Doubts = slices.DeleteFunc(c.Doubts, func(d Doubt) bool { return d.ToMs < c.FromMs })
}

// OldestMs returns a time that no listed stretch starts before.
func (c *Catalogue) OldestMs() int64 {
	if len(c.Hours) > 0 {
		return max(c.Hours[0].FirstMs, c.FromMs)
	}
	if len(c.Recent) > 0 {
		return c.Recent[0].StartMs
	}
	return c.FromMs
}

package state

import (
	"slices"

	"coastpic/internal/tracking/scene"
)

// Tally counts votes for numbered things. It has room for only a few, and ignores the rest.
type Tally struct {
	candidates, votes [8]int32
	Count             int
}

// Add counts one vote.
func (t *Tally) Add(candidate int32) {
	at := slices.Index(t.candidates[:t.Count], candidate)
	if at < 0 && t.Count < len(t.candidates) {
		at, t.candidates[t.Count] = t.Count, candidate
		t.Count++
	}
	if at >= 0 {
		t.votes[at]++
	}
}

// Of returns a candidate's votes.
func (t *Tally) Of(candidate int32) int32 {
	if at := slices.Index(t.candidates[:t.Count], candidate); at >= 0 {
		return t.votes[at]
	}
	return 0
}

// Winner returns the first candidate with the most votes, or none.
func (t *Tally) Winner() int32 {
	if t.Count == 0 {
		return scene.None
	}
	return t.candidates[slices.Index(t.votes[:], t.Most())]
}

// Most returns the winner's votes.
func (t *Tally) Most() int32 { return slices.Max(t.votes[:]) }

package feed

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
)

const (
	// A track ends once it has been missing for this long. A shorter gap is left for the display to coast over.
	endAfterMs = 3000
	// An ended track keeps its number for this long, unless numbers run out. So it has the same one if it
	// comes back, and a display that missed its end has forgotten it before the number means another vessel.
	reservedMs = 5 * 60_000
)

// numbering gives tracks the small numbers that older formats want in place of ids.
//
// A track takes the first free number from the hash of its id. So most tracks have the same number in
// a standby feed, and after a restart, with no state to share or lose.
type numbering struct {
	byNumber []*numbered // from number 1; nil where it is free
	byID     map[string]*numbered
	turn     int // counts the updates
}

// numbered is a track that has a number, as it was last seen.
type numbered struct {
	sighting
	number       int
	begun, ended bool // this is the first news of it, or the last
	seenMs       int64
	seenTurn     int
	formerID     string // from which it has inherited the number
}

func newNumbering(numbers int) *numbering {
	return &numbering{byNumber: make([]*numbered, numbers), byID: map[string]*numbered{}}
}

// update returns the news since the last update: the tracks that have moved on, begun or ended.
// It also counts the tracks for which there is no number.
func (n *numbering) update(sightings []sighting, nowMs int64) (news []numbered, unnumbered int) {
	n.turn++
	for _, s := range sightings {
		if known := n.byID[s.ID]; known != nil {
			known.seenTurn = n.turn
		}
	}
	var strangers []sighting
	for _, s := range sightings {
		if known := n.byID[s.ID]; known != nil {
			n.takeBack(known, s)
			news = n.see(news, known, s, nowMs)
		} else {
			strangers = append(strangers, s)
		}
	}
	var newcomers []sighting
	for _, s := range strangers {
		if former := n.inherit(s); former != nil {
			news = n.see(news, former, s, nowMs)
		} else {
			newcomers = append(newcomers, s)
		}
	}
	n.release(len(newcomers), nowMs)
	for _, s := range newcomers {
		if fresh := n.claim(s); fresh != nil {
			news = n.see(news, fresh, s, nowMs)
		} else {
			unnumbered++
		}
	}
	return n.end(news, nowMs), unnumbered
}

func (n *numbering) see(news []numbered, t *numbered, s sighting, nowMs int64) []numbered {
	if t.seenTurn = n.turn; s.timeMs <= t.timeMs {
		return news
	}
	t.sighting, t.seenMs, t.begun, t.ended = s, nowMs, t.ended, false
	return append(news, *t)
}

// inherit passes a number on to a track's new id. After a split the former id is still in use, and keeps it.
func (n *numbering) inherit(s sighting) *numbered {
	for _, id := range slices.Backward(s.Was) {
		if former := n.byID[id]; former != nil && former.seenTurn != n.turn {
			delete(n.byID, id)
			n.byID[s.ID], former.Track, former.formerID = former, s.Track, id
			return former
		}
	}
	return nil
}

// takeBack gives a track its first number again, once it has absorbed the id that stood in for it. The number that it had meanwhile ends.
func (n *numbering) takeBack(t *numbered, s sighting) {
	for _, id := range s.Was {
		if heir := n.byID[id]; heir != nil && heir.formerID == s.ID && heir.seenTurn != n.turn {
			t.number, t.ended, heir.number, heir.ended, heir.formerID = heir.number, heir.ended, t.number, t.ended, ""
			n.byNumber[t.number-1], n.byNumber[heir.number-1] = t, heir
		}
	}
}

// release frees the numbers whose reservation is over, and as many more, the oldest first, as are wanted.
func (n *numbering) release(wanted int, nowMs int64) {
	ended := slices.DeleteFunc(slices.Collect(maps.Values(n.byID)), func(t *numbered) bool { return !t.ended })
	slices.SortFunc(ended, func(a, b *numbered) int { return cmp.Or(cmp.Compare(a.seenMs, b.seenMs), a.number-b.number) })
	for _, t := range ended {
		if nowMs-t.seenMs < reservedMs && len(n.byID)+wanted <= len(n.byNumber) {
			return
		}
		delete(n.byID, t.ID)
		n.byNumber[t.number-1] = nil
	}
}

// claim returns nil if every number is taken.
func (n *numbering) claim(s sighting) *numbered {
	if len(n.byID) == len(n.byNumber) {
		return nil
	}
	i := int(crc32.ChecksumIEEE([]byte(s.ID)) % uint32(len(n.byNumber)))
	for n.byNumber[i] != nil {
		i = (i + 1) % len(n.byNumber)
	}
	t := &numbered{sighting: sighting{Track: s.Track}, number: i + 1, ended: true} // to be seen is to begin
	n.byNumber[i], n.byID[s.ID] = t, t
	return t
}

func (n *numbering) end(news []numbered, nowMs int64) []numbered {
	for _, t := range n.byNumber {
		if t == nil || t.ended || t.seenTurn == n.turn || nowMs-t.seenMs < endAfterMs {
			continue
		}
		last := *t.Track
		last.Sources = nil // or it would keep its whole picture in memory
		t.Track, t.begun, t.ended = &last, false, true
		news = append(news, *t)
	}
	return news
}

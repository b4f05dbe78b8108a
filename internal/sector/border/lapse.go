package border

import (
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// A sector shows what is in its waters, unless it has fresh word that a neighbour does. Without that word the title lapses.
// Its holder may still be showing the id, so the vessel gets another. Both memories work out the same one.

// Word is what a step knows of the neighbours, besides what its register says.
type Word struct {
	Doubt   Doubt
	Holders []Holder
	// NewHalf marks the first live step of a sector's new half. The other half has its untitled ids too.
	NewHalf bool
}

// Lapses returns what tells a step which id a vessel at some place gets, if its own has lapsed. It is nil for a sector without borders.
func (r Register) Lapses(side *Side, timeMs int64, word Word) func(id string, lat, lon float64) (next string) {
	if len(side.layout.Sectors) == 1 {
		return nil
	}
	foreign := sync.OnceValue(func() map[string]bool { return r.foreignTitles(side, timeMs) })
	return func(id string, lat, lon float64) string {
		if !word.NewHalf && !foreign()[id] {
			return ""
		}
		entry, titled := r.Titles[id]
		switch {
		case !titled && word.NewHalf && side.offing.Contains(lat, lon) && !side.inland.Contains(lat, lon):
			return tracking.AnotherID(id, side.Mint, timeMs)
		case !titled || side.has(entry.regionAt(timeMs)) || !side.Holds(lat, lon):
			return ""
		case side.isOutOfSight(entry.Title, timeMs, lat, lon), r.isUnclaimed(side, entry, word.Doubt.meets(Course{lat, lon, lat, lon})):
			return side.successor(id, entry, timeMs)
		}
		for _, h := range word.Holders {
			if slices.Contains(h.Regions, entry.regionAt(timeMs)) {
				return h.successor(side, id, entry, timeMs)
			}
		}
		return ""
	}
}

// foreignTitles returns the ids whose titles neighbours hold. A step asks of every id, and these few stay in the cache.
func (r Register) foreignTitles(side *Side, timeMs int64) map[string]bool {
	ids := map[string]bool{}
	for id, entry := range r.Titles {
		if !side.has(entry.regionAt(timeMs)) {
			ids[id] = true
		}
	}
	return ids
}

// isUnclaimed reports whether a neighbour's newest notice lacks a title that it could have claimed. While its mail is lacking,
// the picture says so, and a brief stall is not to rename every vessel on the border.
func (r Register) isUnclaimed(side *Side, entry Entry, mailLacks bool) bool {
	if mailLacks {
		return entry.hasLapsedBy(r.TimeMs)
	}
	newestNoticeMs := r.TimeMs - NoticeDueAfterMs
	wasOwn := side.has(entry.Before) && newestNoticeMs < entry.FromMs || side.wasWholeAt(newestNoticeMs)
	return entry.HeardMs < r.TimeMs && !wasOwn
}

// isOutOfSight reports whether a vessel is about to leave the reach of the neighbour that holds its title. No claim can then vouch for it.
func (s *Side) isOutOfSight(title Title, timeMs int64, lat, lon float64) bool {
	return !s.has(title.regionAt(timeMs)) && s.unreached.Contains(lat, lon)
}

func (e Entry) hasLapsedBy(finalMs int64) bool {
	return finalMs-max(e.HeardMs, e.FromMs) > lapsesAfterMs
}

// successor is another id at each lapse. After a long gap, the live steps rest on a final that lacks the last few claims.
func (s *Side) successor(lapsed string, entry Entry, timeMs int64) string {
	const longGapMs, roughlyMs = 60_000, 600_000
	heardMs := max(entry.HeardMs, entry.FromMs)
	if timeMs-heardMs > longGapMs {
		heardMs /= roughlyMs
	}
	return tracking.AnotherID(lapsed, s.Mint, heardMs)
}

// lapse renames a final's track if a neighbour holds its title and does not claim it. That very final shows it under the new id.
func (v *review) lapse(track *api.Track, entry Entry) {
	mailLacks, claim := v.doubt.covers(track), v.claims[track.ID]
	onAnother := claim != nil && !claim.isAt(track) && labelsIn(claim.Labels, track) == 0
	unclaimed := onAnother || v.isUnclaimed(v.Side, entry, mailLacks)
	// The holder believes a broadcast as soon as this sector does, so its claim is on the way. So is a title that is being given.
	justBack := (broadcasts(track) || v.has(entry.After)) && v.timeMs-entry.BackMs < NoticeDueAfterMs
	if !unclaimed || isHidden(track) || !v.Holds(track.Lat, track.Lon) && (mailLacks || justBack || !v.straddles(track)) {
		return
	}
	if v.Lapsed == nil {
		v.Lapsed = map[string]string{}
	}
	next := v.successor(track.ID, entry, v.timeMs)
	if inUse(next, v.tracks) { // the title has lapsed before, on another vessel
		next = tracking.AnotherID(next, v.Mint, v.timeMs)
	}
	v.Lapsed[track.ID] = next
	v.rename(track, tracking.Name{ID: next})
}

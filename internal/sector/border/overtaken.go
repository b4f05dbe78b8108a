package border

import (
	"maps"
	"slices"

	"coastpic/internal/tracking"
)

// Titles change in the finals. But live steps can rest on one old final for minutes, on either side of a border, and vessels go on
// crossing. Each must still be shown by one side. So live steps obey a register that allows for that. No final reads it.

// Heeding returns the register of an old final, with the titles that neighbours have claimed or given since. The sector keeps
// those that it holds, since the neighbours leave its later gifts to it: see WithoutGifts.
func (r Register) Heeding(side *Side, notices []Notice) Register {
	if len(notices) > 0 {
		r.Titles = maps.Collect(maps.All(r.Titles))
	}
	for _, notice := range notices {
		v := review{r, side, notice.TimeMs + NoticeDueAfterMs}
		for _, claim := range notice.Claims {
			entry, titled := r.Titles[claim.ID]
			if !titled || !side.has(entry.After) {
				v.hear(&claim)
			}
			if !titled && !side.offing.Contains(claim.Lat, claim.Lon) { // a nearer one may yet give way to an id of the sector's own
				r.Names = append(slices.Clip(r.Names), tracking.Name{ID: claim.ID, Labels: claim.Labels, MMSI: claim.MMSI, Particulars: claim.Particulars})
			}
		}
	}
	return r
}

// Holder is what a live step knows of a neighbour, besides what the register says.
type Holder struct {
	Regions []int
	// RestsOnMs is the old final on which its live steps rest, or 0.
	RestsOnMs int64
	// RestsAlone means that they have gone on doing so after this sector's own have caught up.
	RestsAlone bool
	// DueMs is the last final by which it should have claimed each vessel that it shows, if the register cannot tell. Otherwise it is 0.
	DueMs int64
}

// WithoutGifts returns the register for a live step, while a neighbour's live steps rest on an old final. Those still show the
// vessels that its later finals have given away.
func (r Register) WithoutGifts(h Holder) Register {
	if h.RestsOnMs == 0 {
		return r
	}
	r.Titles = maps.Clone(r.Titles)
	for id, entry := range r.Titles {
		if gift := entry.Gift; gift != nil && gift.FromMs > h.RestsOnMs+GivenAfterMs && slices.Contains(h.Regions, gift.Before) {
			entry.Before, entry.After = gift.Before, gift.Before
			r.Titles[id] = entry
		}
	}
	return r
}

// Lapses returns what tells a live step that an id's holder may not be showing it at some place, and which id the vessel then gets. It may be nil.
// In the first step of a sector's new half, it also ends the ids on the border that have no title, since the other half has those too.
func (r Register) Lapses(side *Side, timeMs int64, holders []Holder, newHalf bool) func(id string, lat, lon float64) (next string, lapsed bool) {
	if len(r.Lapsed)+len(holders) == 0 && !newHalf {
		return nil
	}
	return func(id string, lat, lon float64) (string, bool) {
		entry, titled := r.Titles[id]
		if !titled {
			return tracking.AnotherID(id, side.Mint, timeMs), newHalf && side.offing.Contains(lat, lon) && !side.inland.Contains(lat, lon)
		}
		if side.has(entry.regionAt(timeMs)) || !side.Holds(lat, lon) {
			return "", false
		}
		if next, lapsed := r.Lapsed[id]; lapsed {
			return next, true
		}
		for _, h := range holders {
			switch {
			case !slices.Contains(h.Regions, entry.regionAt(timeMs)):
			case h.RestsOnMs == 0:
				return side.successor(id, entry), entry.hasLapsedBy(h.DueMs)
			default: // it goes on showing the vessel unless it has fallen silent, is losing sight of it, or had no title for it
				untitled := entry.SinceMs > h.RestsOnMs && !side.WasWholeAt(entry.SinceMs) // or else it has Places
				return tracking.AnotherID(id, side.Mint, entry.FromMs), h.DueMs != 0 || side.unreached.Contains(lat, lon) || untitled
			}
		}
		return "", false
	}
}

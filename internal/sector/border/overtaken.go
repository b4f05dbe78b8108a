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
		v := review{Register: r, Side: side, timeMs: notice.TimeMs + NoticeDueAfterMs}
		for _, claim := range notice.Claims {
			entry, titled := r.Titles[claim.ID]
			if !titled || !side.has(entry.After) {
				v.hear(&claim)
			}
			if !titled && !side.offing.Contains(claim.Lat, claim.Lon) { // a nearer one may yet give way to an id of the sector's own
				r.Names = append(slices.Clip(r.Names), tracking.Name{ID: claim.ID, Labels: claim.Labels, Lat: claim.Lat, Lon: claim.Lon, IfNew: true, MMSI: claim.MMSI, Particulars: claim.Particulars})
			}
		}
	}
	return r
}

// Holder is a neighbour whose titles a live step cannot leave to the finals, since either side's live steps overtake those.
type Holder struct {
	Regions []int
	// RestsOnMs is the old final on which its live steps rest, or 0.
	RestsOnMs int64
	// DueMs is the last final by which it should have claimed each vessel that it shows. It is 0 for one that rests and is heard.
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
			entry.Before, entry.After, entry.Withheld = gift.Before, gift.Before, true
			r.Titles[id] = entry
		}
	}
	return r
}

// successor returns the id that one of the holder's vessels gets in the sector's waters, or "" if the holder is showing it.
// One that rests goes on showing it, unless it has fallen silent, or had no title for it.
func (h Holder) successor(side *Side, id string, entry Entry, timeMs int64) string {
	untitled := entry.SinceMs > h.RestsOnMs
	switch {
	case h.RestsOnMs == 0 && entry.hasLapsedBy(h.DueMs):
		return side.successor(id, entry, timeMs)
	case h.RestsOnMs != 0 && (h.DueMs != 0 || untitled):
		return tracking.AnotherID(id, side.Mint, entry.FromMs)
	}
	return ""
}

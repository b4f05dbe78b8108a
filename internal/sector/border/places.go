package border

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// Places are the regions in which a sector's own vessels lay, by their ids, at its last live step before it divided.
type Places map[string]int

// Place returns those of a second's tracks.
func (r Register) Place(side *Side, timeMs int64, tracks []api.Track) Places {
	places, own := Places{}, r.Own(side, timeMs, tracks)
	for i := range own {
		places[own[i].ID] = side.RegionAt(own[i].Lat, own[i].Lon)
	}
	return places
}

// Placing returns the register with a title for each vessel that was placed at some second, as if a final had made it.
func (r Register) Placing(places Places, finalMs, timeMs int64) Register {
	r.Titles = maps.Collect(maps.All(r.Titles))
	for id, home := range places {
		entry := r.Titles[id]
		entry.Title = Title{Before: home, After: home, FromMs: finalMs, SinceMs: cmp.Or(entry.SinceMs, finalMs)}
		entry.HeardMs, entry.SeenMs = timeMs, timeMs
		r.Titles[id] = entry
	}
	return r
}

// WithoutPlaced is WithoutGifts for the vessels that were placed in the other half of a division, while that rests on a final of the whole.
// One that was placed in this half, but that the finals give to the other, would be shown by neither. So its id lapses.
func (r Register) WithoutPlaced(side *Side, places Places, h Holder) Register {
	if !side.WasWholeAt(h.RestsOnMs) {
		return r
	}
	theirs := Places{}
	r.Lapsed = maps.Collect(maps.All(r.Lapsed))
	for id, home := range places {
		if slices.Contains(h.Regions, home) {
			theirs[id] = home
		} else if entry, titled := r.Titles[id]; h.RestsAlone && titled && side.has(home) && slices.Contains(h.Regions, entry.After) {
			r.Lapsed[id] = cmp.Or(r.Lapsed[id], tracking.AnotherID(id, side.Mint, h.RestsOnMs))
		}
	}
	return r.Placing(theirs, h.RestsOnMs, r.TimeMs)
}

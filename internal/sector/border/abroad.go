package border

import "slices"

// A mark follows an MMSI only while no other sector shows a ship with it. Their lists of ships say so.

// Listings are the other sectors' recent lists. It is never changed in place.
type Listings []Listing

// Listing is one of them.
type Listing struct {
	TimeMs int64
	MMSIs  MMSIs
}

// After returns the lists that hold at a final, which has read some notices.
func (all Listings) After(timeMs int64, notices []Notice) Listings {
	next := slices.DeleteFunc(slices.Clone(all), func(l Listing) bool { return timeMs >= l.TimeMs+NoticeDueAfterMs+ListedEveryMs })
	for _, notice := range notices {
		if len(notice.MMSIs) > 0 {
			next = append(next, Listing{notice.TimeMs, notice.MMSIs})
		}
	}
	return next
}

// Has reports whether any lists an MMSI.
func (all Listings) Has(mmsi uint32) bool {
	for _, listing := range all {
		for listed := range listing.MMSIs.all {
			if listed == mmsi {
				return true
			}
		}
	}
	return false
}

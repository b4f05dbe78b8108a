package border

import (
	"iter"
	"slices"
)

// A remote vessel may have come into another sector's cover since its last fix. That sector's list of its ships says so.

// Listings are the other sectors' recent lists. It is never changed in place.
type Listings []Listing

// Listing is one of them.
type Listing struct {
	TimeMs int64
	MMSIs  MMSIs
}

// After returns the lists that hold at a final, which has read some notices.
func (all Listings) After(timeMs int64, notices []Notice) Listings {
	next := slices.DeleteFunc(slices.Clone(all), func(l Listing) bool { return timeMs >= l.TimeMs+NoticeDueAfterMs+listedEveryMs })
	for _, notice := range notices {
		if len(notice.MMSIs) > 0 {
			next = append(next, Listing{notice.TimeMs, notice.MMSIs})
		}
	}
	return next
}

// MMSIs yields all that they have.
func (all Listings) MMSIs(yield func(uint32) bool) {
	for _, listing := range all {
		for mmsi := range listing.MMSIs.all {
			if !yield(mmsi) {
				return
			}
		}
	}
}

// LatelyAbroad yields the ids that other sectors hold, and that were seen too lately for their lists to tell.
func (r Register) LatelyAbroad(side *Side, timeMs int64) iter.Seq[string] {
	return func(yield func(string) bool) {
		for id, entry := range r.Titles {
			if r.TimeMs-entry.SeenMs <= 2*listedEveryMs+NoticeDueAfterMs && !side.has(entry.regionAt(timeMs)) && !yield(id) {
				return
			}
		}
	}
}

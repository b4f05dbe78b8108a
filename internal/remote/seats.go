package remote

import (
	"cmp"
	"math"
	"slices"
)

// An MMSI is only a claim. Its fixes are dealt out to vessels by reach, and each vessel has a seat, from which its id follows.
// A sector that has missed some fixes gets them out of order. So a seat goes to the vessel that was heard of first, and every
// sector ends with the same.

const (
	// mostSeats bounds the vessels of one MMSI. Transponders that were never set up share a few, such as 111111111.
	mostSeats = 120
	// An id has room for this many. Those beyond mostSeats are for vessels that only a live fix still tells of.
	seatsInIDs = 128
	unseated   = math.MaxUint8
)

// enter adds a fix to those of its MMSI, which are in order of seat and site.
func enter(held []fix, f fix) []fix {
	held = slices.DeleteFunc(held, func(h fix) bool { return h.fixMs < f.timeMs-KeptMs })
	resent := f.sinceMs != 0
	f.sinceMs, f.superseded = cmp.Or(f.sinceMs, f.timeMs), false
	own := nearestThatFits(held, &f)
	switch {
	case own == nil:
		if held = withAFreeSeat(held); !resent {
			f.seat = lowestFreeSeat(held, f.sinceMs)
		}
		f.seat = takeSeat(held, f.seat, f.sinceMs)
	case own[0].sinceMs > f.sinceMs:
		if !resent {
			f.seat = own[0].seat
		}
		reseat(own, unseated, f.sinceMs)
		f.seat = takeSeat(held, f.seat, f.sinceMs)
		reseat(own, f.seat, f.sinceMs)
	default:
		f.seat, f.sinceMs = own[0].seat, own[0].sinceMs
	}
	held = keepNewest(held, f)
	slices.SortStableFunc(held, func(a, b fix) int { return cmp.Or(cmp.Compare(a.seat, b.seat), cmp.Compare(a.site, b.site)) })
	return held
}

// bySeat yields each vessel's fixes.
func bySeat(held []fix) func(yield func([]fix) bool) {
	return func(yield func([]fix) bool) {
		for len(held) > 0 {
			count := leading(held, func(h *fix) bool { return h.seat == held[0].seat })
			if !yield(held[:count]) {
				return
			}
			held = held[count:]
		}
	}
}

// nearestThatFits returns the fixes of the nearest vessel which could have made a new one as well as all of those, or nil.
func nearestThatFits(held []fix, f *fix) (nearest []fix) {
	nearestM := math.Inf(1)
	for own := range bySeat(held) {
		awayM, fits := math.Inf(1), true
		for i := range own {
			awayM, fits = min(awayM, own[i].distanceM(f.lat, f.lon)), fits && own[i].fits(f)
		}
		if fits && awayM < nearestM {
			nearest, nearestM = own, awayM
		}
	}
	return nearest
}

// withAFreeSeat gives up the stalest vessel, if every seat is taken.
func withAFreeSeat(held []fix) []fix {
	if lowestFreeSeat(held, math.MaxInt64) < mostSeats {
		return held
	}
	var newestMs [mostSeats]int64
	for i := range held {
		newestMs[held[i].seat] = max(newestMs[held[i].seat], held[i].fixMs)
	}
	stalest := slices.Index(newestMs[:], slices.Min(newestMs[:]))
	return slices.DeleteFunc(held, func(h fix) bool { return int(h.seat) == stalest })
}

// lowestFreeSeat counts only the vessels that had been heard of by some time.
func lowestFreeSeat(held []fix, byMs int64) uint8 {
	var taken [unseated + 1]bool
	for i := range held {
		taken[held[i].seat] = taken[held[i].seat] || held[i].sinceMs <= byMs
	}
	return uint8(slices.Index(taken[:], false))
}

// takeSeat returns the seat of a vessel that wants one. Of two that want the same, the junior takes the lowest that no senior has.
func takeSeat(held []fix, wanted uint8, sinceMs int64) uint8 {
	seat := wanted
	if slices.ContainsFunc(held, func(h fix) bool { return h.seat == wanted && h.sinceMs <= sinceMs }) {
		seat = lowestFreeSeat(held, sinceMs)
	}
	for junior := range bySeat(held) {
		if junior[0].seat == seat {
			juniorMs := junior[0].sinceMs
			reseat(junior, seat, sinceMs) // so that it holds the seat for the senior while it seeks another
			reseat(junior, takeSeat(held, seat, juniorMs), juniorMs)
			break
		}
	}
	return seat
}

func reseat(own []fix, seat uint8, sinceMs int64) {
	for i := range own {
		own[i].seat, own[i].sinceMs = seat, sinceMs
	}
}

// keepNewest has a fix replace the older ones of its vessel and site. Of two copies, the first to have come stands.
func keepNewest(held []fix, f fix) []fix {
	isOfSite := func(h fix) bool { return h.seat == f.seat && h.site == f.site }
	place := slices.IndexFunc(held, func(h fix) bool { return isOfSite(h) && !h.superseded })
	if place >= 0 {
		newest := &held[place]
		if cmp.Or(cmp.Compare(f.fixMs, newest.fixMs), cmp.Compare(newest.timeMs, f.timeMs)) > 0 {
			f.particulars = cmp.Or(f.particulars, newest.particulars)
			return append(slices.DeleteFunc(held, isOfSite), f)
		}
		if f.fixMs == newest.fixMs { // it may have been sent again with a name that came after it
			newest.particulars = cmp.Or(f.particulars, newest.particulars)
			return held
		}
		newest.particulars, f.superseded = cmp.Or(newest.particulars, f.particulars), true
	}
	return append(slices.DeleteFunc(held, func(h fix) bool { return isOfSite(h) && h.superseded }), f)
}

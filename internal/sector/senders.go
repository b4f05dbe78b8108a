package sector

import "slices"

// A broadcast is shown for minutes after one report, so the limit on a second's reports does not bound how many vessels a
// receiver holds. The limit on vessels does. It counts the different MMSIs in each fixed period of the reports' own time.
//
// A period outlasts a replay, so its MMSIs are saved, in the order of their first reports. A report is within the limit if its
// MMSI's place in that order is. A replay then gives each record its first verdict again, though the list has grown since.

const sendersPeriodMs = 6 * 60_000

// A late fix is shown for hours, so those are counted apart, and over a longer period.
const lateSendersPeriodMs = 6 * 3600_000

// senders are the MMSIs that have been accepted from one receiver for one period.
type senders struct {
	Site   string
	Late   bool
	FromMs int64
	MMSIs  []uint32 // snapshots share it, so it is only appended to

	places map[uint32]int32 // nil until it is needed
}

// senderLists has the senders of the periods that a replay may reach.
type senderLists []*senders

// sendersOf returns a site's senders for the period of a time. A period that is new in a replay is not kept.
func (s *Sector) sendersOf(site string, timeMs int64, late bool) *senders {
	fromMs := timeMs - timeMs%periodOf(late)
	if at := slices.IndexFunc(s.senders, func(l *senders) bool { return l.FromMs == fromMs && l.Site == site && l.Late == late }); at >= 0 {
		return s.senders[at]
	}
	list := &senders{Site: site, Late: late, FromMs: fromMs}
	if s.now.ClockMs >= s.resumedMs {
		ended := func(l *senders) bool { return l.FromMs+periodOf(l.Late) <= fromMs-sendersPeriodMs }
		s.senders = append(slices.DeleteFunc(s.senders, ended), list)
	}
	return list
}

func periodOf(late bool) int64 {
	if late {
		return lateSendersPeriodMs
	}
	return sendersPeriodMs
}

// placeOf returns an MMSI's place in the list, or the one that it would get.
func (l *senders) placeOf(mmsi uint32) int {
	if l.places == nil {
		l.places = make(map[uint32]int32, len(l.MMSIs))
		for place, listed := range l.MMSIs {
			l.places[listed] = int32(place)
		}
	}
	if place, listed := l.places[mmsi]; listed {
		return int(place)
	}
	return len(l.MMSIs)
}

// admit reports whether an MMSI is within a limit, and lists it if so. In a replay, all that were accepted are listed already.
func (l *senders) admit(mmsi uint32, limit int, replayed bool) bool {
	place := l.placeOf(mmsi)
	if place < limit && place == len(l.MMSIs) && !replayed {
		l.places[mmsi], l.MMSIs = int32(place), append(l.MMSIs, mmsi)
	}
	return place < limit
}

// clone returns lists that no later report changes.
func (all senderLists) clone() (clones senderLists) {
	for _, l := range all {
		clones = append(clones, &senders{Site: l.Site, Late: l.Late, FromMs: l.FromMs, MMSIs: slices.Clip(l.MMSIs)})
	}
	return clones
}

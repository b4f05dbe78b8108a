package sector

import (
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// A sector fuses only the reports within its reach. If a label's next report lies beyond that, the sector would go on
// showing the last one. So it is told of the move: that the label has a later report, somewhere. That is true of any
// report, and changes nothing unless the sector still keeps an earlier one. So to tell too many does no harm, and the
// finals do not depend on the order in which the reports came.
//
// A site's home sees all its reports, and notes those beyond its own reach. For the other sectors it remembers where it
// last sent each label, and tells them all when one leaves the reach of any.
//
// A division shares labels that the home has not followed, since they lay far from any border. For as long as the other half
// can remember those, the home tells of a move for each report whose label has no earlier one in the open seconds.

// Move says that a site's label has a report of some time.
type Move struct {
	Label  string `json:"label"`
	TimeMs int64  `json:"time_ms"`
}

// whereabouts has, by site, the newest report of each label that another sector may be keeping.
type whereabouts map[string]labelsAbroad

type labelsAbroad map[tracking.Key]whereabout

type whereabout struct {
	border.Course
	TimeMs int64 `json:"time_ms"`
	Shared bool  `json:"shared"` // if not, the label has come home, and is remembered only while an earlier report can still come
}

const (
	// Beyond so many labels of one site, the rest are remembered as one. Every report of any of those counts as a move,
	// which costs mail and loses nothing.
	mostAbroad = 50_000
	// otherLabels is the key of no label.
	otherLabels tracking.Key = 0
)

func (w whereabouts) clone() whereabouts {
	next := make(whereabouts, len(w))
	for site, labels := range w {
		next[site] = maps.Clone(labels)
	}
	return next
}

func (w whereabouts) of(site string) labelsAbroad {
	if w[site] == nil {
		w[site] = labelsAbroad{}
	}
	return w[site]
}

// track notes a scan's newly accepted reports, and returns the moves that other sectors must hear of. It comes before merge.
func (s *Sector) track(site int, scan *api.Scan, reports []keyed) (moves []Move) {
	abroad, later := s.post.whereabouts.of(s.sites.idOf(site)), s.scansAfter(site, scan.TimeMs)
	_, overflowed := abroad[otherLabels]
	forked, earlier := s.isNewlyForked(scan.TimeMs), someScans(nil)
	if forked {
		earlier = s.scansBetween(site, 0, scan.TimeMs)
	}
	for _, k := range reports {
		report := &scan.Tracks[k.place]
		now := s.whereaboutOf(&report.State, scan.TimeMs)
		before, known := abroad[k.key]
		if !known && (overflowed || forked && !earlier.have(k.key)) {
			moves = append(moves, Move{report.Label, now.TimeMs})
		}
		if !known && !now.Shared {
			continue
		}
		nextMs, overtaken := later.first(k.key)
		// Of a report that comes out of its turn, it is not known where the ones before and after it lay.
		if known && (overtaken || before.TimeMs >= now.TimeMs || s.hasLeft(before, now)) {
			moves = append(moves, Move{report.Label, now.TimeMs})
		}
		if overtaken && now.Shared {
			moves = append(moves, Move{report.Label, nextMs})
			now = whereabout{TimeMs: nextMs}
		} else if !now.Shared && !before.Shared {
			continue
		}
		abroad.note(k.key, now)
	}
	return moves
}

func (s *Sector) whereaboutOf(state *api.State, timeMs int64) whereabout {
	return whereabout{border.CourseOf(state), timeMs, s.side.Shares(state)}
}

// hasLeft reports whether a sector may have been sent a label's report, and not be sent the next.
func (s *Sector) hasLeft(before, next whereabout) bool {
	return before.Shared && (!next.Shared || s.side.Leaves(before.Course, next.Course))
}

// isNewlyForked reports whether, at some time, the other half of a division can still remember a report from before that.
func (s *Sector) isNewlyForked(timeMs int64) bool {
	divisions := s.Divisions()
	return len(divisions) > 0 && timeMs <= divisions[len(divisions)-1].AtMs+FutureMs+tracking.ForgetAfterMs
}

// followOpenReports notes where the labels of the open seconds are, now that a division has made the sector's waters smaller.
func (s *Sector) followOpenReports(d coast.Division) {
	for _, abroad := range s.post.whereabouts {
		maps.DeleteFunc(abroad, func(_ tracking.Key, w whereabout) bool { return !w.Shared && w.TimeMs <= d.AtMs+FutureMs })
	}
	for _, b := range s.batches {
		abroad := s.post.whereabouts.of(s.sites.idAt(b.Site))
		for key, state := range b.States() {
			if now := s.whereaboutOf(state, b.TimeMs); now.Shared {
				abroad.note(key, now)
			}
		}
	}
}

// shedFarReports leaves one half of a division with the open reports that it would have had if they had come after that.
func (s *Sector) shedFarReports() {
	var kept []acceptedBatch
	for _, b := range s.batches {
		near, far := b.Part(s.side.Reaches)
		if len(near.Keys) > 0 {
			kept = append(kept, acceptedBatch{near, b.acceptedMs})
		}
		if far != nil {
			s.departures = append(s.departures, tracking.Departure{Site: s.sites.idAt(b.Site), TimeMs: b.TimeMs, Keys: far})
		}
	}
	s.batches = kept
}

func (l labelsAbroad) note(key tracking.Key, w whereabout) {
	if _, known := l[key]; !known && len(l) >= mostAbroad {
		key, w.Shared = otherLabels, true
	}
	if w.TimeMs > l[key].TimeMs {
		l[key] = w
	}
}

// scanKeys are the keys of some of a scan's reports, in order.
type scanKeys struct {
	timeMs int64
	keys   []tracking.Key
}

type someScans []scanKeys

// scansAfter returns a site's accepted reports that are later than a time. There are none unless its scans come out of order.
func (s *Sector) scansAfter(site int, timeMs int64) someScans {
	if site >= len(s.watch.heardMs) || s.watch.heardMs[site] <= timeMs {
		return nil
	}
	return s.scansBetween(site, timeMs, maxTimeMs)
}

// scansBetween returns a site's accepted reports of the open seconds that lie between two times.
func (s *Sector) scansBetween(site int, afterMs, beforeMs int64) (scans someScans) {
	for _, b := range s.batches {
		if b.Site == s.sites.numbers[site] && afterMs < b.TimeMs && b.TimeMs < beforeMs {
			scans = append(scans, scanKeys{b.TimeMs, b.Keys})
		}
	}
	for _, d := range s.departures {
		if afterMs < d.TimeMs && d.TimeMs < beforeMs && d.Site == s.sites.idOf(site) {
			scans = append(scans, scanKeys{d.TimeMs, d.Keys})
		}
	}
	return scans
}

func (l someScans) have(key tracking.Key) bool {
	_, found := l.first(key)
	return found
}

// first returns the time of a label's earliest report.
func (l someScans) first(key tracking.Key) (timeMs int64, found bool) {
	for _, scan := range l {
		if found && scan.timeMs >= timeMs {
			continue
		}
		if _, has := slices.BinarySearch(scan.keys, key); has {
			timeMs, found = scan.timeMs, true
		}
	}
	return timeMs, found
}

// readMoves takes those that a letter tells of.
func (s *Sector) readMoves(letter Letter) {
	byTime := map[int64][]tracking.Key{}
	for _, move := range letter.Moves {
		if s.isOpen(move.TimeMs) {
			byTime[move.TimeMs] = append(byTime[move.TimeMs], tracking.KeyOf(move.Label))
		}
	}
	for _, timeMs := range slices.Sorted(maps.Keys(byTime)) {
		slices.Sort(byTime[timeMs])
		s.depart(tracking.Departure{Site: letter.Site.ID, TimeMs: timeMs, Keys: byTime[timeMs]})
	}
}

// depart keeps a departure for the steps, or for its own final if that has been cut and waits.
func (s *Sector) depart(d tracking.Departure) {
	if d.TimeMs > s.final.timeMs {
		s.departures = append(s.departures, d)
	} else if s.isBelated(d.TimeMs) {
		s.post.Belated.Departures = append(s.post.Belated.Departures, d)
	}
	for _, input := range s.post.waiting {
		if input.TimeMs == secondOf(d.TimeMs) {
			input.Departures = append(slices.Clip(input.Departures), d)
		}
	}
}

// forgetMoves lets go of what only the seconds up to a final needed.
func (s *Sector) forgetMoves(finalMs int64) {
	s.departures = slices.DeleteFunc(slices.Clone(s.departures), func(d tracking.Departure) bool { return d.TimeMs <= finalMs })
	for _, labels := range s.post.whereabouts {
		maps.DeleteFunc(labels, func(_ tracking.Key, w whereabout) bool {
			return w.TimeMs <= finalMs-tracking.ForgetAfterMs || !w.Shared && w.TimeMs <= finalMs
		})
	}
}

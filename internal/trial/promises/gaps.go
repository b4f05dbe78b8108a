package promises

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/truth"
)

// A vessel is followed from second to second by its labels, since its id is among the things to be checked.

const (
	// followedMs and followedM are how long and how far a label still stands for one vessel.
	followedMs, followedM = 120_000, 2000
	// A vessel is owed a place once it has been reported for dueAfterMs, with no silence over silentAfterMs, by
	// a site that is sure of it. So it is not owed one in an outage, or while its track forms again.
	dueAfterMs, silentAfterMs = 5000, 3000
	sureExistence             = 0.9
)

// succession is a track, and an earlier one of the same vessel.
type succession struct {
	former, own shownTrack
	certain     bool // the truth says so too
	followed    bool // its vessel was owed a place all the while
}

// predecessor returns the earlier track that last listed most of a track's labels, and half of its own.
func (c *chart) predecessor(own shownTrack, sources []source) (shownTrack, bool) {
	var room [64]shownTrack
	formers := room[:0]
	for _, one := range sources {
		if last, listed := c.byLabel[one.ageless()]; listed {
			formers = append(formers, last.shownTrack)
		}
	}
	for i, former := range formers[:(len(formers)+1)/2] {
		var shared int32
		for _, other := range formers[i:] {
			if other == former {
				shared++
			}
		}
		if 2*shared > int32(len(formers)) {
			sinceMs := own.in.timeMs - former.in.timeMs
			unchanged := former.id == own.id && sinceMs == 1000
			return former, !unchanged && 2*shared >= former.sources && sinceMs > 0 && sinceMs <= followedMs &&
				own.lies(around(former.track, followedM))
		}
	}
	return shownTrack{}, false
}

func (t *track) lies(in coast.Bounds) bool { return in.Contains(float64(t.lat), float64(t.lon)) }

func around(t *track, reachM float64) coast.Bounds {
	lat, lon := float64(t.lat), float64(t.lon)
	return coast.Bounds{West: lon, South: lat, East: lon, North: lat}.Widened(reachM)
}

// checkGap looks at the seconds between two showings of a vessel, in which no region had its id or its labels.
func (c *chart) checkGap(former, own shownTrack, sources []source) {
	fromMs := former.in.timeMs
	for _, id := range []trackID{former.id, own.id} {
		if last, shown := c.byID[id]; shown {
			fromMs = max(fromMs, last.in.timeMs)
		}
	}
	for timeMs := fromMs + 1000; timeMs < own.in.timeMs; timeMs += 1000 {
		if c.whole[timeMs] && c.isOwedAt(timeMs, former, own, sources) {
			c.missing.breach("no picture of %d shows %v of %d, which is %v of %d", timeMs, former, former.in.timeMs, own, own.in.timeMs)
		}
	}
}

// isOwedAt reports whether a label that two showings share was reported steadily at some time, and reached the sectors that were to show it.
func (c *chart) isOwedAt(timeMs int64, former, own shownTrack, sources []source) bool {
	return slices.ContainsFunc(sources, func(one source) bool {
		return c.byLabel[one.ageless()].shownTrack == former && c.reportedSteadily(one, timeMs) &&
			c.hears(former.in.region, timeMs, one) && c.hears(own.in.region, timeMs, one)
	})
}

// hears is false only if a region's picture says that it lacks the mail of a site's home.
func (c *chart) hears(region string, timeMs int64, one source) bool {
	name := pictureName{region, timeMs, c.revision}
	home := c.layout.Sectors[c.sectorOf(pictureName{c.homeOf(int(one.site)).ID, timeMs, c.revision})].ID
	return c.pictures[name] == nil || !slices.Contains(c.pictures[name][0].unheard, home)
}

func (c *chart) isOwedThroughout(former, own shownTrack, sources []source) bool {
	for timeMs := former.in.timeMs + 1000; timeMs <= own.in.timeMs; timeMs += 1000 {
		if !c.isOwedAt(timeMs, former, own, sources) {
			return false
		}
	}
	return true
}

// reportedSteadily goes by the reports that a second's picture had to take account of.
func (c *chart) reportedSteadily(label source, timeMs int64) bool {
	barred := func(changes api.Changes) bool {
		return excuse(changes, c.layout.Coast.Sites[label.site].ID, timeMs, timeMs)
	}
	if label.site < 0 || slices.ContainsFunc(c.changes, barred) {
		return false
	}
	scans, heardMs := c.scans[label.site], timeMs
	end, _ := slices.BinarySearchFunc(scans, timeMs+1, func(s *scan, timeMs int64) int { return cmp.Compare(s.timeMs, timeMs) })
	for _, s := range slices.Backward(scans[:end]) {
		if heardMs-s.timeMs > silentAfterMs {
			break
		}
		for _, one := range s.labelled(label.label) {
			if one.accepted == 0 || c.revision != sector.FinalRevision && s.timeMs+int64(one.savedMs) >= timeMs {
				continue
			}
			if heardMs = s.timeMs; !one.sure || timeMs-heardMs >= dueAfterMs {
				return one.sure
			}
		}
	}
	return false
}

// checkRenaming is called once a second has been entered whole. An id that goes on has only given up its
// labels, and a young one may change while its vessel's first reports can still come.
func (c *chart) checkRenaming(s succession) {
	last := c.byID[s.former.id]
	ended, known := last.in.timeMs == s.former.in.timeMs, last.in.timeMs-last.firstMs >= sector.LateAfterMs
	if ended && known && c.whole[s.own.in.timeMs] && !c.isListed(s) {
		c.renamed.breach("%v of %d is %v of %d", s.former, s.former.in.timeMs, s.own, s.own.in.timeMs)
		if s.certain && last.in.timeMs-last.firstMs >= youngMs {
			c.lostIDs.breach("%v of %d is %v of %d", s.former, s.former.in.timeMs, s.own, s.own.in.timeMs)
		}
	}
}

// isListed takes `maybe_was` for `was` only if the vessel went unreported meanwhile, or the mail that tells of it is lacking.
func (c *chart) isListed(s succession) bool {
	lists := func(maybe bool) bool {
		return slices.Contains(s.own.in.renamings, renaming{s.former.id, s.own.id, maybe})
	}
	return lists(false) || lists(true) && !s.followed
}

// oneVessel reports whether every label of a track follows one true vessel, as it did when the former track listed it.
func (c *chart) oneVessel(former, own shownTrack, sources []source) bool {
	vessel := c.voyages.origin(sources[0], own.in.timeMs)
	return vessel != truth.Clutter && !slices.ContainsFunc(sources, func(one source) bool {
		last, then := c.byLabel[one.ageless()], one
		then.ageMs = last.ageMs
		return c.voyages.origin(one, own.in.timeMs) != vessel || last.shownTrack == former && c.voyages.origin(then, former.in.timeMs) != vessel
	})
}

package promises

import (
	"cmp"
	"fmt"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/trial/truth"
)

// A label is owed a place in some final once its broadcasts have been accepted in so many seconds.
// A vessel is owed one once any sure reports have, in rather more.
const owedAfterSeconds, vesselOwedAfterSeconds = 3, 10

// Unshown is a label or a vessel that is owed a place, and that no final lists.
type Unshown struct {
	Vessel  bool            `json:"vessel,omitempty"`
	Scan    string          `json:"scan"` // the one from which it was owed
	Home    string          `json:"home"` // the region in which its site stands
	Seconds []UnshownSecond `json:"seconds"`
}

// UnshownSecond is one of its reports.
type UnshownSecond struct {
	TimeMs int64  `json:"time_ms"`
	Abroad string `json:"abroad,omitempty"` // the region in which it lay, if that is another sector's
}

func (r *record) homeOf(site int) coast.Region {
	described := &r.layout.Coast.Sites[site]
	return r.layout.Regions[r.layout.Locate(described.Lat, described.Lon)]
}

func (s *scan) noteWaters(label uint64, waters, home coast.Region) {
	if waters.Sector == home.Sector {
		return
	}
	if s.abroad == nil {
		s.abroad = map[uint64]string{}
	}
	s.abroad[label] = waters.ID
}

// findUnshown returns the labels whose broadcasts were accepted for a few seconds, and that no final lists. A radar's
// label is owed no place of its own: it may be clutter.
func (c *chart) findUnshown(f *findings) (unshown []*Unshown) {
	for site := range c.scans {
		unshown = append(unshown, c.unshownOf(site, f)...)
	}
	return unshown
}

func (c *chart) unshownOf(site int, f *findings) (unshown []*Unshown) {
	scans := c.scans[site]
	seconds, unlisted := map[uint64]int{}, map[uint64]*Unshown{}
	for i, s := range scans {
		dueMs := (s.timeMs + 999) / 1000 * 1000
		if !c.whole[dueMs] || i+1 < len(scans) && scans[i+1].timeMs <= dueMs {
			continue // a later scan of the same second may stand in its place
		}
		for _, one := range s.reports {
			if !one.broadcast || !one.sure || one.accepted == 0 {
				continue
			}
			if seconds[one.label]++; seconds[one.label] == owedAfterSeconds {
				f.examined(BroadcastsShown, 1)
			}
			if _, listed := c.byLabel[source{label: one.label, site: int32(site)}]; listed {
				continue
			}
			if unlisted[one.label] == nil {
				unlisted[one.label] = &Unshown{Home: c.homeOf(site).ID}
			}
			u := unlisted[one.label]
			if u.Seconds = append(u.Seconds, UnshownSecond{s.timeMs, s.abroad[one.label]}); len(u.Seconds) == owedAfterSeconds {
				u.Scan, unshown = fmt.Sprint(s), append(unshown, u)
			}
		}
	}
	return unshown
}

// findUnshownVessels returns the true vessels of which sites of any kind were sure for some seconds, and of which no final lists a report.
func (c *chart) findUnshownVessels(f *findings) (unshown []*Unshown) {
	unlisted := map[int32]*Unshown{}
	for site, scans := range c.scans {
		for _, s := range scans {
			dueMs := (s.timeMs + 999) / 1000 * 1000
			for _, one := range s.reports {
				vessel := c.voyages.origin(source{label: one.label, site: int32(site)}, s.timeMs)
				if !c.whole[dueMs] || !one.sure || one.accepted == 0 || vessel == truth.Clutter || c.vessels[vessel] {
					continue
				}
				u := cmp.Or(unlisted[vessel], &Unshown{Vessel: true, Scan: fmt.Sprint(s), Home: c.homeOf(site).ID})
				if unlisted[vessel] = u; slices.ContainsFunc(u.Seconds, func(had UnshownSecond) bool { return had.TimeMs == dueMs }) {
					continue
				}
				if u.Seconds = append(u.Seconds, UnshownSecond{dueMs, s.abroad[one.label]}); len(u.Seconds) == vesselOwedAfterSeconds {
					unshown = append(unshown, u)
				}
			}
		}
	}
	f.examined(VesselsShown, len(c.vessels)+len(unshown))
	return unshown
}

// judgeUnshown counts only the seconds in which a report could reach the sector that was to show it. One that lies abroad goes
// by mail, which stops while either sector has no majority.
func (r *Result) judgeUnshown() {
	const underWayMs = 1000 // for which a letter may be, when a sector fails
	broadcasts, vessels := r.finding(BroadcastsShown), r.finding(VesselsShown)
	broadcasts.Broken, broadcasts.Examples, vessels.Broken, vessels.Examples = 0, nil, 0, nil
	for _, u := range r.Unshown {
		owed := slices.DeleteFunc(slices.Clone(u.Seconds), func(s UnshownSecond) bool {
			return s.Abroad != "" && slices.ContainsFunc(r.Faults, func(fault Fault) bool {
				down := slices.Contains(fault.NoMajorityIn, s.Abroad) || slices.Contains(fault.NoMajorityIn, u.Home)
				return down && fault.FromMs-underWayMs <= s.TimeMs && s.TimeMs <= fault.UntilMs
			})
		})
		if u.Vessel && len(owed) >= vesselOwedAfterSeconds {
			vessels.breach("a true vessel's reports were accepted in %d seconds, such as in %s, and no final lists any", len(owed), u.Scan)
		} else if !u.Vessel && len(owed) >= owedAfterSeconds {
			broadcasts.breach("a broadcast of %s was accepted, and no final lists its label; it was owed from %+v", u.Scan, owed[0])
		}
	}
}

package sector

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// A site's home follows each MMSI that the site receives, wherever it lies, and marks its far leaps for every sector. A late
// report can change what a later one has leapt from. That one is then marked again, and the newest mark stands, so the finals
// do not depend on the order in which the reports came.

// pasts follows each site's MMSIs. An ocean has hundreds of thousands, of which a final closes a few, so it visits only those.
type pasts struct {
	bySite map[string]map[uint32]*past
	open   []*past // those with open fixes
	closed closings
	sweeps int // once there are so many closings
}

// closings are the pasts at a final: of those with one site and MMSI, the last stands. Finals share the list, so it is only appended to or replaced.
type closings []closing

type closing struct {
	site string
	closedPast
}

// closedPasts are the pasts at a final. A replay gives back the rest.
type closedPasts map[string][]closedPast

type closedPast struct {
	MMSI uint32 `json:"mmsi"`
	tracking.Past
}

type past struct {
	site   string
	mmsi   uint32
	closed tracking.Past
	open   []openFix // the newest of each open second, in order
}

type openFix struct {
	fix, after tracking.Past
	leap       *tracking.FarLeap
	rival      tracking.Past // the newest under another label, if two had the MMSI in this second
}

// markLeaps follows a scan's newly accepted broadcasts, and returns the marks that change.
func (s *Sector) markLeaps(site *coast.Site, scan *api.Scan, reports []keyed) (marks []tracking.Mark) {
	// Of the seconds around a first division, only some reports came once there was a border.
	early := len(s.layout.Founding().Sectors) == 1 && scan.TimeMs <= s.Divisions()[0].AtMs+FutureMs
	if site.Kind != coast.AIS || early {
		return nil
	}
	for _, k := range reports {
		report := &scan.Tracks[k.place]
		if report.MMSI == 0 {
			continue
		}
		p := s.post.pasts.of(site.ID, report.MMSI)
		if len(p.open) == 0 {
			s.post.pasts.open = append(s.post.pasts.open, p)
		}
		p.add(tracking.PastOf(k.key, &report.State, scan.TimeMs), func(timeMs int64, leap *tracking.FarLeap) {
			marks = append(marks, tracking.Mark{MMSI: report.MMSI, TimeMs: timeMs, AsOf: s.now.number(), Leap: leap})
		})
	}
	slices.Reverse(marks) // of two for one fix, the later stands
	byFix := func(a, b tracking.Mark) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.MMSI, b.MMSI))
	}
	slices.SortStableFunc(marks, byFix)
	return slices.CompactFunc(marks, func(a, b tracking.Mark) bool { return byFix(a, b) == 0 })
}

// takeMarks keeps a site's marks for the steps.
func (s *Sector) takeMarks(site string, marks []tracking.Mark) {
	for _, mark := range marks {
		if s.isOpen(mark.TimeMs) {
			s.depart(tracking.Departure{Site: site, TimeMs: mark.TimeMs, Mark: &mark})
		}
	}
}

func (p *past) add(fix tracking.Past, mark func(timeMs int64, leap *tracking.FarLeap)) {
	at := len(p.open)
	for at > 0 && secondOf(p.open[at-1].fix.TimeMs) >= secondOf(fix.TimeMs) {
		at--
	}
	if at == len(p.open) || secondOf(p.open[at].fix.TimeMs) != secondOf(fix.TimeMs) {
		p.open = slices.Insert(p.open, at, openFix{fix: fix})
	}
	p.open[at].take(fix)
	p.followFrom(at, mark)
}

func (o *openFix) take(fix tracking.Past) {
	if isNewerFix(&fix, &o.fix) {
		fix, o.fix = o.fix, fix
	}
	if fix.Key != o.fix.Key && isNewerFix(&fix, &o.rival) {
		o.rival = fix
	}
}

func isNewerFix(a, b *tracking.Past) bool {
	return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Key, b.Key)) > 0
}

// follow takes, of two labels, one that the past was not on. That shows a leap to the other to have been a namesake's first fix.
func (o *openFix) follow(before *tracking.Past) (tracking.Past, *tracking.FarLeap) {
	switch {
	case o.rival.TimeMs == 0:
		return before.Then(o.fix)
	case o.fix.Key == before.Key && !before.IsForgotten(o.fix.TimeMs):
		return before.ThenNamesake(o.rival)
	}
	return before.ThenNamesake(o.fix)
}

// followFrom works out the past anew from one of the open fixes on.
func (p *past) followFrom(at int, mark func(timeMs int64, leap *tracking.FarLeap)) {
	before := &p.closed
	if at > 0 {
		before = &p.open[at-1].after
	}
	for ; at < len(p.open); at++ {
		own := &p.open[at]
		if own.leap != nil {
			mark(own.leap.To.TimeMs, nil)
		}
		if own.after, own.leap = own.follow(before); own.leap != nil {
			mark(own.leap.To.TimeMs, own.leap)
		}
		before = &own.after
	}
}

func (all *pasts) of(site string, mmsi uint32) *past {
	if all.bySite == nil {
		all.bySite = map[string]map[uint32]*past{}
	}
	byMMSI := all.bySite[site]
	if byMMSI == nil {
		byMMSI = map[uint32]*past{}
		all.bySite[site] = byMMSI
	}
	p := byMMSI[mmsi]
	if p == nil {
		p = &past{site: site, mmsi: mmsi}
		byMMSI[mmsi] = p
	}
	return p
}

// close lets go of the fixes up to a final.
func (all *pasts) close(finalMs int64) {
	all.open = slices.DeleteFunc(all.open, func(p *past) bool {
		count := 0
		for count < len(p.open) && p.open[count].fix.TimeMs <= finalMs {
			count++
		}
		if count > 0 {
			p.closed = p.open[count-1].after
			all.closed = append(all.closed, p.closing())
		}
		if p.open = slices.Delete(p.open, 0, count); len(p.open) == 0 {
			p.open = nil
		}
		return p.open == nil
	})
	if len(all.closed) > all.sweeps {
		all.sweep(finalMs)
	}
}

func (p *past) closing() closing { return closing{p.site, closedPast{p.mmsi, p.closed}} }

// sweep drops the closings that later ones have replaced, and the pasts that are forgotten. Those say nothing, so it may come at any time.
func (all *pasts) sweep(finalMs int64) {
	const fewest = 1000
	count := 0
	for _, byMMSI := range all.bySite {
		maps.DeleteFunc(byMMSI, func(_ uint32, p *past) bool { return len(p.open) == 0 && p.closed.IsForgotten(finalMs) })
		count += len(byMMSI)
	}
	all.sweeps = 2*count + fewest
	all.closed = make(closings, 0, all.sweeps+all.sweeps/8)
	for _, byMMSI := range all.bySite {
		for _, p := range byMMSI {
			all.closed = append(all.closed, p.closing())
		}
	}
}

// at returns the pasts that stand after the final of some second.
func (all closings) at(finalMs int64) closedPasts {
	type key struct {
		site string
		mmsi uint32
	}
	saved, seen := closedPasts{}, make(map[key]bool, len(all)/2)
	for _, c := range slices.Backward(all) {
		if k := (key{c.site, c.MMSI}); !seen[k] {
			if seen[k] = true; !c.IsForgotten(finalMs) {
				saved[c.site] = append(saved[c.site], c.closedPast)
			}
		}
	}
	return saved
}

func (saved closedPasts) opened() (all pasts) {
	for site, list := range saved {
		for _, p := range list {
			all.of(site, p.MMSI).closed = p.Past
			all.closed = append(all.closed, closing{site, p})
		}
	}
	return all
}

func (all *pasts) clone() pasts {
	other := pasts{closed: slices.Clip(all.closed)}
	for site, byMMSI := range all.bySite {
		for mmsi, p := range byMMSI {
			twin := other.of(site, mmsi)
			if twin.closed, twin.open = p.closed, slices.Clone(p.open); len(p.open) > 0 {
				other.open = append(other.open, twin)
			}
		}
	}
	return other
}

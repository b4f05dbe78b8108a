package replica

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
)

// SiteList is the directory's facts about the sites, in a form that a scan can read without a lock.
type SiteList struct {
	facts atomic.Pointer[directory.State]
	table atomic.Pointer[siteTable]
}

type siteTable struct {
	facts  *directory.State
	layout *coast.Layout
	byID   map[string]directory.HomedSite
}

// Learn takes facts of any kind, from one goroutine at a time. Of two with one rank, the later is the one that was logged.
func (l *SiteList) Learn(facts []*directory.Fact) {
	facts = slices.DeleteFunc(slices.Clone(facts), func(f *directory.Fact) bool { return f.Kind != directory.Site && f.Kind != directory.Listing })
	if len(facts) > 0 {
		l.facts.Store(new(directory.Of(facts...).Plus(*l.known())))
	}
}

var nothingListed directory.State

func (l *SiteList) known() *directory.State { return cmp.Or(l.facts.Load(), &nothingListed) }

func (s *Set) sites() map[string]directory.HomedSite {
	table, facts, layout := s.Sites.table.Load(), s.Sites.known(), s.Layout()
	if table == nil || table.facts != facts || table.layout != layout {
		table = &siteTable{facts, layout, facts.Sites(layout)}
		s.Sites.table.Store(table)
	}
	return table.byID
}

// Home returns the sector that gives a site's verdicts.
func (s *Set) Home(site string) (index int, known bool) {
	listed, known := s.sites()[site]
	return listed.Home, known
}

// LimitsOf returns a site's limits, or zeros if this node has not heard of any.
func (s *Set) LimitsOf(site string) api.Limits { return s.sites()[site].Limits }

// KindOf returns a site's kind, or "" if this node has not heard of it.
func (s *Set) KindOf(site string) coast.Kind { return s.sites()[site].Kind }

// Terms returns each site's standing and limits, as far as this node has heard.
func (s *Set) Terms() map[string]sector.Terms {
	all := map[string]sector.Terms{}
	for id, site := range s.sites() {
		all[id] = site.Terms
	}
	return all
}

func (s *Set) sitesThat(are func(directory.HomedSite) bool) (sites []coast.Site) {
	for _, site := range s.sites() {
		if are(site) {
			sites = append(sites, site.Site)
		}
	}
	slices.SortFunc(sites, func(a, b coast.Site) int { return strings.Compare(a.ID, b.ID) })
	return sites
}

// Coast returns the coast with the sites that it has now, in order of id.
func (s *Set) Coast() coast.Coast {
	c := s.Layout().Coast
	c.Sites = s.sitesThat(func(site directory.HomedSite) bool { return site.Standing != sector.Removed })
	return c
}

// homedIn returns the sites with which a sector would begin. The coast file's come first, in its order, as they do in `coastpic fuse`.
func (s *Set) homedIn(index int) []coast.Site {
	layout, sites := s.Layout(), s.sitesThat(func(site directory.HomedSite) bool { return site.Home == index })
	placeOf := func(site coast.Site) int {
		if place, listed := layout.SiteIndex(site.ID); listed {
			return place
		}
		return len(layout.Coast.Sites)
	}
	slices.SortStableFunc(sites, func(a, b coast.Site) int { return cmp.Compare(placeOf(a), placeOf(b)) })
	return append([]coast.Site{}, sites...)
}

// KnowsSites reports whether every sector has listed its sites.
func (s *Set) KnowsSites() bool {
	return !slices.ContainsFunc(s.Layout().Sectors, func(one coast.Sector) bool { return s.Sites.known().Fact(directory.Listing, one.ID) == nil })
}

// Changes returns what administrators have done to a sector, as far as this node's replica has read.
func (s *Set) Changes(index int) (*api.Changes, error) {
	if r := s.local(index); r != nil && r.own.Load() != nil {
		return new(r.own.Load().Changes()), nil
	}
	return nil, ErrNotCurrent
}

package replica

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// The logs say which sites there are, and every node must know, with a replica or without. So each replica
// tells all the nodes when its sector's sites change, and now and then again for those that have started since.
// Until a node has heard, it goes by its coast file.

const (
	sitesSubject     = "replica.sites"
	repeatSitesEvery = time.Second
)

// siteNews is all of one sector's sites.
type siteNews struct {
	Sector  string       `json:"sector"`
	Edition int64        `json:"edition"` // rises, also across a change of rules; 0 for the coast file's
	Sites   []coast.Site `json:"sites"`
	// Terms are beside the sites. A coast file's have none.
	Terms []sector.Terms `json:"terms"`
	// Forks are all that its sender knows of. They are read first, so that a site which has moved is never without a home.
	Forks   []sector.Fork    `json:"forks,omitempty"`
	GivenUp []coast.Division `json:"given_up,omitempty"`
	Current bool             `json:"current,omitempty"` // its sender's replica is
}

// givenUpAfter is how long nobody must have spoken for an edition, while a current replica speaks for a lower one. An admit has then given it up.
const givenUpAfter = 5 * repeatSitesEvery

// siteDirectory is the newest news of each sector.
type siteDirectory struct {
	mu       sync.RWMutex
	layout   *coast.Layout
	bySector []siteNews
	homes    map[string]int
	doubted  map[int]time.Time // by index: since when only lower editions have been heard
}

func (d *siteDirectory) begin(layout *coast.Layout) {
	layout = layout.Founding()
	d.doubted = map[int]time.Time{}
	d.layout, d.bySector = layout, make([]siteNews, len(layout.Sectors))
	for index := range layout.Sectors {
		d.enter(index, siteNews{Sites: layout.SitesOf(index)})
	}
}

// extend gives each sector that is new in a layout the sites that it took with it, and returns those sectors.
func (d *siteDirectory) extend(layout *coast.Layout) (added []int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, division := range layout.Divisions[min(len(d.layout.Divisions), len(layout.Divisions)):] {
		before, heir := d.layout, len(d.bySector)
		d.layout, d.bySector = before.Divided(division), append(d.bySector, siteNews{})
		whole, _ := before.SectorIndex(division.From)
		stays := func(s coast.Site) bool { return d.layout.Regions[before.RegionAt(whole, s.Lat, s.Lon)].Sector == whole }
		d.enter(heir, siteNews{Sites: slices.DeleteFunc(slices.Clone(d.bySector[whole].Sites), stays)})
		added = append(added, heir)
	}
	return added
}

// enter gives a site that two sectors list to the newer: the news of the other is from before they divided.
func (d *siteDirectory) enter(index int, news siteNews) {
	d.bySector[index], d.homes = news, map[string]int{}
	for index, news := range d.bySector {
		for _, site := range news.Sites {
			d.homes[site.ID] = index
		}
	}
}

func (d *siteDirectory) of(index int) siteNews {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if index >= len(d.bySector) {
		return siteNews{}
	}
	return d.bySector[index]
}

// homedIn leaves out the sites that a sector has lost to another since its news.
func (d *siteDirectory) homedIn(index int) []coast.Site {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if index >= len(d.bySector) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.bySector[index].Sites), func(site coast.Site) bool { return d.homes[site.ID] != index })
}

func (s *Set) learnSites(index int, news siteNews) {
	_ = s.learnForks(nil) // a recovery may have found some
	s.sites.learn(index, news, time.Now())
}

func (d *siteDirectory) learn(index int, news siteNews, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	since, doubted := d.doubted[index]
	switch own := d.bySector[index].Edition; {
	case news.Edition == own:
	case news.Edition > own, news.Current && doubted && now.Sub(since) > givenUpAfter:
		d.enter(index, news)
	default:
		if news.Current && !doubted {
			d.doubted[index] = now
		}
		return
	}
	delete(d.doubted, index)
}

func (s *Set) hearSites(message *nats.Msg) {
	var news siteNews
	if json.Unmarshal(message.Data, &news) != nil {
		return
	}
	// This node's own forks are checked too: it may be the only one that knows of a division which was given up.
	if err := errors.Join(s.giveUp(news.GivenUp), s.learnForks(slices.Concat(s.Forks(), news.Forks))); err != nil {
		s.Logger.Error("the news of the sites is passed over", "error", err)
		return
	}
	if index, known := s.Layout().SectorIndex(news.Sector); known {
		if s.HearForks != nil {
			s.HearForks(index, news.Forks)
		}
		s.learnSites(index, news)
	}
}

// noteSites takes the sector's sites after each record.
func (f *follower) noteSites(sites sector.Sites) {
	if f.copied.Store(sites.Copied()); sites.Edition() == f.edition {
		return
	}
	f.edition = sites.Edition()
	f.changes.Store(new(sites.Changes()))
	f.learnSites(f.index, siteNews{Sector: f.id, Edition: f.edition, Sites: sites.Own(), Terms: sites.Terms()})
	f.tellSites(f.index)
}

func (s *Set) repeatSites(ctx context.Context) {
	for sleep.For(ctx, repeatSitesEvery) {
		for index := range s.replicas {
			if s.Current(index) {
				s.tellSites(index)
			}
		}
	}
}

func (s *Set) tellSites(index int) {
	news := s.sites.of(index)
	news.Forks, news.GivenUp = s.Forks(), s.GivenUp()
	news.Current = s.Current(index)
	text, _ := json.Marshal(news)                // checked sites are finite
	_ = s.Log.Conn().Publish(sitesSubject, text) // it is repeated
}

// SitesOf returns the sites whose home is a sector, the removed too.
func (s *Set) SitesOf(index int) []coast.Site { return s.sites.homedIn(index) }

// Home returns the sector that gives a site's verdicts.
func (s *Set) Home(site string) (index int, known bool) {
	s.sites.mu.RLock()
	defer s.sites.mu.RUnlock()
	index, known = s.sites.homes[site]
	return index, known
}

// LimitsOf returns a site's limits, or zeros if this node has not heard of any.
func (s *Set) LimitsOf(site string) api.Limits {
	index, _ := s.Home(site)
	news := s.sites.of(index)
	if place := slices.IndexFunc(news.Sites, func(listed coast.Site) bool { return listed.ID == site }); place >= 0 && place < len(news.Terms) {
		return news.Terms[place].Limits
	}
	return api.Limits{}
}

// Terms returns each site's standing and limits, as far as this node has heard.
func (s *Set) Terms() map[string]sector.Terms {
	all := map[string]sector.Terms{}
	for index := range s.replicas {
		news := s.sites.of(index)
		for place, terms := range news.Terms {
			all[news.Sites[place].ID] = terms
		}
	}
	return all
}

// Coast returns the coast with the sites that it has now, in order of id.
func (s *Set) Coast() coast.Coast {
	c := s.Layout().Coast
	c.Sites = nil
	for index := range s.replicas {
		for _, site := range s.sites.of(index).Sites {
			if home, _ := s.Home(site.ID); home == index {
				c.Sites = append(c.Sites, site)
			}
		}
	}
	terms := s.Terms()
	c.Sites = slices.DeleteFunc(c.Sites, func(site coast.Site) bool { return terms[site.ID].Standing == sector.Removed })
	slices.SortFunc(c.Sites, func(a, b coast.Site) int { return strings.Compare(a.ID, b.ID) })
	return c
}

// Changes returns what administrators have done to a sector, as far as this node's replica has read.
func (s *Set) Changes(index int) (*api.Changes, error) {
	if r := s.local(index); r != nil && r.changes.Load() != nil {
		return r.changes.Load(), nil
	}
	return nil, ErrNotCurrent
}

// KnowsSites reports whether this node has heard the sites of every sector from its log.
func (s *Set) KnowsSites() bool {
	for index := range s.Layout().Sectors {
		if s.sites.of(index).Edition == 0 {
			return false
		}
	}
	return true
}

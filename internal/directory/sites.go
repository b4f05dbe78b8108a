package directory

import (
	"bytes"
	"cmp"
	"encoding/json"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// A change of a site is an entry, and the site's home makes it. That sector then lists the outcome here, where every node can read it.

// ListedSite is the value of a fact of the kind Site.
type ListedSite struct {
	coast.Site
	sector.Terms
	Sector    string `json:"sector"`
	DividedMs int64  `json:"divided_ms,omitempty"` // the time of that sector's last division so far
}

// listing is the value of a fact of the kind Listing.
type listing struct {
	Edition int64 `json:"edition"`
	Copied  int64 `json:"copied"`
}

// ListedThrough returns the number of an entry up to which a sector has listed what became of its sites.
func (s State) ListedThrough(id string) int64 { return valueOf[listing](s.Fact(Listing, id)).Copied }

// List returns the facts that would make the state list a sector's sites as they are. There are none if it does.
func (s State) List(layout *coast.Layout, index int, sites sector.Sites, divisions []coast.Division) (facts []*Fact) {
	replace := func(kind Kind, key string, value any) {
		text, _ := json.Marshal(value) // checked sites are finite
		if old := cmp.Or(s.Fact(kind, key), new(Fact)); !bytes.Equal(old.Value, text) {
			facts = append(facts, &Fact{Kind: kind, Key: key, Rank: old.Rank + 1, Value: text})
		}
	}
	var dividedMs int64
	for _, d := range divisions {
		dividedMs = d.AtMs
	}
	id, terms := layout.Sectors[index].ID, sites.Terms()
	for i, site := range sites.Own() {
		// An earlier release could put a site in two sectors. The newer keeps it, or each would take it from the other for ever.
		if other, known := layout.SectorIndex(valueOf[ListedSite](s.Fact(Site, site.ID)).Sector); known && other > index {
			continue
		}
		replace(Site, site.ID, ListedSite{site, terms[i], id, dividedMs})
	}
	if f := s.Fact(Listing, id); f == nil || valueOf[listing](f).Edition != sites.Edition() {
		replace(Listing, id, listing{sites.Edition(), sites.Copied()})
	}
	return facts
}

// HomedSite is a site, with the index of the sector that gives its verdicts.
type HomedSite struct {
	coast.Site
	sector.Terms
	Home int
}

// Sites returns every site by its id, the removed too. A sector that has listed none yet has those of the coast file.
func (s State) Sites(layout *coast.Layout) map[string]HomedSite {
	all, founding, eras := map[string]HomedSite{}, layout.Founding(), erasOf(layout)
	for index, one := range founding.Sectors {
		if s.Fact(Listing, one.ID) == nil {
			for _, site := range founding.SitesOf(index) {
				all[site.ID] = HomedSite{Site: site, Home: eras.homeOf(ListedSite{Site: site, Sector: one.ID})}
			}
		}
	}
	for _, f := range s.Facts {
		if f.Kind == Site {
			listed := valueOf[ListedSite](f)
			all[f.Key] = HomedSite{listed.Site, listed.Terms, eras.homeOf(listed)}
		}
	}
	return all
}

// eras are a coast's layouts: the first, and the one after each division.
type eras []*coast.Layout

func erasOf(layout *coast.Layout) eras {
	all := eras{layout.Founding()}
	for i, d := range layout.Divisions {
		all = append(all, all[i].Divided(d))
	}
	return all
}

// homeOf follows a site through the divisions since it was listed, so that its scans need not wait for the directory.
func (all eras) homeOf(site ListedSite) int {
	now := all[len(all)-1]
	home, known := now.SectorIndex(site.Sector)
	if !known { // its division has been taken back, or this node has yet to hear of it
		return now.SectorAt(site.Lat, site.Lon)
	}
	for i, d := range now.Divisions {
		if d.From == now.Sectors[home].ID && d.AtMs > site.DividedMs {
			home = all[i+1].Regions[all[i].RegionAt(home, site.Lat, site.Lon)].Sector
		}
	}
	return home
}

package sector

import (
	"slices"

	"coastpic/internal/coast"
)

// A guest's standing is set in its home's log. Unlike a letter, word of it must never be given up. So the home does not
// send each change once: it says how things stand, again and again, and a sector goes by the newest that it has heard.

// SiteStandings is a site's recent and coming standings, as its home knew them at one record.
type SiteStandings struct {
	Site string `json:"site"`
	// AsOf is numbered like a letter, and so rises through the home's log.
	AsOf    int64            `json:"as_of"`
	Changes []StandingChange `json:"changes"` // in order of effect
	// Descriptions are its recent and coming ones, likewise, if it has ever been changed.
	Descriptions []Description `json:"descriptions,omitempty"`
}

// Description is a site, and the first second whose steps see it so.
type Description struct {
	Site     coast.Site `json:"site"`
	EffectMs int64      `json:"effect_ms"`
}

// StandingChange is a standing, and the first second whose steps see it.
type StandingChange struct {
	Standing Standing `json:"standing"`
	EffectMs int64    `json:"effect_ms"`
}

// Roll is a sector's sites at one record. It can be kept, and read on any goroutine.
type Roll struct {
	Sites
	at position
}

// Roll returns the sites as they are now.
func (s *Sector) Roll() Roll { return Roll{s.sites, s.now} }

// Standings returns those of each of the sector's own sites whose standing has ever been set, or that has been changed.
func (r Roll) Standings() (all []SiteStandings) {
	places, oldMs := map[string]int{}, lastFinalMs(r.at.ClockMs)-outboxMs // what was replaced by then is of no more use
	wordOn := func(site string) *SiteStandings {
		if _, listed := places[site]; !listed {
			places[site], all = len(all), append(all, SiteStandings{Site: site, AsOf: r.at.number()})
		}
		return &all[places[site]]
	}
	for _, set := range r.list.Standings {
		if r.check(set.Site) != nil {
			continue
		}
		word := wordOn(set.Site)
		if set.EffectMs <= oldMs {
			word.Changes = nil
		}
		word.Changes = append(word.Changes, StandingChange{set.Value, set.EffectMs})
	}
	for _, history := range r.list.Histories {
		if len(history) == 1 || r.check(history[0].Site.ID) != nil {
			continue
		}
		word := wordOn(history[0].Site.ID)
		for _, version := range history[max(0, history.through(oldMs)-1):] {
			word.Descriptions = append(word.Descriptions, Description{version.Site, version.EffectMs})
		}
	}
	return all
}

// hearDescriptions makes a guest's descriptions those of its home, in all the seconds that are still open.
func (s *Sector) hearDescriptions(word SiteStandings) {
	for k, d := range word.Descriptions {
		fromMs := max(d.EffectMs, s.final.timeMs+1000)
		replaced := k+1 < len(word.Descriptions) && word.Descriptions[k+1].EffectMs <= fromMs
		if !replaced && d.Site.ID == word.Site && s.sites.hasBy(word.Site, fromMs) {
			s.setSites(s.sites.withGuest(d.Site, fromMs))
		}
	}
}

// isDescribedTooLate reports whether the newest final has been cut with a guest's old description.
func (s *Sector) isDescribedTooLate(word SiteStandings) bool {
	for _, d := range slices.Backward(word.Descriptions) {
		if d.EffectMs <= s.final.timeMs {
			recent := d.EffectMs > s.final.timeMs-outboxMs // before that, letters were missed too
			return recent && s.sites.hasBy(word.Site, s.final.timeMs) && s.sites.during(s.sites.places[word.Site], s.final.timeMs) != d.Site
		}
	}
	return false
}

// hearStandings makes a guest's standings those of its home, in all the seconds that are still open.
func (s *Sector) hearStandings(word SiteStandings) {
	if s.sites.check(word.Site) == nil || word.AsOf <= s.sites.list.Told[word.Site] {
		return
	}
	s.sites.list.Told = with(s.sites.list.Told, word.Site, word.AsOf)
	s.hearDescriptions(word)
	finalMs := s.final.timeMs
	s.sites.list.Standings = slices.DeleteFunc(slices.Clone(s.sites.list.Standings), func(set setting[Standing]) bool {
		// One that was set before the site moved stays, since a replay judges the site's scans by it.
		return set.Site == word.Site && set.EffectMs > finalMs && set.Logged.ClockMs >= s.sites.list.Guests[word.Site]
	})
	past, changes := Admitted, word.Changes
	for ; len(changes) > 0 && changes[0].EffectMs <= finalMs; changes = changes[1:] {
		past = changes[0].Standing
	}
	if past != s.sites.list.Standings.of(word.Site, finalMs, endOfLog) {
		s.stand(word.Site, past, finalMs+1000)
	}
	for _, change := range changes {
		s.stand(word.Site, change.Standing, change.EffectMs)
	}
}

// inferRelease admits a guest whose home has accepted a report since it last said that it would not. A home that has gone
// back to an earlier version, or to a backup, may never say so itself.
func (s *Sector) inferRelease(site string, timeMs int64) {
	barred := s.sites.list.Standings.of(site, secondOf(timeMs), endOfLog) != Admitted
	if barred && s.sites.isGuest(site, maxTimeMs) && timeMs-FutureMs > max(s.sites.list.Told[site]>>placeBits, s.sites.list.Guests[site]) {
		s.stand(site, Admitted, secondOf(timeMs))
	}
}

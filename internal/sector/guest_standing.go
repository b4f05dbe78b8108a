package sector

import "slices"

// A guest's standing is set in its home's log. Unlike a letter, word of it must never be given up. So the home does not
// send each change once: it says how things stand, again and again, and a sector goes by the newest that it has heard.

// SiteStandings is a site's recent and coming standings, as its home knew them at one record.
type SiteStandings struct {
	Site string `json:"site"`
	// AsOf is numbered like a letter, and so rises through the home's log.
	AsOf    int64            `json:"as_of"`
	Changes []StandingChange `json:"changes"` // in order of effect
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

// Standings returns those of each of the sector's own sites whose standing has ever been set.
func (r Roll) Standings() (all []SiteStandings) {
	places := map[string]int{}
	for _, set := range r.list.Standings {
		if r.check(set.Site) != nil {
			continue
		}
		if _, listed := places[set.Site]; !listed {
			places[set.Site], all = len(all), append(all, SiteStandings{Site: set.Site, AsOf: r.at.number()})
		}
		changes := &all[places[set.Site]].Changes
		if set.EffectMs <= lastFinalMs(r.at.ClockMs)-outboxMs {
			*changes = nil // the ones before are of no more use
		}
		*changes = append(*changes, StandingChange{set.Value, set.EffectMs})
	}
	return all
}

// hearStandings makes a guest's standings those of its home, in all the seconds that are still open.
func (s *Sector) hearStandings(word SiteStandings) {
	if s.sites.check(word.Site) == nil || word.AsOf <= s.sites.list.Told[word.Site] {
		return
	}
	s.sites.list.Told = with(s.sites.list.Told, word.Site, word.AsOf)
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

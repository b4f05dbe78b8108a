package desk

import (
	"context"
	"net/http"

	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// Contact is what a sector's log says of one of its sites.
type Contact struct {
	HeardMs  int64 `json:",omitempty"` // the time of its newest scan that counted
	Excluded bool  `json:",omitempty"` // by an administrator
	Hung     bool  `json:",omitempty"`
	Outage   bool  `json:",omitempty"` // the sector was down, and heard nobody
	Absent   bool  `json:",omitempty"` // at a past time: it had been removed, or was yet to be added
	// Site is how it was described at a past time, unless it had been removed.
	Site *coast.Site `json:",omitempty"`
	// Suspicion is why the audit held it suspect, if it did. It is given only for the past.
	Suspicion string `json:",omitempty"`
}

// Contacts gives the sites' contacts at a time, or at alerts.Now. It lacks those of which no log or history can tell.
func (d *Desk) Contacts(r *http.Request, atMs int64) map[string]Contact {
	all := map[string]Contact{}
	for _, found := range d.survey(r, question{Topic: contacts, AtMs: atMs}).bySector {
		for id, contact := range found.Contacts {
			if _, told := all[id]; !told || !contact.Absent { // it may then have been another sector's
				all[id] = contact
			}
		}
	}
	return all
}

func (d *Desk) findContacts(ctx context.Context, index int, cut *sector.Cut, atMs int64) (found findings, err error) {
	present, outage := cut, false
	if atMs != alerts.Now {
		cut, outage, err = d.watchedAt(ctx, index, atMs)
	}
	found.Contacts = map[string]Contact{}
	if outage {
		return d.findContactsInOutage(ctx, index, present, atMs)
	}
	if cut != nil {
		suspicions := map[string]string{}
		if atMs != alerts.Now {
			for _, site := range present.SitesHeard() {
				found.Contacts[site.ID] = Contact{Absent: true}
			}
			for _, audit := range cut.AuditShown() {
				if audit.Suspect {
					suspicions[audit.Site] = audit.Reason
				}
			}
		}
		for _, site := range cut.SitesHeard() {
			contact := Contact{HeardMs: site.HeardMs, Excluded: site.Excluded, Hung: site.Hung, Suspicion: suspicions[site.ID]}
			if atMs != alerts.Now && !site.Removed {
				contact.Site = &site.Site
			}
			contact.Absent = atMs != alerts.Now && site.Removed
			found.Contacts[site.ID] = contact
		}
	}
	return found, err
}

// findContactsInOutage lists the sites of the next second that is stored, since none of the outage's is.
func (d *Desk) findContactsInOutage(ctx context.Context, index int, present *sector.Cut, atMs int64) (found findings, err error) {
	next, err := d.firstStoredAfter(ctx, index, present, atMs)
	found.Contacts = map[string]Contact{}
	if next == nil || err != nil {
		return found, err
	}
	for _, site := range present.SitesHeard() {
		found.Contacts[site.ID] = Contact{Absent: true}
	}
	for _, site := range next.SitesHeard() {
		if !site.Removed {
			found.Contacts[site.ID] = Contact{Outage: true, Site: &site.Site}
		}
	}
	return found, nil
}

// firstStoredAfter returns the cut of an early snapshot after a time, or nil if none can be recomputed.
// The first snapshots may be of the outage's own seconds, which have no cut.
func (d *Desk) firstStoredAfter(ctx context.Context, index int, present *sector.Cut, timeMs int64) (*sector.Cut, error) {
	const mostSnapshots = 8
	for range mostSnapshots {
		memory, err := d.node.WatchAfter(ctx, index, timeMs)
		if memory == nil {
			return present, err
		}
		cut, _, err := d.watchedAt(ctx, index, memory.TimeMs)
		if cut != nil || err != nil {
			return cut, err
		}
		timeMs = max(timeMs, memory.TimeMs) + sector.RoundMs
	}
	return nil, nil
}

package sector

import (
	"cmp"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/remote"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// Late fixes go round the tracker, to package remote. A vessel's next may lie in any sector, so every sector is mailed them all, and
// shows the vessels that are drawn in its own waters. So nothing is handed over at a border, or in a division.
// Those whose mail it has missed are sent again: see missed_fixes.go.

// hasFixes reports whether any of a site's reports is a late fix, as all of a remote site's are.
func hasFixes(kind coast.Kind, scan *api.Scan) bool {
	if kind == coast.Remote {
		return true
	}
	for i := range scan.Tracks {
		if scan.Tracks[i].FixMs != 0 {
			return true
		}
	}
	return false
}

// sendOn mails a scan's new reports, after it has taken any late fixes out. It returns those that are for the tracker.
func (s *Sector) sendOn(place int, scan *api.Scan, judgements []Judgement, news []keyed, late bool) (fused []keyed) {
	if late {
		site := s.sites.during(place, scan.TimeMs)
		news, judgements = s.takeFixes(site, scan, judgements, news)
		if len(news) == 0 && site.Kind != coast.Remote { // late fixes do not show that a sensor watches its waters
			return nil
		}
	}
	s.send(place, scan, judgements, news, s.watch.hear(place, scan.TimeMs))
	return news
}

// takeFixes takes those among a scan's new reports. It returns the rest, and judgements in which only those are accepted.
func (s *Sector) takeFixes(site coast.Site, scan *api.Scan, judgements []Judgement, news []keyed) (rest []keyed, ofRest []Judgement) {
	fixes, ofRest := &api.Scan{Site: site.ID, TimeMs: scan.TimeMs}, slices.Clone(judgements)
	for _, k := range news {
		fix := scan.Tracks[k.place]
		if fix.FixMs == 0 && site.Kind != coast.Remote {
			rest = append(rest, k)
			continue
		}
		fix.FixMs = cmp.Or(fix.FixMs, scan.TimeMs)
		fixes.Tracks, ofRest[k.place] = append(fixes.Tracks, fix), duplicated
	}
	if len(fixes.Tracks) == 0 {
		return rest, ofRest
	}
	for calls := range slices.Chunk(s.callsAmong(fixes), api.MaxCalls) {
		s.takeHeardCalls(&api.Scan{Site: site.ID, TimeMs: scan.TimeMs, Calls: calls})
	}
	if s.enterFixes(fixes, true); len(s.layout.Sectors) > 1 {
		s.post.letters = append(s.post.letters, Letter{Number: s.now.number(), Site: site, Scan: fixes})
	}
	return rest, ofRest
}

// isOfFixes tells a letter that takeFixes has written.
func (l Letter) isOfFixes() bool { return len(l.Scan.Tracks) > 0 && l.Scan.Tracks[0].FixMs != 0 }

// enterFixes takes mail however late it is, since the vessel's next fix may be hours away. A final that still waits learns of it too.
func (s *Sector) enterFixes(fixes *api.Scan, own bool) {
	if fixes.TimeMs <= s.final.timeMs && s.now.ClockMs < s.resumedMs { // the snapshot has them
		return
	}
	scan := remote.ScanOf(fixes, s.now.ClockMs)
	scan.Own = own
	s.fixes = s.fixes.With(scan)
	for _, input := range s.post.waiting {
		if scan.SecondMs <= input.TimeMs {
			input.fixes = input.fixes.With(scan)
		}
	}
}

// remoteView leaves out the sites that are barred at a second.
func (s *Sector) remoteView(timeMs int64) remote.View {
	return remote.ViewOf(s.layout, s.index, s.barredAt(timeMs))
}

func (s *Sector) barredAt(timeMs int64) (barred []string) {
	for _, set := range s.sites.list.Standings {
		if set.Value != Admitted && s.sites.list.Standings.of(set.Site, timeMs, endOfLog) != Admitted {
			barred = append(barred, set.Site)
		}
	}
	return barred
}

// mayHaveFixes is false for a coast that then pays nothing for them. Mail may yet bring a waiting final the first.
func (s *Sector) mayHaveFixes(timeMs int64) bool {
	return s.fixes.At(timeMs) != nil || len(s.layout.Sectors) > 1
}

// knownIDs gives a step's new tracks the ids that their vessels have while they are remote, so that they keep them into cover.
// Only one sector may make an id. So among several, it is the one that shows the remote vessel, and not at a border or for an id with a title.
func (s *Sector) knownIDs(second *tracking.Second, fixes *remote.Lazy, titles func() reviewed) {
	timeMs, side, alone := second.TimeMs, s.side, len(s.layout.Sectors) == 1
	if !s.mayHaveFixes(timeMs) {
		return
	}
	view := s.remoteView(timeMs)
	second.Known = func(mmsi uint32, lat, lon float64) string {
		live := &api.Track{MMSI: mmsi, State: api.State{Lat: lat, Lon: lon}}
		id := fixes.Get().IDFor(live, timeMs, view, titles().LiveFixes)
		if _, titled := titles().Titles[id]; !alone && (titled || !side.Holds(lat, lon) || side.Shares(&live.State)) {
			return ""
		}
		return id
	}
}

// followShipsAbroad has the newest final keep what is known of the live ships of the whole coast, and tell the other sectors of its own.
// While that panics, the live fixes stay as they were.
func (s *Sector) followShipsAbroad(before func() reviewed, input *finalInput) {
	titles, tracks, side, sites, timeMs := s.final.border, s.final.tracks, s.side, s.sites, input.TimeMs
	view, requests, alone := s.remoteView(timeMs), s.post.Neighbours.fixRequests(), len(s.layout.Sectors) == 1
	s.final.border = sync.OnceValue(func() reviewed {
		next, expects := titles(), slices.ContainsFunc(input.Sites, func(site coast.Site) bool { return site.Kind == coast.Remote })
		next.Abroad, next.LiveFixes, next.ExpectsFixesUntilMs = before().Abroad.After(timeMs, input.notices), before().LiveFixes, before().ExpectsFixesUntilMs
		var listings []remote.Listing
		for _, notice := range input.notices {
			if listings = append(listings, notice.LiveFixes...); notice.ExpectsFixes {
				next.ExpectsFixesUntilMs = timeMs + remote.KeptMs
			}
		}
		_ = try(func() { // the sheet meets the same panic, and the cut tells of it
			register, shown := input.fixes.Get(), &api.Picture{}
			if expects || timeMs < next.ExpectsFixesUntilMs || !register.IsEmpty() {
				shown.Tracks = next.Own(side, timeMs, tracks())
			}
			next.LiveFixes = next.LiveFixes.After(timeMs, register, view, shown.EachTrack, listings)
		})
		if !alone && next.notice.From != "" {
			_ = try(func() {
				next.notice.FixPages = answerFixRequests(next.notice.From, input.notices, input.fixes.Get(), sites)
			})
			tellOfFixes(&next.notice, next.LiveFixes, requests, expects)
		}
		return next
	})
}

// tellOfFixes fills in every fifth notice. One that begins to answer a request lists the live fixes that were missed too.
func tellOfFixes(notice *border.Notice, live remote.LiveFixes, requests []border.FixRequest, expects bool) {
	afterMs := notice.TimeMs
	if notice.TimeMs%border.ListedEveryMs == 0 {
		notice.FixRequests, notice.ExpectsFixes, afterMs = requests, expects, afterMs-border.ListedEveryMs
	}
	for _, page := range notice.FixPages {
		if page.Request.From == 0 {
			afterMs = min(afterMs, page.Request.AfterMs-border.ListedEveryMs)
		}
	}
	notice.LiveFixes = live.ListAfter(afterMs)
}

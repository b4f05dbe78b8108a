package sector

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/remote"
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
	for calls := range slices.Chunk(s.newsAmong(callsAmong(fixes), scan.TimeMs), api.MaxCalls) {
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

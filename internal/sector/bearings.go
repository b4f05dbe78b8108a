package sector

import (
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/bearing"
	"coastpic/internal/coast"
	"coastpic/internal/pose"
)

// Bearings go round the tracker, to package bearing. Like calls they have a record of their own, which history keeps whole.
// The sector that accepts one mails it to all those that it may reach, and each holds it against its own tracks.

// BearingsOf returns the scan that is logged for another's sound bearings, or nil if there are none. The others go into the acknowledgement.
func BearingsOf(scan *api.Scan, ack *api.Acknowledgement) *api.Scan {
	var sound []api.Bearing
	for _, b := range scan.Bearings {
		if reason := b.Defect(); reason != "" {
			ack.Add(b.Label, api.Invalid, reason)
		} else if scan.Origin != nil && !scan.Origin.IsSound() {
			ack.Add(b.Label, api.Invalid, pose.Unsound)
		} else {
			sound = append(sound, b)
		}
	}
	if sound == nil {
		return nil
	}
	return &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Origin: scan.Origin, Bearings: sound}
}

// admitBearings judges a scan's bearings, and keeps those that it accepts.
func (s *Sector) admitBearings(scan *api.Scan) []Judgement {
	all := func(j Judgement) []Judgement { return slices.Repeat([]Judgement{j}, len(scan.Bearings)) }
	if s.sites.isGuest(scan.Site, s.now.ClockMs) {
		return all(ofMovedSite)
	}
	place, known := s.sites.placeFor(scan.Site, scan.TimeMs, s.now)
	if !known {
		return all(beforeItsSite)
	}
	site := s.sites.during(place, scan.TimeMs)
	if scan.Origin == nil && (site.Moving || site.Kind == coast.Remote) {
		return all(placelessBearing)
	}
	fresh := s.judgeFresh(site.ID, scan.TimeMs)
	standings, news := s.bearings.Judge(site.ID, s.entryOf(&site, scan))
	judgements := all(fresh)
	for i, standing := range standings {
		switch {
		case standing == bearing.Repeated:
			judgements[i] = duplicated
		case standing == bearing.Conflicting:
			judgements[i] = conflicting
		case standing == bearing.Surplus && fresh == inTime:
			judgements[i] = overBearings
		}
	}
	if fresh != inTime {
		return withoutRepeatsOf(news, scan, judgements, fresh)
	}
	if len(news.Bearings) == 0 {
		return judgements
	}
	if s.enterBearings(site.ID, news); scan.TimeMs <= s.final.timeMs || s.verdictsOnly { // replays differ in how much older they read
		return judgements
	}
	if site.Kind == coast.Finder { // a camera's bearings do not show that it watches its waters
		s.watch.hear(place, scan.TimeMs)
	}
	if len(s.layout.Sectors) > 1 {
		accepted := &api.Scan{Site: site.ID, TimeMs: scan.TimeMs, Origin: scan.Origin, Bearings: news.Bearings}
		s.post.letters = append(s.post.letters, Letter{Number: s.now.number(), Site: site, Scan: accepted})
	}
	return judgements
}

// withoutRepeatsOf is for a scan that does not count. A bearing that only repeats another of the same scan is no more saved than that is.
func withoutRepeatsOf(news bearing.Entry, scan *api.Scan, judgements []Judgement, refusal Judgement) []Judgement {
	for i, b := range scan.Bearings {
		if slices.ContainsFunc(news.Bearings, func(first api.Bearing) bool { return first.Label == b.Label }) {
			judgements[i] = refusal
		}
	}
	return judgements
}

func (s *Sector) entryOf(site *coast.Site, scan *api.Scan) bearing.Entry {
	return bearing.Entry{TimeMs: scan.TimeMs, Record: s.now.number(), LoggedMs: s.now.ClockMs, From: bearing.StandOf(site, scan.Origin), Bearings: scan.Bearings}
}

// readBearings takes a letter's, however late it is, since a line is shown for a minute.
func (s *Sector) readBearings(letter Letter) {
	if news := s.bearings.Lacking(letter.Site.ID, s.entryOf(&letter.Site, letter.Scan)); len(news.Bearings) > 0 {
		s.enterBearings(letter.Site.ID, news)
	}
}

// enterBearings lets a final that still waits learn of them too.
func (s *Sector) enterBearings(site string, e bearing.Entry) {
	if s.now.ClockMs < s.resumedMs { // the snapshot has them
		return
	}
	s.bearings = s.bearings.With(site, e)
	for _, input := range s.post.waiting {
		if e.TimeMs <= input.TimeMs {
			input.bearings = input.bearings.With(site, e)
		}
	}
}

// bearingsReach reports whether a letter's bearings may touch one of a layout's sectors.
func (l Letter) bearingsReach(layout *coast.Layout, index int) bool {
	from := bearing.StandOf(&l.Site, l.Scan.Origin)
	waters := layout.Waters(index, from.ReachM)
	return waters.Contains(from.Lat, from.Lon)
}

// addBearings gives a cut's pictures the lines of some book, which a final's mail may yet add to.
func (s *Sector) addBearings(c *Cut, book *bearing.Book) {
	if len(*book) == 0 && (!c.Final || len(s.layout.Sectors) == 1) {
		return
	}
	view, tiles := bearing.View{Layout: s.layout, Sector: s.index, Barred: s.barredAt(c.TimeMs)}, slices.Clone(c.Tiles)
	draw := sync.OnceValue(func() error {
		return try(func() {
			c.lines = book.SheetAt(c.TimeMs, view, func(yield func(*api.Track) bool) {
				for _, t := range tiles {
					(&api.Picture{Tracks: t.Tracks()}).EachTrack(yield)
				}
			})
		})
	})
	c.drawLines = draw
	for _, t := range tiles {
		drawTracks, since := t.Err, t.Since
		t.Err = func() error {
			if err := draw(); err != nil {
				return err
			}
			return drawTracks()
		}
		if since != nil {
			t.Since = func(revision int) News {
				return max(since(revision), c.newsOf(book.LoggedSince(CutMs(c.TimeMs, revision))))
			}
		}
	}
}

// linesIn returns a region's. If they could not be drawn, its tile's Err says so.
func (c *Cut) linesIn(region int) []api.BearingLine {
	if c.drawLines == nil || c.drawLines() != nil {
		return nil
	}
	return c.lines[region]
}

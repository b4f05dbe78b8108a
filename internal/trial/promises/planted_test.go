package promises

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sector"
)

// planted is a break in what a perfect cluster would have said, which its own promise must catch.
type planted struct {
	name    string
	promise Promise
	plant   func(*story)
}

var breaks = []planted{
	{"an acknowledged report is missing", NoneLost, func(s *story) { s.line(atHome).TimeMs = 0 }},
	{"a report is acknowledged in an outage", NoneWithoutQuorum, func(s *story) {
		s.faults = []Fault{{Kind: "kill", FromMs: s.run.StartMs + 3000, UntilMs: s.run.StartMs + 5000, NoMajority: true}}
	}},
	{"a region acknowledges in its own outage", NoneWithoutQuorum, func(s *story) {
		s.faults = []Fault{{Kind: "kill", FromMs: s.run.StartMs + 3000, UntilMs: s.run.StartMs + 5000, NoMajorityIn: []string{s.layout.Regions[1].ID}}}
	}},
	{"a repeat is accepted", NoneTwice, func(s *story) { s.line(withVerdict(api.Duplicate)).Verdict = api.Accepted }},
	{"a repeat is called accepted", NoneTwice, func(s *story) {
		counts := &s.post(func(p *post) bool { return p.ack.Counts.Duplicate > 0 }).ack.Counts
		counts.Accepted, counts.Duplicate = counts.Accepted+counts.Duplicate, 0
	}},
	{"a repeat is accepted in another region", NoneTwice, func(s *story) {
		line := *s.line(atHome)
		b := s.layout.Regions[len(s.lines)-1].Bounds
		line.Lat, line.Lon = (b.South+b.North)/2, (b.West+b.East)/2
		moved := post{scan: &api.Scan{Site: line.Site, TimeMs: line.TimeMs, Tracks: []api.Report{line.Report}}, atMs: line.LoggedMs}
		moved.ack.Add(line.Label, api.Accepted, "")
		s.posts, s.lines[len(s.lines)-1] = append(s.posts, moved), append(s.lines[len(s.lines)-1], line)
	}},
	{"a report feeds two tracks", NoneTwice, alter(0, func(p *api.Picture) { p.Tracks[1].Sources = p.Tracks[0].Sources })},
	{"a late report is accepted", NoneRefusedMerged, func(s *story) { s.line(withVerdict(api.Late)).Verdict = api.Accepted }},
	{"a repeat is called late after 119 s", NoneRefusedMerged, repeatLate(119_000)},
	{"a report that was sent 22 s late is accepted", TrueVerdicts, acceptAfterStandstill(0)},
	{"a doubt about the clock is too small to explain that", TrueVerdicts, acceptAfterStandstill(6000)},
	{"a late report is a source", NoneRefusedMerged, func(s *story) {
		late := s.line(withVerdict(api.Late))
		alter(0, func(p *api.Picture) {
			p.Tracks[0].Sources[0] = api.Source{Site: late.Site, Label: late.Label, TimeMs: late.TimeMs}
		})(s)
	}},
	{"a report's values change", NoneRefusedMerged, func(s *story) { s.line(atHome).Ve += 1e-9 }},
	{"a report in time is called late", TrueVerdicts, func(s *story) {
		p := s.post(func(p *post) bool { return p.ack.Counts.Late > 0 })
		p.atMs = p.scan.TimeMs + 8000
	}},
	{"a late report is not logged", TrueVerdicts, func(s *story) { s.line(withVerdict(api.Late)).TimeMs = 0 }},
	{"a report is accepted after 10 s", TrueVerdicts, func(s *story) { s.line(atHome).LoggedMs += 10_001 }},
	{"a sound report is called invalid", TrueVerdicts, func(s *story) {
		sound := api.Scan{Site: s.posts[0].scan.Site, TimeMs: s.run.StartMs + 2001, Tracks: s.posts[0].scan.Tracks[:1]}
		ack := api.Acknowledgement{}
		ack.Add(sound.Tracks[0].Label, api.Invalid, "")
		s.posts = append(s.posts, post{&sound, ack, sound.TimeMs + 100})
	}},
	{"an answer leaves a report out", TrueVerdicts, func(s *story) {
		s.post(func(p *post) bool { return p.ack.Counts.Accepted > 0 }).ack.Counts.Accepted--
	}},
	{"a replica has another picture", OneContent, func(s *story) {
		s.pictures = append(s.pictures, altered(s.picture(0), func(p *api.Picture) { p.Tracks[0].Existence /= 2 }))
	}},
	{"two replicas go on differing", DisputesUnserved, differFor(3000)},
	{"a takeover drops what was last acknowledged", TakeoversKeepAll, func(s *story) {
		lost := s.line(func(l *api.LoggedReport) bool { return atHome(l) && l.TimeMs > s.run.StartMs+3000 })
		s.faults, lost.TimeMs = []Fault{{FromMs: lost.LoggedMs + 100, UntilMs: lost.LoggedMs + 5000, TakenOver: true}}, 0
	}},
	{"a digest is not of its picture", OneContent, func(s *story) {
		p := s.picture(0)
		alter(0, func(*api.Picture) {})(s)
		s.picture(0).Digest = p.Digest[1:] + "0"
	}},
	{"history has another picture", OneContent, func(s *story) {
		s.recall = func(p *api.Picture) (*api.Picture, error) {
			return altered(p, func(p *api.Picture) { p.Tracks = nil }), nil
		}
	}},
	{"history denies a picture for a while", OneContent, func(s *story) {
		p := s.picture(0)
		s.denials = []denial{{pictureName{p.Region, p.TimeMs, 0}, "n2", p.TimeMs + 5000}}
	}},
	{"the compact stream lacks a track", OneContent, func(s *story) { s.redraw = func(p *api.Picture) { p.Tracks = p.Tracks[1:] } }},
	{"the compact stream misplaces a track", OneContent, func(s *story) { s.redraw = func(p *api.Picture) { p.Tracks[0].Lat += 0.001 } }},
	{"a replica exports other reports", OneContent, func(s *story) { s.secondNodeSkips = 1 }},
	{"a console goes back", NeverBack, func(s *story) { s.pictures = append(s.pictures, s.picture(0)) }},
	{"revision 0 is behind", NothingLeftOut, func(s *story) {
		p := s.picture(0)
		before := s.find(p.Region, p.TimeMs-3000, 0)
		alter(0, func(p *api.Picture) { p.Tracks = before.Tracks })(s)
	}},
	{"a later revision is behind", NothingLeftOut, func(s *story) {
		first := s.picture(0)
		alter(3, func(p *api.Picture) { p.Tracks = first.Tracks })(s)
	}},
	{"a log is ahead with no fault", NeverAhead, logAhead(400, 0)},
	{"a log is further ahead than most clocks", NeverAhead, logAhead(400, 300)},
	{"a log follows a leap that no site bears out", NeverAhead, logAhead(400, 30_000)},
	{"a log stays ahead once the clocks are right", NeverAhead, func(s *story) {
		logAhead(400, 400)(s)
		s.faults[0].UntilMs -= 5000
	}},
	{"revision 0 is behind while most clocks are ahead", NothingLeftOut, func(s *story) {
		logAhead(400, 400)(s)
		before := s.find(s.picture(0).Region, s.picture(0).TimeMs-1000, 0)
		alter(0, func(p *api.Picture) { p.Tracks = before.Tracks })(s)
	}},
	{"two regions have one id in revision 0", EachIDOnce, double(sameID)},
	{"two regions have one vessel in revision 0", EachVesselOnce, double(otherID)},
	{"a later revision has an id twice", EachIDOnce, alter(3, func(p *api.Picture) { p.Tracks[1].ID = p.Tracks[0].ID })},
	{"two regions' finals have one id", EachIDOnce, repeatAnID},
	{"a final that nobody saw has a neighbour's id", EachIDOnce, func(s *story) {
		repeatAnID(s)
		s.unseen = s.picture(sector.FinalRevision)
	}},
	{"two regions show one vessel under two ids", EachVesselOnce, func(s *story) {
		renamed := neighboursTrack(s)
		renamed.ID, renamed.Sources = "ANOTHER", slices.Clone(renamed.Sources)
		for i := range renamed.Sources {
			renamed.Sources[i].TimeMs -= 1000
		}
		alter(sector.FinalRevision, func(p *api.Picture) { p.Tracks = append(p.Tracks, renamed) })(s)
	}},
	{"one report feeds two regions' vessels", EachReportOnce, func(s *story) {
		shared := neighboursTrack(s).Sources[0]
		alter(sector.FinalRevision, func(p *api.Picture) { p.Tracks[0].Sources = append(p.Tracks[0].Sources, shared) })(s)
	}},
	{"a final is never made", Recovers, func(s *story) {
		lost := s.picture(sector.FinalRevision)
		s.pictures = slices.DeleteFunc(s.pictures, func(p *api.Picture) bool { return p == lost })
	}},
	{"every replica has the same wrong final", FinalsRecompute, alter(sector.FinalRevision, func(p *api.Picture) { p.Tracks[0].Lat += 1e-9 })},
	{"the tracks are 300 m off", Consistent, func(s *story) {
		for i, p := range s.pictures {
			s.pictures[i] = altered(p, func(p *api.Picture) {
				for k := range p.Tracks {
					p.Tracks[k].Lat += 0.0027
				}
			})
		}
	}},
	{"one track claims too much", AboveTheFloor, alter(0, func(p *api.Picture) {
		for k := range p.Tracks[0].Cov {
			p.Tracks[0].Cov[k] /= 10
		}
	})},
	{"a node has lost a note's act", NoActLost, relist(func(b *book) { b.Acts = b.Acts[:1] })},
	{"a node has another text", NoActLost, relist(func(b *book) { b.Acts[1].Text = "" })},
	{"a node does not show a note", NoActLost, relist(func(b *book) { b.Notes = nil })},
	{"a node has forgotten an acknowledgement", NoActLost, relist(func(b *book) { b.Alerts[0].Acknowledged = nil })},
	{"a node has lost an alert", OneSetOfAlerts, relist(func(b *book) { b.Alerts = nil })},
	{"a node has lost an alert since its list is complete", OneSetOfAlerts, relist(func(b *book) { b.Alerts, b.CompleteFromMs = nil, b.Alerts[0].RaisedMs })},
	{"a node says that it has left an alert out", WholeLists, relist(func(b *book) { b.Alerts, b.CompleteFromMs = nil, b.Alerts[0].RaisedMs+1 })},
	{"a node has an alert of its own", OneSetOfAlerts, relist(func(b *book) { b.Alerts = append(b.Alerts, api.Alert{ID: "A2"}) })},
	{"a node raised an alert later", OneSetOfAlerts, relist(func(b *book) { b.Alerts[0].RaisedMs += 1000 })},
	{"a node has not ended an alert", OneSetOfAlerts, relist(func(b *book) { b.Alerts[0].EndedMs = 0 })},
	{"history is gone", Recovers, func(s *story) {
		s.recall = func(*api.Picture) (*api.Picture, error) { return nil, errors.New("404") }
	}},
}

func TestEachPlantedBreakIsCaught(t *testing.T) {
	for _, promise := range allPromises {
		if !slices.ContainsFunc(slices.Concat(breaks, owedBreaks, fixBreaks, zoneBreaks), func(b planted) bool { return b.promise == promise }) {
			t.Errorf("plant a break of %q", promise)
		}
	}
	plantEach(t, perfectStory(t), breaks)
}

func plantEach(t *testing.T, perfect *story, breaks []planted) {
	before := perfect.clone().check(t)
	if !before.Safe() || !costOf(before).OnTime() {
		t.Fatalf("a perfect cluster fails:\n%s", Text(before))
	}
	for _, b := range breaks {
		t.Run(b.name, func(t *testing.T) {
			s := perfect.clone()
			b.plant(s)
			result := s.check(t)
			if result.finding(b.promise).Broken <= before.finding(b.promise).Broken || result.Passed() || slices.Contains(safety, b.promise) && result.Safe() ||
				slices.Contains(owedAtAnyPace, b.promise) && result.Sound() {
				t.Errorf("%q was not found broken:\n%s", b.promise, Text(result))
			}
		})
	}
}

func TestEachMissedDeadlineIsShownApartFromSafety(t *testing.T) {
	perfect := perfectStory(t)
	for name, plant := range map[string]func(*story){
		"a picture is 2 s late": func(s *story) { s.held = s.picture(0) },
		"a final is 2 s late":   func(s *story) { s.held = s.picture(sector.FinalRevision) },
		"late reports show only in the final": func(s *story) {
			s.unsent = func(p *api.Picture) bool { return p.TimeMs == s.picture(0).TimeMs && p.Revision > 0 && !p.Final }
		},
		"a second is never revised": func(s *story) {
			s.unsent = func(p *api.Picture) bool { return p.TimeMs == s.picture(0).TimeMs && p.Revision > 0 }
		},
		"a region is never sent": func(s *story) {
			s.unsent = func(p *api.Picture) bool { return p.Region == s.picture(0).Region }
		},
		"a second is skipped": func(s *story) {
			skipped := s.picture(0)
			s.pictures = slices.DeleteFunc(s.pictures, func(p *api.Picture) bool { return p == skipped })
		},
		"a scan sent in time is never taken": func(s *story) {
			lost := api.Scan{Site: s.posts[0].scan.Site, TimeMs: s.run.StartMs + 2001, Tracks: s.posts[0].scan.Tracks[:1]}
			ack := api.Acknowledgement{}
			ack.Add(lost.Tracks[0].Label, api.Retry, "")
			s.posts = append(s.posts, post{&lost, ack, lost.TimeMs + 100})
		},
	} {
		s := perfect.clone()
		plant(s)
		if result := s.check(t); !result.Safe() || costOf(result).OnTime() {
			t.Errorf("%s:\n%s", name, Text(result))
		}
	}
}

func TestAReportFromAClockThatIsAheadIsSoughtBeyondTheEnd(t *testing.T) {
	s := perfectStory(t)
	scan := *s.post(func(p *post) bool { return p.ack.Counts.Accepted > 0 }).scan
	scan.TimeMs, scan.Tracks = s.run.EndMs+sector.FutureMs, scan.Tracks[:1]
	last := post{scan: &scan, atMs: s.run.EndMs}
	last.ack.Add(scan.Tracks[0].Label, api.Accepted, "")
	s.posts = append(s.posts, last)
	if s.check(t).finding(NoneLost).Kept() {
		t.Error("no export has it, and it was not missed")
	}
	region := s.layout.Locate(scan.Tracks[0].Lat, scan.Tracks[0].Lon)
	s.lines[region] = append(s.lines[region], api.LoggedReport{Site: scan.Site, TimeMs: scan.TimeMs, Report: scan.Tracks[0], LoggedMs: last.atMs, Verdict: api.Accepted})
	if row := s.check(t).finding(NoneLost); !row.Kept() {
		t.Errorf("history has it, but: %q", row.Examples)
	}
}

func TestARunInWhichNothingHappensFails(t *testing.T) {
	perfect := perfectStory(t)
	silent := &story{layout: perfect.layout, run: perfect.run, lines: make([][]api.LoggedReport, len(perfect.lines))}
	if result := silent.check(t); result.Safe() {
		t.Errorf("it passed:\n%s", Text(result))
	}
}

// differFor has a second replica serve other live pictures, from the middle of the run.
func differFor(lastingMs int64) func(*story) {
	return func(s *story) {
		first := s.picture(0)
		for timeMs := first.TimeMs; timeMs <= first.TimeMs+lastingMs; timeMs += 1000 {
			s.pictures = append(s.pictures, altered(s.find(first.Region, timeMs, 0), func(p *api.Picture) { p.Tracks[0].Existence /= 2 }))
		}
	}
}

// repeatLate sends an accepted report again, and has it called late.
func repeatLate(afterMs int64) func(*story) {
	return func(s *story) {
		line := *s.line(atHome)
		line.LoggedMs, line.Verdict = line.TimeMs+afterMs, api.Late
		s.add(line, line.LoggedMs)
	}
}

// acceptAfterStandstill has a log whose clock is behind accept an old report.
func acceptAfterStandstill(doubtMs int64) func(*story) {
	return func(s *story) {
		line := *s.line(atHome)
		line.Label = "old"
		s.add(line, line.TimeMs+22_000).ack.ClockDoubtMs = doubtMs
	}
}

// logAhead has each answer come before its stamp, by the observer's clock.
func logAhead(aheadMs, mostClocksAheadMs int64) func(*story) {
	return func(s *story) {
		for i := range s.posts {
			s.posts[i].atMs -= aheadMs
		}
		s.faults = []Fault{{Kind: "clock ahead", UntilMs: s.run.EndMs, MostAheadMs: mostClocksAheadMs}}
	}
}

func TestALogMayBeAsFarAheadAsMostClocks(t *testing.T) {
	s := perfectStory(t)
	logAhead(400, 400)(s)
	if result := s.check(t); !result.Safe() {
		t.Error(Text(result))
	}
}

// add has a report sent and logged, of which the pictures know nothing.
func (s *story) add(line api.LoggedReport, sentMs int64) *post {
	sent := post{scan: &api.Scan{Site: line.Site, TimeMs: line.TimeMs, Tracks: []api.Report{line.Report}}, atMs: sentMs}
	sent.ack.Add(line.Label, line.Verdict, "")
	region := s.layout.RegionAt(0, line.Lat, line.Lon)
	s.posts, s.lines[region] = append(s.posts, sent), append(s.lines[region], line)
	return &s.posts[len(s.posts)-1]
}

func TestVerdictsThatTheContractAllowsRaiseNoAlarm(t *testing.T) {
	s := perfectStory(t)
	repeatLate(121_000)(s)
	acceptAfterStandstill(20_000)(s)
	if result := s.check(t); !result.finding(NoneRefusedMerged).Kept() || !result.finding(TrueVerdicts).Kept() {
		t.Error(Text(result))
	}
}

func costOf(r *Result) Cost {
	costs := map[string]Cost{}
	r.addCosts(costs)
	return costs[r.blame(0)]
}

func atHome(l *api.LoggedReport) bool { return withVerdict(api.Accepted)(l) }

func withVerdict(v api.Verdict) func(*api.LoggedReport) bool {
	return func(l *api.LoggedReport) bool { return l.Verdict == v }
}

func neighboursTrack(s *story) api.Track {
	return s.find(s.layout.Regions[1].ID, s.picture(0).TimeMs, sector.FinalRevision).Tracks[0]
}

func repeatAnID(s *story) {
	id := neighboursTrack(s).ID
	alter(sector.FinalRevision, func(p *api.Picture) { p.Tracks[0].ID = id })(s)
}

func relist(change func(*book)) func(*story) { return func(s *story) { s.secondBook = change } }

// alter changes one picture, on every node.
func alter(revision int, change func(*api.Picture)) func(*story) {
	return func(s *story) {
		p := s.picture(revision)
		s.pictures[slices.Index(s.pictures, p)] = altered(p, change)
	}
}

func altered(p *api.Picture, change func(*api.Picture)) *api.Picture {
	binary, _ := p.AppendBinary(nil)
	other := new(api.Picture)
	_ = other.UnmarshalBinary(binary)
	change(other)
	other.Seal()
	return other
}

// teller is a node that answers from a story.
type teller struct {
	*story
	skips   int // lines at the start of each region's log
	falsify func(*book)
}

func (n teller) Book(context.Context, int64) (book, error) {
	b := n.book()
	if n.falsify != nil {
		n.falsify(&b)
	}
	return b, nil
}

func (teller) Mail(context.Context, string, int64, int64, func(io.Reader) error) error { return nil }

func (n teller) Admits(context.Context, string) (bool, error) { return n.admitsInTheEnd, nil }

func (teller) Divisions(context.Context) ([]client.Division, error) { return nil, nil }

func (n teller) Export(_ context.Context, id string, fromMs, toMs int64, read func(io.Reader) error) error {
	index, _ := n.layout.RegionIndex(id)
	var text []byte
	for _, line := range n.lines[index][min(n.skips, len(n.lines[index])):] {
		if fromMs <= line.TimeMs && line.TimeMs <= toMs {
			text = append(line.AppendJSON(text), '\n')
		}
	}
	return read(bytes.NewReader(text))
}

func (n teller) Changes(context.Context, string) (changes api.Changes, _ error) {
	for _, site := range n.layout.Coast.Sites {
		changes.FirstSites = append(changes.FirstSites, site.Public())
	}
	return changes, nil
}

func (n teller) Picture(_ context.Context, id string, timeMs int64, revision int) (*api.Picture, error) {
	p := n.find(id, timeMs, revision)
	if p == nil {
		return nil, &client.StatusError{Status: 404}
	} else if n.recall != nil {
		return n.recall(p)
	}
	return p, nil
}

package promises

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

// story is all that a cluster said in one run, in a form that a test can falsify.
type story struct {
	layout   *coast.Layout
	run      truth.Run
	truths   []*truth.Second
	posts    []post
	pictures []*api.Picture       // as one console got them, each at the time of its cut
	lines    [][]api.LoggedReport // by region

	ordinary        bool                    // the console reads no revisions
	held            *api.Picture            // comes 2 s after its cut
	unsent          func(*api.Picture) bool // to the console
	unseen          *api.Picture            // is only in history
	recall          func(*api.Picture) (*api.Picture, error)
	redraw          func(*api.Picture) // changes what the compact stream has
	secondNodeSkips int
	faults          []Fault
	secondBook      func(*book) // changes what the second node lists
	alerts          []api.Alert // beside the one that every story has
	zones           []api.Zone  // of the coast file
	freshSkips      int         // as secondNodeSkips, for an export of the present
	admissions      []bool      // of a revoked token by one node, during the run
	admitsInTheEnd  bool
	denials         []denial
	trails          []trail
}

type post struct {
	scan *api.Scan
	ack  api.Acknowledgement
	atMs int64
}

// perfectStory runs the sector of a small coast without a network.
func perfectStory(t *testing.T) *story { return storyIn(t, "faults", 24) }

// plannedAct is logged just after the cut of revision 0 of some second of a story.
type plannedAct struct {
	second int64
	act    api.Act
}

func storyIn(t *testing.T, name string, seconds int, acts ...plannedAct) *story {
	return storyWithOutages(t, name, seconds, func(int64) bool { return false }, acts...)
}

// storyWithOutages leaves out the scans that arrive in some seconds of the story.
func storyWithOutages(t *testing.T, name string, seconds int, isOut func(second int64) bool, acts ...plannedAct) *story {
	small, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	small.DurationS = seconds
	sim, err := simulate.New(small, simulate.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := &story{layout: coast.NewLayout(sim.Coast()), run: sim.Truth()}
	s.lines = make([][]api.LoggedReport, len(s.layout.Regions))
	state, tickMs := sector.New(s.layout, 0), s.run.StartMs-2000
	tickUntil := func(untilMs int64) {
		for ; tickMs <= untilMs; tickMs = sector.NextCutMs(tickMs) {
			s.apply(state, tickMs, nil)
			for _, planned := range acts {
				if tickMs == sector.CutMs(s.run.StartMs+1000*planned.second, 0) {
					state.Apply(tickMs, sector.Record{Act: &planned.act})
				}
			}
		}
	}
	for step, more := sim.Next(); more && step.Truth.TimeMs <= s.run.EndMs; step, more = sim.Next() {
		s.truths = append(s.truths, &step.Truth)
		for i := range step.Arrivals {
			p := post{scan: &step.Arrivals[i].Scan, atMs: step.Arrivals[i].ReceivedMs}
			if tickUntil(p.atMs); isOut((p.atMs - s.run.StartMs) / 1000) {
				continue
			}
			sound, _ := sector.Screen(s.layout.Coast.Bounds, p.scan, &p.ack)
			for k, verdict := range s.apply(state, p.atMs, sound) {
				p.ack.Add(sound.Tracks[k].Label, verdict, "")
			}
			s.posts = append(s.posts, p)
		}
	}
	tickUntil(s.run.EndMs)
	return s
}

func (s *story) apply(state *sector.Sector, atMs int64, scan *api.Scan) []api.Verdict {
	outcome := state.Apply(atMs, sector.Record{Scan: scan})
	for i, verdict := range outcome.Verdicts {
		region := s.layout.RegionAt(0, scan.Tracks[i].Lat, scan.Tracks[i].Lon)
		s.lines[region] = append(s.lines[region], api.LoggedReport{Site: scan.Site, TimeMs: scan.TimeMs, Report: scan.Tracks[i], LoggedMs: atMs, Verdict: verdict})
	}
	for _, cut := range outcome.Cuts {
		for _, tile := range cut.Tiles {
			if p, _ := tile.Picture(); cut.TimeMs > s.run.StartMs {
				s.pictures = append(s.pictures, p)
			}
		}
	}
	return outcome.Verdicts
}

func (s *story) clone() *story {
	other := *s
	other.posts, other.pictures, other.lines = slices.Clone(s.posts), slices.Clone(s.pictures), nil
	for _, lines := range s.lines {
		other.lines = append(other.lines, slices.Clone(lines))
	}
	return &other
}

// check tells the story to the checker.
func (s *story) check(t *testing.T) *Result {
	r, g := newRecord(s.layout, s.run.StartMs, shelfFor(t)), newGrader(s.layout, s.run)
	r.endMs, r.trails, r.denials = s.run.EndMs, s.trails, s.denials
	r.watching(0, s.layout.Coast.Bounds, !s.ordinary)
	for _, second := range s.truths {
		g.truth(second)
		r.voyages.note(s.layout, second)
	}
	for _, p := range s.posts {
		r.sending(p.scan, p.atMs)
		g.sending(p.scan, p.atMs)
		r.answered(p.scan, &p.ack, p.atMs)
		g.answered(p.scan, &p.ack, p.atMs)
	}
	for _, p := range s.pictures {
		atMs := sector.CutMs(p.TimeMs, p.Revision)
		if p == s.unseen {
			continue
		} else if p == s.held {
			atMs += 2000
		}
		if s.unsent == nil || !s.unsent(p) {
			header := compact.Header{Region: p.Region, TimeMs: p.TimeMs, Version: p.Version, Revision: p.Revision}
			r.shown(0, header, atMs)
			r.drawn(0, header, s.draw(p))
		}
		r.served(p, "n1", atMs)
		g.picture(p)
	}
	fresh := s.post(func(p *post) bool {
		return p.ack.Counts.Accepted > 0 && s.layout.Locate(p.scan.Tracks[0].Lat, p.scan.Tracks[0].Lon) == 0
	})
	if fresh != nil {
		r.exportFresh(t.Context(), "n1", teller{story: s, skips: s.freshSkips}, fresh.scan, fresh.atMs)
	}
	r.revoked.add(token{ID: "revoked"})
	for _, admitted := range s.admissions {
		r.revoked.tried(attempt{"n1", "revoked"}, admitted)
	}
	watch := s.book()
	r.logbook.listed("n1", watch.Alerts)
	for _, act := range watch.Acts {
		r.logbook.confirm(act, new(act.Signature()))
	}
	nodes := map[string]keeper{"n1": teller{story: s}, "n2": teller{s, s.secondNodeSkips, s.secondBook}}
	result := audit{record: r, nodes: nodes, findings: newFindings()}.run(t.Context(), g)
	result.AddFaults(s.faults)
	return result
}

func (s *story) draw(p *api.Picture) (drawn []byte) {
	if s.redraw != nil && len(p.Tracks) > 0 {
		p = altered(p, s.redraw)
	}
	for i := range p.Tracks {
		drawn = compact.AppendTrack(drawn, &p.Tracks[i], p.TimeMs)
	}
	return drawn
}

// book has one alert, which was acknowledged, and a note.
func (s *story) book() book {
	seen := api.Act{ID: "seen", Kind: api.Acknowledge, By: "kim", EffectMs: s.run.StartMs + 5000, Operation: api.Operation{Alert: "A1"}}
	note := api.Act{ID: "noted", Kind: api.PutNote, By: "kim", EffectMs: s.run.StartMs + 6000, Operation: api.Operation{Text: "boarded"}}
	return book{
		Acts:   []api.Act{seen, note},
		Alerts: append([]api.Alert{{ID: "A1", Kind: api.AlertZone, RaisedMs: s.run.StartMs + 3000, EndedMs: s.run.StartMs + 9000, Acknowledged: new(seen.Signature())}}, s.alerts...),
		Zones:  s.zones,
		Notes:  []api.Note{{Track: "T1", Text: note.Text, Signature: note.Signature()}},
	}
}

func (s *story) line(wanted func(*api.LoggedReport) bool) *api.LoggedReport {
	for _, lines := range s.lines {
		for i := range lines {
			if wanted(&lines[i]) {
				return &lines[i]
			}
		}
	}
	panic("the story has no such line: lengthen it")
}

func (s *story) post(wanted func(*post) bool) *post {
	if at := slices.IndexFunc(s.posts, func(p post) bool { return wanted(&p) }); at >= 0 {
		return &s.posts[at]
	}
	return nil
}

// picture returns a revision of the first region, from the middle of the run.
func (s *story) picture(revision int) *api.Picture {
	return s.find(s.layout.Regions[0].ID, s.run.StartMs+10_000, revision)
}

func (s *story) find(id string, timeMs int64, revision int) *api.Picture {
	for _, p := range s.pictures {
		if p.Region == id && p.TimeMs == timeMs && p.Revision == revision {
			return p
		}
	}
	return nil
}

func shelfFor(t *testing.T) *shelf {
	s, err := newShelf()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

package promises

import (
	"maps"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
	"coastpic/internal/region"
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
	seams    map[int][]seamLine   // by region
	cuts     []*region.Cut        // that are not yet among the pictures

	ordinary        bool                    // the console reads no revisions
	held            *api.Picture            // comes 2 s after its cut
	unsent          func(*api.Picture) bool // to the console
	unseen          *api.Picture            // is only in history
	recall          func(*api.Picture) (*api.Picture, error)
	secondNodeSkips int
	faults          []Fault
}

type post struct {
	scan *api.Scan
	ack  api.Acknowledgement
	atMs int64
}

// perfectStory runs the regions of a small coast without a network.
func perfectStory(t *testing.T) *story { return tell(t, 24, 0) }

// splitStory has the first region split, late enough for the new one to get early copies, and goes on for
// longer than a console may be left waiting.
func splitStory(t *testing.T) *story { return tell(t, 145, 45) }

func tell(t *testing.T, seconds int, splitAtS int64) *story {
	small, err := scenario.Load("faults")
	if err != nil {
		t.Fatal(err)
	}
	small.DurationS = seconds
	sim, err := simulate.New(small, simulate.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := &story{layout: coast.NewLayout(sim.Coast()), run: sim.Truth(), seams: map[int][]seamLine{}}
	if splitAtS > 0 {
		s.split(t, s.run.StartMs+1000*splitAtS)
	}
	var regions []*region.Region
	tickMs := s.run.StartMs - 2000
	for i := range s.layout.Regions {
		regions, s.lines = append(regions, region.New(coast.NewLayout(sim.Coast()), i)), append(s.lines, nil)
		regions[i].Apply(tickMs, region.Record{Splits: &s.layout.Splits})
	}
	tickUntil := func(untilMs int64) {
		for ; tickMs <= untilMs; tickMs = region.NextCutMs(tickMs) {
			for i := range regions {
				s.apply(regions, tickMs, region.Part{Region: i})
			}
			s.publish(regions, tickMs)
		}
	}
	for step, more := sim.Next(); more && step.Truth.TimeMs <= s.run.EndMs; step, more = sim.Next() {
		s.truths = append(s.truths, &step.Truth)
		for i := range step.Arrivals {
			p := post{scan: &step.Arrivals[i].Scan, atMs: step.Arrivals[i].ReceivedMs}
			tickUntil(p.atMs)
			parts, _ := region.Route(s.layout, p.scan, &p.ack)
			for _, home := range parts {
				verdicts := s.apply(regions, p.atMs, home)
				for k, verdict := range verdicts {
					p.ack.Add(home.Record.Scan.Tracks[k].Label, verdict, "")
				}
				for _, margin := range region.Copies(s.layout, home, verdicts) {
					s.apply(regions, p.atMs, margin)
				}
			}
			s.posts = append(s.posts, p)
		}
	}
	tickUntil(s.run.EndMs)
	return s
}

// split halves the first region.
func (s *story) split(t *testing.T, afterMs int64) {
	b := s.layout.Regions[0].Bounds
	seam := coast.Seam{ByLat: true, At: (b.South + b.North) / 2}
	var err error
	if s.layout, err = s.layout.With(s.layout.Splits.Plan(coast.Split{Seam: seam, AfterMs: afterMs})); err != nil {
		t.Fatal(err)
	}
}

func (s *story) apply(regions []*region.Region, atMs int64, part region.Part) []api.Verdict {
	verdicts, cuts := regions[part.Region].Apply(atMs, part.Record)
	if h, settled := part.Record.Handover, part.Record.Settlement; h != nil || settled != nil && settled.Amends() {
		s.seams[part.Region] = append(s.seams[part.Region], seamLine{h, settled, atMs})
	}
	for i, verdict := range verdicts {
		scan := part.Record.Scan
		s.lines[part.Region] = append(s.lines[part.Region], api.LoggedReport{
			Site: scan.Site, TimeMs: scan.TimeMs, Report: scan.Tracks[i], LoggedMs: atMs, Verdict: verdict, Copy: part.Record.Copy,
		})
	}
	s.cuts = append(s.cuts, cuts...)
	return verdicts
}

// publish takes the cuts that all regions have made at one time.
func (s *story) publish(regions []*region.Region, atMs int64) {
	cuts := s.cuts
	s.cuts = nil
	finals := slices.DeleteFunc(slices.Clone(cuts), func(cut *region.Cut) bool { return !cut.Final })
	region.Settle(finals, func(settlement region.Part) { s.apply(regions, atMs, settlement) })
	for _, cut := range cuts {
		if cut.TimeMs > s.run.StartMs && (cut.Final || cut.Revision == 0 || len(s.layout.Splits.List) == 0) {
			p, _ := cut.Picture()
			s.pictures = append(s.pictures, p)
		}
		if cut.Final {
			for _, handed := range cut.Handovers() {
				s.apply(regions, atMs, handed)
				if receipt, needed := handed.Receipt(); needed {
					s.apply(regions, atMs, receipt)
				}
			}
		}
	}
}

func (s *story) clone() *story {
	other := *s
	other.posts, other.pictures, other.lines = slices.Clone(s.posts), slices.Clone(s.pictures), nil
	other.seams = maps.Clone(s.seams)
	for _, lines := range s.lines {
		other.lines = append(other.lines, slices.Clone(lines))
	}
	return &other
}

// check tells the story to the checker.
func (s *story) check(t *testing.T) *Result {
	r, g := newRecord(s.layout, s.run.StartMs), newGrader(s.layout, s.run)
	r.endMs = s.run.EndMs
	r.watching(0, s.layout.Coast.Bounds, !s.ordinary && len(s.layout.Splits.List) == 0) // a split's story is long, and has no revisions
	for _, second := range s.truths {
		g.truth(second)
	}
	for _, p := range s.posts {
		r.sending(p.scan, p.atMs)
		g.sending(p.scan, p.atMs)
		r.answered(p.scan, &p.ack, p.atMs)
		g.answered(p.scan, &p.ack, p.atMs)
	}
	for _, p := range s.pictures {
		atMs := region.CutMs(p.TimeMs, p.Revision)
		if p == s.unseen {
			continue
		} else if p == s.held {
			atMs += 2000
		}
		if s.unsent == nil || !s.unsent(p) {
			r.shown(0, compact.Header{Region: p.Region, TimeMs: p.TimeMs, Version: p.Version, Revision: p.Revision}, atMs)
		}
		r.served(p, "n1", atMs)
		g.picture(p)
	}
	nodes := map[string]keeper{"n1": teller{s, 0}, "n2": teller{s, s.secondNodeSkips}}
	result := audit{record: r, nodes: nodes, findings: newFindings()}.run(t.Context(), g)
	result.AddFaults(s.faults)
	return result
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
	return &s.posts[slices.IndexFunc(s.posts, func(p post) bool { return wanted(&p) })]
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

package promises

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

var fixBreaks = []planted{
	{"a remote vessel is left out", FixesShown, alterRemote(func(p *api.Picture, at int) { p.Tracks = slices.Delete(p.Tracks, at, at+1) })},
	{"a remote vessel seems newer than its fix", FixesShown, alterRemote(func(p *api.Picture, at int) { p.Tracks[at].SeenMs = p.TimeMs })},
	{"a remote vessel lacks its newest fix", FixesShown, alterRemote(func(p *api.Picture, at int) { p.Tracks[at].SeenMs -= 1000 })},
	{"a remote vessel is shown twice", FixesShown, alterRemote(func(p *api.Picture, at int) {
		p.Tracks = append(p.Tracks, p.Tracks[at])
		otherID(&p.Tracks[at])
	})},
}

// alterRemote changes the last final that has a remote vessel.
func alterRemote(change func(p *api.Picture, at int)) func(*story) {
	return func(s *story) {
		for i, p := range slices.Backward(s.pictures) {
			at := slices.IndexFunc(p.Tracks, func(t api.Track) bool { return t.Flags&api.Remote != 0 })
			if at >= 0 && p.Revision == sector.FinalRevision {
				s.pictures[i] = altered(p, func(p *api.Picture) { change(p, at) })
				return
			}
		}
		panic("the story has no remote vessel")
	}
}

func TestEachPlantedBreakOfALateFixIsCaught(t *testing.T) {
	perfect := storyIn(t, "offshore", 40)
	if row := perfect.clone().check(t).finding(FixesShown); row.Broken > 0 || row.Examined == 0 {
		t.Fatalf("a perfect cluster has %+v", row)
	}
	plantEach(t, perfect, fixBreaks)
}

func TestARemoteVesselsTrailIsOwedNoPointBetweenItsFixes(t *testing.T) {
	s := storyIn(t, "offshore", 40)
	alterRemote(func(p *api.Picture, at int) {
		s.trails = []trail{{id: p.Tracks[at].ID, span: span{p.TimeMs, p.TimeMs}}}
	})(s)
	if row := s.check(t).finding(WholeTrails); row.Broken > 0 {
		t.Errorf("%q", row.Examples)
	}
}

// E-1003: the checker had stopped asking for these.
func TestARemoteVesselsTrailIsOwedAPointForEachFix(t *testing.T) {
	const mmsi, cameMs = 235000001, 1_800_000_000_000
	r := &record{startMs: cameMs, fixes: map[uint32][]lateFix{mmsi: {{cameMs - 1200_000, cameMs}, {cameMs - 600_000, cameMs}}}}
	both := []api.TrailPoint{{TimeMs: cameMs - 1200_000}, {TimeMs: cameMs - 600_000}}
	for name, c := range map[string]struct {
		trail
		broken int
	}{
		"both":                    {trail{Points: both}, 0},
		"only the newest":         {trail{Points: both[1:]}, 1},
		"one when they came":      {trail{Points: []api.TrailPoint{{TimeMs: cameMs}}}, 2},
		"none, and says why":      {trail{Gaps: []api.TrailGap{{FromMs: cameMs, ToMs: cameMs, Why: api.NotKept}}}, 0},
		"none, for the wrong gap": {trail{Gaps: []api.TrailGap{{ToMs: cameMs - 1000, Why: api.NotKept}}}, 2},
	} {
		f := newFindings()
		c.mmsi, c.span = mmsi, span{cameMs - fixShownForMs, cameMs + 20_000}
		r.checkFixesIn(&c.trail, f)
		if row := f.all[slices.Index(allPromises, WholeTrails)]; row.Broken != c.broken {
			t.Errorf("%s: %+v", name, row)
		}
	}
}

// E-2363: once a final had been missed, any seen_ms up to that second passed as a live track's.
func TestOnlyAVesselThatWasReportedLiveMayBeNewerThanItsFix(t *testing.T) {
	const mmsi, cameMs = 235000001, 1_800_000_000_000
	for broken, wasLive := range []bool{true, false} {
		r := &record{startMs: cameMs, fixes: map[uint32][]lateFix{mmsi: {{cameMs - 600_000, cameMs}}}, reportedLive: map[uint32]bool{mmsi: wasLive}}
		f, shown := newFindings(), map[uint32][]fixedTrack{mmsi: {{mmsi, cameMs, api.Remote}}}
		r.checkFixesAt(cameMs+20_000, shown, &cover{unsureMs: cameMs + 10_000}, f)
		if row := f.all[slices.Index(allPromises, FixesShown)]; row.Broken != broken {
			t.Errorf("reported live: %v: %+v", wasLive, row)
		}
	}
}

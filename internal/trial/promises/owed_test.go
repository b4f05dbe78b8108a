package promises

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// owedBreaks need a story in which the finals go on until ids have come of age.
var owedBreaks = []planted{
	{"a gap with no fault", EverySecond, shed(10)},
	{"a gap under a single fault", EverySecond, func(s *story) {
		shed(10)(s)
		s.faults = []Fault{{Kind: "kill", FromMs: s.run.StartMs + 5000, UntilMs: s.run.StartMs + 8000}}
	}},
	{"one region lacks a revision 0 after two faults", EverySecond, func(s *story) {
		lost := s.picture(0)
		s.pictures, s.faults = slices.DeleteFunc(s.pictures, func(p *api.Picture) bool { return p == lost }), s.twoFaults()
	}},
	{"a revision leaves a vessel out", NoLabelLeftOut, alter(3, func(p *api.Picture) { p.Tracks = p.Tracks[:len(p.Tracks)/2] })},
	{"a revision leaves labels out", NoLabelLeftOut, alter(3, func(p *api.Picture) {
		for i := range p.Tracks {
			p.Tracks[i].Sources = p.Tracks[i].Sources[:1]
		}
	})},
	{"a receiver's reports are never shown", BroadcastsShown, func(s *story) {
		sites := s.layout.Coast.Sites
		receiver := sites[slices.IndexFunc(sites, func(site coast.Site) bool { return site.Kind == coast.AIS })].ID
		s.alterTracks(func(_ *api.Picture, t *api.Track) {
			t.Sources = slices.DeleteFunc(t.Sources, func(one api.Source) bool { return one.Site == receiver })
		})
	}},
	{"no dark vessel is ever shown", VesselsShown, func(s *story) {
		for i, p := range s.pictures {
			s.pictures[i] = altered(p, func(p *api.Picture) {
				p.Tracks = slices.DeleteFunc(p.Tracks, func(t api.Track) bool { return t.MMSI == 0 })
			})
		}
	}},
	{"a trail lacks a second", WholeTrails, trailWithout(7)},
	{"a trail lacks its first second", WholeTrails, trailWithout(5)},
	{"a trail lists another gap than it has", WholeTrails, trailWithout(7, 8)},
	{"a trail denies that a second showed its vessel", WholeTrails, func(s *story) {
		trailWithout(7, 7)(s)
		s.trails[0].Gaps[0].Why = api.NotShown
	}},
	{"an id changes without was", IDsLast, renameForGood(false)},
	{"an id changes with no gap, and only maybe_was says so", IDsLast, func(s *story) {
		renameForGood(true)(s)
		s.alterTracks(func(_ *api.Picture, t *api.Track) {
			if t.ID == "ANOTHER" {
				t.Was, t.MaybeWas = nil, t.Was
			}
		})
	}},
	{"one final drops a vessel", NoneDropped, vanish},
	{"a final says unheard with no fault", FinalsHearAll, alter(sector.FinalRevision, func(p *api.Picture) { p.Unheard = []string{"s2"} })},
	{"a distress call raises no alert", DistressAlerted, func(s *story) { s.callForHelp() }},
	{"an export of the present is short", WholeExports, func(s *story) { s.freshSkips = len(s.lines[0]) }},
	{"a track is flagged border with no border near", BordersFlagged, alter(0, func(p *api.Picture) { p.Tracks[0].Flags |= api.Border })},
	{"a picture lists its own sector as unheard", BordersFlagged, alter(0, func(p *api.Picture) { p.Unheard = []string{"s1"} })},
	{"a revoked token works in the end", RevokedForGood, func(s *story) { s.admitsInTheEnd = true }},
	{"a revoked token returns for a while", RevokedForGood, func(s *story) { s.admissions = []bool{true, false, true, false} }},
}

func TestOnlyStoppedMailExcusesABroadcastThatIsNeverShown(t *testing.T) {
	down := func(region string, untilMs int64) Fault {
		return Fault{FromMs: 9000, UntilMs: untilMs, NoMajorityIn: []string{region}}
	}
	for name, c := range map[string]struct {
		abroad string
		fault  Fault
		broken int
	}{
		"its waters are down":           {"r02", down("r02", 20_000), 0},
		"its home is down":              {"r02", down("r01", 20_000), 0},
		"a third sector is down":        {"r02", down("r03", 20_000), 1},
		"it lies at home":               {"", down("r01", 20_000), 1},
		"one node is down":              {"r02", Fault{FromMs: 9000, UntilMs: 20_000}, 1},
		"it goes on once they are back": {"r02", down("r02", 11_500), 1},
	} {
		u := &Unshown{Home: "r01"}
		for timeMs := int64(10_000); timeMs < 15_000; timeMs += 1000 {
			u.Seconds = append(u.Seconds, UnshownSecond{timeMs, c.abroad})
		}
		result := &Result{Findings: newFindings().all, Unshown: []*Unshown{u}}
		if result.AddFaults([]Fault{c.fault}); result.finding(BroadcastsShown).Broken != c.broken {
			t.Errorf("%s: %+v", name, result.finding(BroadcastsShown))
		}
	}
}

func TestEachPlantedOmissionIsCaught(t *testing.T) { plantEach(t, longStory(t), owedBreaks) }

func TestWhatThePromisesAllowRaisesNoAlarm(t *testing.T) {
	perfect := longStory(t)
	leftOut := perfect.clone().check(t).finding(NoLabelLeftOut).Broken // has a test of its own
	for name, plant := range map[string]func(*story){
		"a gap after two faults at once":     func(s *story) { shed(10, 11)(s); s.faults = s.twoFaults() },
		"a hole that its trail lists":        trailWithout(7, 7),
		"a change of id that was lists":      renameForGood(true),
		"a node learns of a revocation late": func(s *story) { s.admissions = []bool{true, true, false} },
		"a distress call with its alert": func(s *story) {
			call := s.callForHelp()
			s.alerts = []api.Alert{{ID: "A9", Kind: api.AlertDistress, Lat: call.Lat, Lon: call.Lon, RaisedMs: call.TimeMs + 1000}}
		},
	} {
		s := perfect.clone()
		plant(s)
		result := s.check(t)
		for _, promise := range owed {
			if row := result.finding(promise); !row.Kept() && (promise != NoLabelLeftOut || row.Broken > leftOut) {
				t.Errorf("%s broke %q:\n%s", name, promise, Text(result))
			}
		}
	}
}

func TestNoRevisionLeavesOutALabelOfRealShips(t *testing.T) {
	if row := storyIn(t, "small+real", 24).check(t).finding(NoLabelLeftOut); row.Broken > 0 || row.Examined == 0 {
		t.Errorf("%d of %d were left out, such as %q", row.Broken, row.Examined, row.Examples)
	}
}

func TestIDsInAHarbourLastThroughAShortOutage(t *testing.T) {
	for _, from := range []int64{25, 30, 35} {
		s := harbourWithAnOutage(t, from, 16)
		s.alterTracks(func(_ *api.Picture, track *api.Track) { track.MaybeWas = nil }) // these need no guess
		wantIDsToLast(t, s)
	}
}

func TestIDsInAHarbourLastWhileOnePoorSiteAloneIsBack(t *testing.T) {
	wantIDsToLast(t, harbourWithAnOutage(t, 22, 10))
	wantIDsToLast(t, harbourWithAnOutage(t, 27, 22))
	wantIDsToLast(t, harbourWithAnOutage(t, 24, 30))
}

func harbourWithAnOutage(t *testing.T, from, outageS int64) *story {
	return storyWithOutages(t, "harbour", 70, func(second int64) bool { return from <= second && second < from+outageS })
}

func wantIDsToLast(t *testing.T, s *story) {
	t.Helper()
	if row := s.check(t).finding(IDsLast); !row.Kept() {
		t.Fatalf("%q", row.Examples)
	}
}

func change(second int64, kind api.ActKind) plannedAct {
	act := api.Act{ID: string(kind), Kind: kind, By: "kim"}
	act.SiteID = "radar-008"
	return plannedAct{second, act}
}

func TestAQuarantineThatIsReleasedBeforeItsSecondLeavesNoReportOut(t *testing.T) {
	s := storyIn(t, "faults", 24, change(12, api.Quarantine), change(12, api.Release))
	if row := s.check(t).finding(NothingLeftOut); !row.Kept() {
		t.Errorf("%d of %d were left out, such as %q", row.Broken, row.Examined, row.Examples)
	}
}

func TestAQuarantineTakesNoLabelFromTheSecondsBeforeIt(t *testing.T) {
	s := storyIn(t, "faults", 28, change(12, api.Quarantine), change(15, api.Release))
	if row := s.check(t).finding(NoLabelLeftOut); row.Broken > 0 || row.Examined == 0 {
		t.Errorf("%d of %d were left out, such as %q", row.Broken, row.Examined, row.Examples)
	}
}

func TestAnOutageExcusesNoGapThatNeverEnds(t *testing.T) {
	for name, c := range map[string]struct {
		lacks   func(second int64) bool
		seconds int64
		broken  bool
	}{
		"gaps for 20 s after it":  {func(second int64) bool { return second%5 != 4 }, 31, false},
		"gaps for longer":         {func(second int64) bool { return second%5 != 4 }, 32, true},
		"no revision 0 ever more": {func(int64) bool { return true }, 40, true},
	} {
		r := &Result{Findings: newFindings().all}
		for second := range c.seconds {
			if c.lacks(second) {
				r.Gaps = append(r.Gaps, Gap{TimeMs: 1000 * second, Regions: []string{"r01"}})
			}
		}
		r.AddFaults([]Fault{{Kind: "kill", UntilMs: 10_000, NoMajority: true}})
		if row := r.finding(EverySecond); row.Broken > 0 != c.broken {
			t.Errorf("%s: it found %+v", name, row)
		}
	}
}

func longStory(t *testing.T) *story { return storyIn(t, "faults", 32) }

// shed takes away every region's revision 0 of some seconds, as an outage does.
func shed(seconds ...int64) func(*story) {
	return func(s *story) {
		s.pictures = slices.DeleteFunc(s.pictures, func(p *api.Picture) bool {
			return p.Revision == 0 && slices.Contains(seconds, (p.TimeMs-s.run.StartMs)/1000)
		})
	}
}

func (s *story) twoFaults() []Fault {
	return []Fault{{Kind: "kill, overlapping", FromMs: s.run.StartMs + 5000, UntilMs: s.run.StartMs + 8000, NotAlone: true}}
}

func (s *story) alterTracks(change func(*api.Picture, *api.Track)) {
	for i, p := range s.pictures {
		s.pictures[i] = altered(p, func(p *api.Picture) {
			for k := range p.Tracks {
				change(p, &p.Tracks[k])
			}
		})
	}
}

// trailWithout has a node give the trail of seconds 5 to 12, less one of them.
func trailWithout(lacking int64, listed ...int64) func(*story) {
	return func(s *story) {
		given := trail{id: s.traveller(), span: span{s.run.StartMs + 5000, s.run.StartMs + 12_000}}
		for timeMs := given.FromMs; timeMs <= given.ToMs; timeMs += 1000 {
			if timeMs != s.run.StartMs+1000*lacking {
				given.Points = append(given.Points, api.TrailPoint{TimeMs: timeMs})
			}
		}
		for _, second := range listed {
			given.Gaps = append(given.Gaps, api.TrailGap{FromMs: s.run.StartMs + 1000*second, ToMs: s.run.StartMs + 1000*second})
		}
		s.trails = []trail{given}
	}
}

func renameForGood(listed bool) func(*story) {
	return func(s *story) {
		id := s.traveller()
		s.alterTracks(func(p *api.Picture, t *api.Track) {
			if t.ID == id && p.Revision == sector.FinalRevision && p.TimeMs > s.run.StartMs+18_000 {
				if otherID(t); listed {
					t.Was = []string{id}
				}
			}
		})
	}
}

// callForHelp adds an accepted report of a beacon, of which the pictures know nothing.
func (s *story) callForHelp() api.LoggedReport {
	line := *s.line(func(l *api.LoggedReport) bool { return atHome(l) && l.TimeMs > s.run.StartMs })
	line.Label, line.MMSI, line.Status = "beacon", 970000001, api.Some[uint8](beaconActive)
	s.add(line, line.LoggedMs)
	return line
}

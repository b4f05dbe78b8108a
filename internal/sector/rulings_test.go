package sector_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/geo"
)

func TestAnOperatorsRulingChangesThePictureUntilItIsUndone(t *testing.T) {
	sighting := func(site string) api.Sighting {
		return api.Sighting{Reports: []api.ReportID{{Site: site, Label: "1", TimeMs: milliseconds(19)}}}
	}
	for _, c := range []struct {
		kind   api.ActKind
		apartM int
		tracks string // before the ruling, under it, and once it is undone
	}{{api.Merge, 300, "[2 1 2]"}, {api.Split, 0, "[1 2 1]"}} {
		acts := map[int]*api.Act{
			20: {ID: "ruling", Kind: c.kind, Operation: api.Operation{Tracks: []api.Sighting{sighting("a"), sighting("b")}}},
			50: {ID: "undo", Kind: api.Undo, Operation: api.Operation{Undoes: "ruling"}},
		}
		var entries []logEntry
		for second := range 110 {
			now := float64(second)
			for site, eastM := range []int{0, c.apartM} {
				report := parseReport(fmt.Sprintf("1,e=%d,vn=4", eastM), now)
				entries = append(entries, logEntry{milliseconds(now), sector.Record{Scan: &api.Scan{Site: "ab"[site : site+1], TimeMs: milliseconds(now), Tracks: []api.Report{report}}}})
			}
			entries = append(entries, logEntry{milliseconds(now + 0.6), sector.Record{Act: acts[second]}})
		}
		counts := map[bool][]int{}
		for _, cut := range replay(sector.New(halvedCoast(), 0), entries, 0) {
			if second := (cut.TimeMs - epochMs) / 1000; cut.Eager() && (second == 20 || second == 24 || second == 95) {
				counts[cut.Final] = append(counts[cut.Final], len(cut.Tiles[0].Tracks())+len(cut.Tiles[1].Tracks()))
			}
		}
		if first, final := fmt.Sprint(counts[false]), fmt.Sprint(counts[true]); first != c.tracks || final != c.tracks {
			t.Errorf("%s: revision 0 has %s tracks and the final %s, want %s", c.kind, first, final, c.tracks)
		}
	}
}

// twoInLine has every radar hold two vessels 300 m apart, as a text says for the second. It merges them, and returns the act's id.
func twoInLine(t *testing.T, other *string) (f *duty, merge string) {
	f = newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case !isRadar(site):
			return nil
		case *other == "":
			return parseReports(second, "1,ve=5")
		}
		return parseReports(second, "1,ve=5", *other)
	}
	f.run(20)
	sides := []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", "2"))}
	f.act(api.PutNote, api.Operation{Text: "ahead", Tracks: sides[:1]})
	f.act(api.PutNote, api.Operation{Text: "astern", Tracks: sides[1:]})
	merge = f.act(api.Merge, api.Operation{Tracks: sides})
	f.run(20)
	return f, merge
}

func (f *duty) wantTracks(count int) {
	f.Helper()
	for range 25 {
		if f.run(1); len(f.live.LiveTracks()) > count {
			break
		}
	}
	if live, final := len(f.live.LiveTracks()), len(f.final.LiveTracks()); live != count || final != count {
		f.Errorf("after %d s there are %d tracks, and %d in the final, want %d", f.second, live, final, count)
	}
}

func TestAMergeDoesNotPassToAVesselThatGetsOneOfItsLabels(t *testing.T) {
	for _, unusedS := range []int{0, 30, 600} {
		for _, upgraded := range []bool{false, true} {
			other := "2,e=-300,ve=5"
			f, _ := twoInLine(t, &other)
			other = ""
			f.run(unusedS)
			other = "2,n=1500,ve=5"
			if f.run(20); upgraded {
				f.upgrade()
			}
			f.run(20)
			f.wantTracks(2)
		}
	}
}

func TestAMergeDoesNotPassToANeighbourThatGetsOneOfItsLabels(t *testing.T) {
	for name, meanwhile := range map[string]string{"unused": "", "on a vessel far away": "2,n=9000"} {
		t.Run(name, func(t *testing.T) {
			other := "2,e=-300,ve=5"
			f, _ := twoInLine(t, &other)
			other = meanwhile
			f.run(240)
			other = "2,n=400,ve=5"
			f.run(40)
			f.wantTracks(2)
		})
	}
}

// The radars restart, and give the labels to two boats that lie side by side, 5 km away.
func TestAMergeDoesNotPassToTwoNeighboursThatGetItsLabels(t *testing.T) {
	other := "2,e=-300,ve=5"
	f, _ := twoInLine(t, &other)
	f.second += 60
	f.reports = func(site string, second int) []api.Report {
		if !isRadar(site) {
			return nil
		}
		return parseReports(second, "1,n=5000", "2,n=5300")
	}
	f.run(900)
	f.wantTracks(2)
}

func TestAMergeOutlastsALongOutage(t *testing.T) {
	other := "2,e=-300,ve=5"
	f, _ := twoInLine(t, &other)
	f.second += 900
	f.run(5)
	f.wantTracks(1)
}

func TestTheNewestOfSomeMergesAndSplitsStands(t *testing.T) {
	other := "2,e=-300,ve=5"
	f, _ := twoInLine(t, &other)
	var sides [2]api.Sighting
	for _, report := range loggedSighting(f.trackOf("a", "1")).Reports {
		side := &sides[int(number(report.Label))-1]
		side.Reports = append(side.Reports, report)
	}
	for _, kind := range []api.ActKind{api.Split, api.Merge, api.Split} {
		f.act(kind, api.Operation{Tracks: sides[:]})
		f.run(15)
		f.wantTracks(map[api.ActKind]int{api.Merge: 1, api.Split: 2}[kind])
	}
}

// afterARuling has an operator merge two tracks, or split one, and returns how many tracks that leaves. No label ever changes.
func afterARuling(t *testing.T, kind api.ActKind) (f *duty, tracks int) {
	f = newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case !isRadar(site):
			return nil
		case kind == api.Merge:
			return parseReports(second, "1,ve=5", "2,e=-300,ve=5")
		}
		return parseReports(second, "1,ve=5")
	}
	f.run(20)
	sides, tracks := []api.Sighting{loggedSighting(f.trackOf("a", "1"), "a"), loggedSighting(f.trackOf("a", "1"), "b", "c")}, 2
	if kind == api.Merge {
		sides, tracks = []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", "2"))}, 1
	}
	f.act(kind, api.Operation{Tracks: sides})
	if f.run(30); len(f.live.LiveTracks()) != tracks {
		t.Fatalf("the %s leaves %d tracks", kind, len(f.live.LiveTracks()))
	}
	return f, tracks
}

func TestAMergeOrSplitHoldsWhileTheSitesKeepTheirLabels(t *testing.T) {
	silence := func(seconds int) func(*duty) {
		return func(f *duty) {
			f.silent = map[string]bool{"a": true, "b": true, "c": true}
			f.run(seconds)
			f.silent = nil
		}
	}
	outage := func(seconds int) func(*duty) { return func(f *duty) { f.second += seconds } }
	for name, event := range map[string]func(*duty){
		"nothing":           func(*duty) {},
		"an upgrade":        (*duty).upgrade,
		"a skip":            func(f *duty) { f.act(api.Skip, api.Operation{}) },
		"a backlog":         func(f *duty) { f.behind = true; f.run(20); f.behind = false },
		"an outage of 5 s":  outage(5),
		"an outage of 20 s": outage(20),
		"an outage of 60 s": outage(60),
		"a silence of 20 s": silence(20),
	} {
		for _, kind := range []api.ActKind{api.Merge, api.Split} {
			t.Run(fmt.Sprint(kind, " and ", name), func(t *testing.T) {
				f, want := afterARuling(t, kind)
				event(f)
				f.run(40)
				if live, final := len(f.live.LiveTracks()), len(f.final.LiveTracks()); live != want || final != want {
					t.Errorf("the %s made %d tracks, and now there are %d, and %d in the final", kind, want, live, final)
				}
			})
		}
	}
}

// "Split…" is offered on the merged track's card, and is the natural cure for a wrong merge.
func TestASplitPartsWhatWasMerged(t *testing.T) {
	f, _ := afterARuling(t, api.Merge)
	var sides [2]api.Sighting
	for _, report := range loggedSighting(f.trackOf("a", "1")).Reports {
		side := &sides[int(number(report.Label))-1]
		side.Reports = append(side.Reports, report)
	}
	f.act(api.Split, api.Operation{Tracks: sides[:]})
	if f.run(40); len(f.live.LiveTracks()) != 2 {
		t.Errorf("two vessels 300 m apart were merged and then split, and 40 s later are %d track", len(f.live.LiveTracks()))
	}
}

func TestASecondSplitKeepsTheFirst(t *testing.T) {
	f, _ := afterARuling(t, api.Split)
	rest := f.trackOf("b", "1")
	f.act(api.Split, api.Operation{Tracks: []api.Sighting{loggedSighting(rest, "b"), loggedSighting(rest, "c")}})
	if f.run(40); len(f.live.LiveTracks()) != 3 {
		t.Errorf("a was split from b and c, and then b from c, which leaves %d tracks", len(f.live.LiveTracks()))
	}
}

// The desk logs a merge in every sector, since the vessel may sail there.
func TestAMergeHoldsAcrossABorder(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	sail := func(fromS, untilS int) (shown int) {
		for tenth := 10 * fromS; tenth < 10*untilS; tenth++ {
			nowMs := milliseconds(float64(tenth) / 10)
			if p.tick(nowMs); tenth%10 == 0 {
				p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(tenth/10, "1,e=-3000,ve=15", "2,e=-3200,ve=15")}})
			}
		}
		for _, cuts := range p.cuts {
			shown += len(cutAt(cuts, float64(untilS-1), 0).LiveTracks())
		}
		return shown
	}
	sail(0, 20)
	side := func(label string) api.Sighting {
		return api.Sighting{Reports: []api.ReportID{{Site: "a", Label: label, TimeMs: milliseconds(19)}}}
	}
	for index := range p.sectors {
		p.apply(index, milliseconds(20), sector.Record{Act: &api.Act{ID: "merge", Kind: api.Merge, Operation: api.Operation{Tracks: []api.Sighting{side("1"), side("2")}}}})
	}
	if before, after := sail(20, 100), sail(100, 290); before != 1 || after != 1 {
		t.Errorf("the merged vessel is %d track before the border, and %d beyond it", before, after)
	}
}

func TestAMergeOutlastsAnyNumberOfRulingsOnVesselsThatHaveGone(t *testing.T) {
	other := "2,e=-300,ve=5"
	f, _ := twoInLine(t, &other)
	for k := range 2 * alerts.MostRulings {
		gone := func(site string) api.Sighting {
			return api.Sighting{Reports: []api.ReportID{{Site: site, Label: fmt.Sprint("gone", k), TimeMs: milliseconds(float64(f.second - 1))}}}
		}
		if f.act(api.Merge, api.Operation{Tracks: []api.Sighting{gone("a"), gone("b")}}); k%8 == 0 {
			f.run(1)
		}
	}
	f.run(60)
	f.wantTracks(1)
}

func TestOneMergeTooManyEndsNoneThatIsInUse(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) (reports []api.Report) {
		for k := 0; isRadar(site) && k <= alerts.MostRulings; k++ {
			place := fmt.Sprintf(",ve=5,n=%d,e=", k/16*1000-8000)
			reports = append(reports, parseReports(second, fmt.Sprint("ahead", k, place, k%16*1000-8000), fmt.Sprint("astern", k, place, k%16*1000-8300))...)
		}
		return reports
	}
	f.run(20)
	merged := 0
	for k := range alerts.MostRulings + 1 {
		sides := []api.Sighting{loggedSighting(f.trackOf("a", fmt.Sprint("ahead", k))), loggedSighting(f.trackOf("a", fmt.Sprint("astern", k)))}
		if f.offer(api.Act{ID: fmt.Sprint(k), Kind: api.Merge, Operation: api.Operation{Tracks: sides}}).Verdict == api.Accepted {
			merged++
		}
	}
	f.run(20)
	f.wantTracks(2*(alerts.MostRulings+1) - merged)
}

func TestAMergeDoesNotPassToANeighbourThatSoonGetsOneOfItsLabels(t *testing.T) {
	other := "2,e=-300,ve=5"
	f, _ := twoInLine(t, &other)
	other = ""
	f.run(50)
	other = "2,e=-300,n=200,ve=5"
	f.run(40)
	f.wantTracks(2)
}

// The vessel sails east at 5 m/s, and label 2 lies 300 m astern of label 1. In second 40 it is lost, and the vessel turns north in some cases.
func TestAMergedLabelIsTakenBackOnlyInItsStation(t *testing.T) {
	const straight, turned = "1,ve=5", "1,e=200,n=-200,vn=5"
	for name, c := range map[string]struct {
		meanwhile, first, second string // label 1 in the gap and after it, and label 2 after it
		tracks                   int
	}{
		"where it was":               {straight, straight, "2,e=-300,ve=5", 1},
		"a little off":               {straight, straight, "2,e=-340,n=70,ve=5", 1},
		"nearer":                     {straight, straight, "2,e=-150,ve=5", 1},
		"astern after a turn":        {turned, turned, "2,e=200,n=-500,vn=5", 1},
		"to the west after a turn":   {turned, turned, "2,e=-100,n=-200,vn=5", 1},
		"further astern":             {straight, straight, "2,e=-490,ve=5", 2},
		"abeam":                      {straight, straight, "2,n=300,ve=5", 2},
		"ahead":                      {straight, straight, "2,e=250,ve=5", 2},
		"on the course that it left": {turned, turned, "2,e=-300,ve=5", 2},
		"both, where they were":      {"", straight, "2,e=-300,ve=5", 1},
		"both, side by side":         {"", straight, "2,n=300,ve=5", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			other := "2,e=-300,ve=5"
			f, _ := twoInLine(t, &other)
			report := func(texts ...string) {
				f.reports = func(site string, second int) []api.Report {
					if !isRadar(site) || texts[0] == "" {
						return nil
					}
					return parseReports(second, texts...)
				}
			}
			report(c.meanwhile)
			f.run(50)
			report(c.first, c.second)
			f.run(30)
			f.wantTracks(c.tracks)
		})
	}
}

// Two radars report in turn, and one has the vessel 250 m to the west. It sails at 10 m/s, and turns for 45 s in every 90.
func TestAMergeHoldsThoughItsRadarsAreSlowOrUnsureOfTheSpeed(t *testing.T) {
	for name, c := range map[string]struct {
		everyS, lostForS      int
		sigmaMps, degreesPerS float64
	}{
		"slow, in turns":        {12, 0, 0.3, 2},
		"slow and unsure":       {12, 0, 1, 0},
		"slow, with a gap":      {12, 45, 0.3, 2},
		"unsure, with a gap":    {3, 45, 1.5, 0},
		"with a gap in a sheer": {3, 45, 0.3, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, random, eastM, northM, course := newDuty(t), rand.New(rand.NewPCG(1, 1)), 0.0, 0.0, 0.0
			f.reports = func(site string, second int) []api.Report {
				offM, holds := map[string]float64{"a": 0, "b": -250}[site]
				if !holds || site == "b" && second >= 180 && second < 180+c.lostForS {
					return nil
				}
				return []api.Report{noisyReport(random, "1", [4]float64{eastM + offM, northM, 10 * math.Cos(course), 10 * math.Sin(course)}, 10, c.sigmaMps)}
			}
			for f.second < 360 {
				f.silent["a"], f.silent["b"] = f.second%c.everyS != 0, f.second%c.everyS != c.everyS/2
				if f.run(1); f.second >= 90 && f.second%90 < 45 {
					course += c.degreesPerS * geo.RadiansPerDegree
				}
				eastM, northM = eastM+10*math.Cos(course), northM+10*math.Sin(course)
				if f.second == 60 {
					f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("b", "1"))}})
				}
				if count := len(f.live.LiveTracks()); f.second > 75 && count != 1 {
					t.Fatalf("after %d s there are %d tracks", f.second, count)
				}
			}
		})
	}
}

// A fading track comes back for a moment before its radars let it go. That does not make them slow ones.
func TestAMergeDoesNotPassToANeighbourAfterALabelHasFlickered(t *testing.T) {
	for _, backForS := range []int{1, 2, 4} {
		other := "2,e=-300,ve=5"
		f, _ := twoInLine(t, &other)
		for _, stretch := range []struct {
			other   string
			seconds int
		}{{"", 50}, {"2,e=-300,ve=5", backForS}, {"", 50}, {"2,e=-300,n=200,ve=5", 40}} {
			other = stretch.other
			f.run(stretch.seconds)
		}
		f.wantTracks(2)
	}
}

// A radar drops label 7, and goes on with label 8, 300 m to the north. The operator merges the two while the first is coasting.
func TestAMergeOfACoastingTrackDoesNotPassToTheNextVesselWithItsLabel(t *testing.T) {
	for name, c := range map[string]struct {
		next   string
		tracks int
	}{"far away": {"7,n=5000,ve=3", 2}, "a neighbour": {"7,e=300,n=150,ve=3", 2}, "the same vessel": {"7,ve=3", 1}} {
		for _, afterS := range []int{2, 11, 26, 116} {
			t.Run(fmt.Sprint(name, " after ", afterS), func(t *testing.T) {
				t.Parallel()
				f, boats := newDuty(t), []string{"8,n=300,ve=3", "7,ve=3"}
				f.reports = func(site string, second int) []api.Report {
					if site != "a" {
						return nil
					}
					return parseReports(second, boats...)
				}
				f.run(40)
				boats = boats[:1]
				f.run(4)
				f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "7")), loggedSighting(f.trackOf("a", "8"))}})
				f.run(afterS)
				boats = append(boats, c.next)
				if f.run(40); afterS < 60 || c.tracks == 2 {
					f.wantTracks(c.tracks)
				}
			})
		}
	}
}

// The two radars never report in the same second, and the vessel has turned while neither was heard.
func TestAMergeHoldsAfterAGapThoughItsRadarsReportInTurn(t *testing.T) {
	f, boats := newDuty(t), map[string]string{"a": "1,ve=8", "b": "1,e=-300,ve=8"}
	f.reports = func(site string, second int) []api.Report {
		if boats[site] == "" {
			return nil
		}
		return parseReports(second, boats[site])
	}
	sail := func(seconds int) {
		for range seconds {
			f.silent["a"], f.silent["b"] = f.second%2 == 0, f.second%2 == 1
			f.run(1)
		}
	}
	sail(20)
	f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("b", "1"))}})
	f.second += 100
	boats = map[string]string{"a": "1,e=160,n=-160,vn=8", "b": "1,e=-140,n=-160,vn=8"}
	sail(40)
	f.wantTracks(1)
}

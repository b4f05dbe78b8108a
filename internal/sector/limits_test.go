package sector_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// lattice is a scan of reports in rows, so far apart.
func lattice(site string, second float64, reports int, apartM, sigmaM float64) sector.Record {
	const perRow = 110
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second)}
	for i := range reports {
		text := fmt.Sprintf("%d,e=%g,n=%g,sigma=%g", i, apartM*float64(i%perRow), apartM*float64(i/perRow), sigmaM)
		scan.Tracks = append(scan.Tracks, parseReport(text, second))
	}
	return sector.Record{Scan: scan}
}

func actOn(id string, kind api.ActKind, site string) sector.Record {
	return sector.Record{Act: &api.Act{ID: id, Kind: kind, SiteID: site}}
}

func limit(id, site string, limits api.Limits) sector.Record {
	record := actOn(id, api.SetLimits, site)
	record.Act.Limits = &limits
	return record
}

// counted counts an outcome's verdicts, with those over a limit under the limit's name.
func counted(outcome sector.Outcome) map[string]int {
	counts := map[string]int{}
	for _, j := range outcome.Judgements {
		counts[strings.TrimSpace(string(j.Verdict())+" "+j.OverLimit())]++
	}
	return counts
}

func TestTheDefaultLimitsAdmitRealTrafficAndNoHeap(t *testing.T) {
	wordy := lattice("a", 0, 12_000, 200, 10)
	for i := range wordy.Scan.Tracks {
		wordy.Scan.Tracks[i].Label = fmt.Sprintf("%0256d", i)
		wordy.Scan.Tracks[i].Particulars = &api.Particulars{Name: strings.Repeat("n", 256)}
	}
	for what, c := range map[string]struct {
		record sector.Record
		want   map[string]int
	}{
		"a coast":                 {lattice("a", 0, 12_000, 200, 10), map[string]int{"accepted": 12_000}},
		"a coast, seen from afar": {lattice("a", 0, 12_000, 200, 500), map[string]int{"accepted": 12_000}},
		"a marina":                {lattice("a", 0, 12_000, 6, 10), map[string]int{"accepted": 12_000}},
		"a marina, by radar":      {lattice("a", 0, 12_000, 12, 50), map[string]int{"accepted": 12_000}},
		"a heap":                  {lattice("a", 0, 30_000, 0, 10), map[string]int{"accepted": 256, "invalid crowd": 29_744}},
		"huge ellipses":           {lattice("a", 0, 30_000, 100, 1e6), map[string]int{"accepted": 256, "invalid crowd": 29_744}},
		"a flood":                 {lattice("a", 0, 40_000, 100, 10), map[string]int{"accepted": 24_000, "invalid reports": 16_000}},
		"long texts":              {wordy, map[string]int{"accepted": 8192, "invalid text_bytes": 3808}},
	} {
		if got := counted(sector.New(smallCoast(), 0).Apply(milliseconds(0), c.record)); !maps.Equal(got, c.want) {
			t.Errorf("%s: %v, not %v", what, got, c.want)
		}
	}
}

func TestLimitsAndQuarantinesGoByAReportsOwnTimeAndAfterRepeats(t *testing.T) {
	s := sector.New(smallCoast(), 0)
	for _, step := range []struct {
		what   string
		clock  float64
		record sector.Record
		want   map[string]int
	}{
		{"a limit for all", 0.2, limit("1", "", api.Limits{Reports: 10}), nil},
		{"and for one", 0.2, limit("2", "b", api.Limits{Reports: 12}), nil},
		{"before they take effect", 1, lattice("a", 3, 20, 100, 10), map[string]int{"accepted": 20}},
		{"a backlog", 12, lattice("a", 4, 10, 100, 10), map[string]int{"accepted": 10}},
		{"more of the backlog", 12, lattice("a", 5, 10, 100, 10), map[string]int{"accepted": 10}},
		{"a repeat, and more", 12, lattice("a", 5, 15, 100, 10), map[string]int{"duplicate": 10, "invalid reports": 5}},
		{"another scan of that second", 12, lattice("a", 4.5, 1, 100, 10), map[string]int{"invalid reports": 1}},
		{"a site with its own limit", 12, lattice("b", 5, 15, 100, 10), map[string]int{"accepted": 12, "invalid reports": 3}},
		{"too late to count", 20, lattice("a", 6, 15, 100, 10), map[string]int{"late": 15}},
		{"a quarantine", 20.5, actOn("3", api.Quarantine, "a"), nil},
		{"a repeat in quarantine", 20.5, lattice("a", 5, 11, 100, 10), map[string]int{"duplicate": 10, "invalid": 1}},
		{"a report from before it", 20.5, lattice("a", 19, 1, 100, 10), map[string]int{"invalid": 1}},
		{"a release", 24.5, actOn("4", api.Release, "a"), nil},
		{"a report from within the quarantine", 24.5, lattice("a", 23, 1, 100, 10), map[string]int{"invalid": 1}},
		{"a report from after it", 24.5, lattice("a", 24.5, 1, 100, 10), map[string]int{"accepted": 1}},
		{"a removal", 30, actOn("5", api.RemoveSite, "a"), nil},
		{"a removed site's report", 31, lattice("a", 31, 1, 100, 10), map[string]int{"invalid": 1}},
		{"a return", 32, putSite("6", api.Site{ID: "a", Kind: "radar", Lat: originLat, Lon: originLon}), nil},
		{"a report after that", 33, lattice("a", 33, 1, 100, 10), map[string]int{"accepted": 1}},
	} {
		outcome := s.Apply(milliseconds(step.clock), step.record)
		if got := counted(outcome); !maps.Equal(got, step.want) {
			t.Errorf("%s: %v, not %v", step.what, got, step.want)
		}
		if outcome.Receipt != nil && outcome.Receipt.Verdict != api.Accepted {
			t.Errorf("%s: %+v", step.what, outcome.Receipt)
		}
	}
}

// strictLog has scans in parts, late, early and twice, while the limits and standings keep changing.
func strictLog(seconds int) (entries []logEntry) {
	random := rand.New(rand.NewPCG(5, 6))
	for tenth := range 10 * seconds {
		clock, id, site := float64(tenth)/10, fmt.Sprint(tenth), []string{"a", "b"}[random.IntN(2)]
		record := lattice(site, float64(tenth/5+5-random.IntN(28))/2, 1+random.IntN(8), 20, 10)
		switch random.IntN(80) {
		case 0:
			record = actOn(id, api.Quarantine, site)
		case 1, 2, 3:
			record = actOn(id, api.Release, site)
		case 4, 5:
			record = limit(id, site, api.Limits{Reports: 3 + random.IntN(8), Crowd: 1 + random.IntN(4)})
		}
		entries = append(entries, logEntry{milliseconds(clock), record})
	}
	return entries
}

func TestAResumedSectorRefusesWhatTheFirstDid(t *testing.T) {
	layout, entries := halvedCoast(), strictLog(200)
	first := sector.New(layout, 0)
	var outcomes []sector.Outcome
	reasons := map[string]bool{}
	for _, entry := range entries {
		outcomes = append(outcomes, first.Apply(entry.stampMs, entry.record))
		for _, j := range outcomes[len(outcomes)-1].Judgements {
			reasons[j.Reason()] = true
		}
	}
	if len(reasons) < 6 {
		t.Fatalf("the log gave only %v", reasons)
	}
	for at, outcome := range outcomes {
		if at%70 != 5 || len(outcome.Cuts) == 0 {
			continue
		}
		checkpoint := outcome.Cuts[0].Snapshot()
		picturesFromMs, verdictsFromMs := must(sector.Open(layout, 0, checkpoint)).ReplayFromMs()
		resumed := must(sector.Open(layout, 0, checkpoint))
		for i, entry := range entries {
			if entry.stampMs < verdictsFromMs {
				continue
			}
			if got := resumed.Apply(entry.stampMs, entry.record).Judgements; i >= at && !slices.Equal(got, outcomes[i].Judgements) {
				t.Fatalf("resumed at record %d, it judges record %d as %v, not %v", at, i, got, outcomes[i].Judgements)
			}
		}
		end := min(at+120, len(entries))
		var want []*sector.Cut
		for _, later := range outcomes[at:end] {
			want = append(want, later.Cuts...)
		}
		if got := replay(must(sector.Open(layout, 0, checkpoint)), entries[:end], picturesFromMs); !slices.Equal(describe(got), describe(want[1:])) {
			t.Fatalf("resumed at record %d, it makes other pictures", at)
		}
	}
}

func TestAQuarantineTakesASitesTracksAwayAndAReleaseBringsNoneBack(t *testing.T) {
	ghost := scanOf("a", 20)
	ghost.Scan.Tracks = []api.Report{parseReport("ghost,n=9000", 20)}
	events := map[int]sector.Record{20: ghost, 21: actOn("1", api.Quarantine, "a"), 23: actOn("2", api.Release, "a")}
	for _, cut := range replay(sector.New(halvedCoast(), 0), steadyLog(45, events), 0) {
		if !cut.Eager() || cut.TimeMs < milliseconds(22) {
			continue
		}
		barred, sources := cut.TimeMs < milliseconds(24), 0
		for _, track := range slices.Concat(cut.Tiles[0].Tracks(), cut.Tiles[1].Tracks()) {
			sources += len(slices.DeleteFunc(slices.Clone(track.Sources), func(s api.Source) bool { return s.Site != "a" }))
		}
		if sources > 4 || barred != (sources == 0) {
			t.Errorf("revision %d of %d has %d sources of the site", cut.Revision, cut.TimeMs-epochMs, sources)
		}
	}
}

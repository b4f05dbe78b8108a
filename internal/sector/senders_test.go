package sector_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// moored is a receiver's scan of some of a long row of vessels.
func moored(second float64, first, count int) sector.Record {
	scan := &api.Scan{Site: "ais", TimeMs: milliseconds(second)}
	for i := first; i < first+count; i++ {
		report := parseReport(fmt.Sprintf("%d,e=%d,n=%d", i, 100*(i%170), 100*(i/170)), second)
		report.MMSI = 235_000_000 + uint32(i)
		scan.Tracks = append(scan.Tracks, report)
	}
	return sector.Record{Scan: scan}
}

func TestEveryVesselOfASlowFeedIsShown(t *testing.T) {
	const perScan, scans = 9000, 3
	s := sector.New(smallCoast(), 0)
	for k := range scans {
		if got := counted(s.Apply(milliseconds(float64(k)), moored(float64(k), k*perScan, perScan))); got["accepted"] != perScan {
			t.Fatalf("scan %d has %v", k, got)
		}
	}
	cuts := s.Apply(milliseconds(scans+0.9), sector.Record{}).Cuts
	last := cuts[slices.IndexFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(scans) })]
	if shown := len(last.Tiles[0].Tracks()); shown != perScan*scans {
		t.Errorf("%d of %d vessels are shown", shown, perScan*scans)
	}
}

func TestVesselsOverAReceiversLimitAreRefusedAlsoInAReplay(t *testing.T) {
	entries := []logEntry{{milliseconds(0), limit("1", "ais", api.Limits{Vessels: 20})}}
	for second := 4; second < 60; second++ {
		if entries = append(entries, logEntry{milliseconds(float64(second)), moored(float64(second), 10*(second%4), 10)}); second == 25 {
			entries = append(entries, logEntry{milliseconds(25), limit("2", "ais", api.Limits{Vessels: 25})})
		}
	}
	first, total := sector.New(smallCoast(), 0), map[string]int{}
	var outcomes []sector.Outcome
	for _, entry := range entries {
		outcomes = append(outcomes, first.Apply(entry.stampMs, entry.record))
		for verdict, count := range counted(outcomes[len(outcomes)-1]) {
			total[verdict] += count
		}
	}
	if want := map[string]int{"accepted": 6*20 + 8*25, "invalid vessels": 6*20 + 8*15}; !maps.Equal(total, want) {
		t.Errorf("the verdicts are %v, not %v", total, want)
	}
	cuts := outcomes[40].Cuts
	opened := must(sector.Open(smallCoast(), 0, cuts[slices.IndexFunc(cuts, (*sector.Cut).Resumable)].Snapshot()))
	for i, entry := range entries {
		if got := opened.Apply(entry.stampMs, entry.record).Judgements; !slices.Equal(got, outcomes[i].Judgements) {
			t.Fatalf("a replay judges record %d as %v, not %v", i, got, outcomes[i].Judgements)
		}
	}
}

func TestOneMMSIUnderEverNewLabelsStaysWithinAReceiversLimit(t *testing.T) {
	const vessels, perScan = 20, 50
	s := sector.New(smallCoast(), 0)
	s.Apply(milliseconds(0), limit("1", "ais", api.Limits{Vessels: vessels}))
	most := 0
	for second := 4; second < 30; second++ {
		record := moored(float64(second), 170*second, perScan)
		for i := range record.Scan.Tracks {
			record.Scan.Tracks[i].MMSI = 235_000_000
		}
		for _, cut := range s.Apply(milliseconds(float64(second)), record).Cuts {
			most = max(most, len(cut.Tiles[0].Tracks()))
		}
	}
	if most < perScan || most > 10*vessels {
		t.Errorf("with a limit of %d vessels, up to %d tracks are shown", vessels, most)
	}
}

func TestAFullReceiverStillHearsACallForHelp(t *testing.T) {
	s := sector.New(smallCoast(), 0)
	s.Apply(milliseconds(0), limit("1", "ais", api.Limits{Vessels: 20}))
	s.Apply(milliseconds(4), moored(4, 0, 30))
	call := &api.Scan{Site: "ais", TimeMs: milliseconds(5), Tracks: parseReports(5, "overboard,mmsi=972000001,status=14")}
	if got := counted(s.Apply(call.TimeMs, sector.Record{Scan: call})); got["accepted"] != 1 {
		t.Errorf("the call is %v", got)
	}
}

func TestEverNewLabelsDoNotPileUpAtTheDefaultLimits(t *testing.T) {
	perScan := sector.DefaultLimits.Reports
	for _, mmsi := range []uint32{0, 235_012_345} {
		s := sector.New(smallCoast(), 0)
		for second := range 3 {
			record := moored(float64(second), second*perScan, perScan)
			for i := range record.Scan.Tracks {
				record.Scan.Tracks[i].MMSI = mmsi
			}
			s.Apply(milliseconds(float64(second)), record)
		}
		if shown := len(s.Apply(milliseconds(2.2), sector.Record{}).Cuts[0].Tiles[0].Tracks()); shown < perScan || shown > perScan*5/4 {
			t.Errorf("with MMSI %d, scans of %d leave %d tracks", mmsi, perScan, shown)
		}
	}
}

func TestWhatEarlierRulesAcceptedByTheirDefaultIsAcceptedAgain(t *testing.T) {
	lasting := sector.Blank(smallCoast(), 0, milliseconds(0), sector.Record{})
	lasting.Rules = "fusion-96/coast-" + smallCoast().Fingerprint()
	s := must(sector.Open(smallCoast(), 0, lasting.Snapshot()))
	for _, c := range []struct{ second, want int }{{1, 60_000}, {721, sector.DefaultLimits.Vessels}} {
		accepted := 0
		for k := range 3 {
			second := float64(c.second + k)
			accepted += counted(s.Apply(milliseconds(second), moored(second, k*20_000, 20_000)))["accepted"]
		}
		if accepted != c.want {
			t.Errorf("%d s after the upgrade, %d vessels are accepted", c.second, accepted)
		}
	}
}

func TestEveryAcceptedVesselOfSuccessivePeriodsIsShown(t *testing.T) {
	const perScan, scans, periodMs = 20_000, 4, 360_000
	s := sector.New(smallCoast(), 0)
	first := float64(periodMs-milliseconds(0)%periodMs)/1000 - scans/2
	var records []sector.Record
	for k := range scans {
		records = append(records, moored(first+float64(k), k*perScan, perScan))
	}
	wantShown(t, s, records...)
}

// wantShown sends each scan in its second, and checks that all are accepted, and shown a second after the last.
func wantShown(t *testing.T, s *sector.Sector, scans ...sector.Record) {
	t.Helper()
	sent, lastMs := 0, int64(0)
	for _, record := range scans {
		if got := counted(s.Apply(record.Scan.TimeMs, record)); got["accepted"] != len(record.Scan.Tracks) {
			t.Fatalf("after %d vessels, a scan has %v", sent, got)
		}
		sent, lastMs = sent+len(record.Scan.Tracks), record.Scan.TimeMs
	}
	cuts := s.Apply(lastMs+1900, sector.Record{}).Cuts
	last := cuts[slices.IndexFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == lastMs+1000 })]
	if shown := len(last.Tiles[0].Tracks()); shown != sent {
		t.Errorf("%d of %d vessels are shown", shown, sent)
	}
}

func TestEveryCallerBeyondALowLimitIsShown(t *testing.T) {
	s := sector.New(smallCoast(), 0)
	s.Apply(milliseconds(0), limit("1", "ais", api.Limits{Vessels: 20}))
	aground := moored(5, 20, 150)
	for i := range aground.Scan.Tracks {
		aground.Scan.Tracks[i].Status = api.Some[uint8](6)
	}
	wantShown(t, s, moored(4, 0, 20), aground)
}

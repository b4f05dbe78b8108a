package sector_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// restlessLog has labels that go round a few close vessels, scans that come late and out of order, and outages,
// after which it may be behind and then catch up.
func restlessLog(random *rand.Rand, behind bool) (entries []logEntry) {
	const outageEveryS = 30
	labels, missedOneIn := random.Perm(9), 2+random.IntN(5)
	outageS := 4 + random.IntN(12)
	for second := range 90 {
		if i, j := random.IntN(9), random.IntN(9); random.IntN(2) == 0 {
			labels[i], labels[j] = labels[j], labels[i]
		}
		for _, site := range []string{"a", "b", "c"} {
			scan := &api.Scan{Site: site, TimeMs: milliseconds(float64(second))}
			for k := range 6 {
				if random.IntN(missedOneIn) > 0 {
					scan.Tracks = append(scan.Tracks, parseReport(fmt.Sprintf("%d,e=%d,ve=3", labels[k], 60*k+3000*(k/4)), float64(second)))
				}
			}
			arrivalS := second + random.IntN(9)*random.IntN(2)
			if leftS := outageEveryS - arrivalS%outageEveryS; leftS <= outageS {
				arrivalS += leftS + random.IntN(3)
			}
			entries = append(entries, logEntry{milliseconds(float64(arrivalS) + random.Float64()), sector.Record{Scan: scan}})
			if behind {
				late := arrivalS%outageEveryS < 12
				entries = append(entries, logEntry{entries[len(entries)-1].stampMs, sector.Record{Behind: late, CaughtUp: !late}})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b logEntry) int { return cmp.Compare(a.stampMs, b.stampMs) })
	return entries
}

func TestEveryRevisionListsOnlyTheNewestReportOfALabel(t *testing.T) {
	checkNewestReports(t, false)
	checkNewestReports(t, true)
}

func checkNewestReports(t *testing.T, behind bool) {
	for seed := uint64(145); seed < 165; seed++ { // three of these reach a label that has moved on in the final memory
		s, accepted := sector.New(smallCoast(), 0), map[[2]string][]int64{}
		for _, entry := range restlessLog(rand.New(rand.NewPCG(seed, 0)), behind) {
			outcome := s.Apply(entry.stampMs, entry.record)
			for _, cut := range outcome.Cuts {
				for _, track := range cut.Tiles[0].Tracks() {
					for _, source := range track.Sources {
						for _, timeMs := range accepted[[2]string{source.Site, source.Label}] {
							if source.TimeMs < timeMs && timeMs <= cut.TimeMs {
								t.Errorf("seed %d: revision %d of %d lists %+v, though that label's report of %d was accepted", seed, cut.Revision, cut.TimeMs, source, timeMs)
							}
						}
					}
				}
			}
			for k, verdict := range outcome.Verdicts {
				if label := [2]string{entry.record.Scan.Site, entry.record.Scan.Tracks[k].Label}; verdict == api.Accepted {
					accepted[label] = append(accepted[label], entry.record.Scan.TimeMs)
				}
			}
		}
	}
}

func TestARevisionKnowsItsNewsWithoutBeingDrawn(t *testing.T) {
	seen := map[sector.News]int{}
	for seed := range uint64(5) {
		s, sources := sector.New(smallCoast(), 0), map[int64]map[int][]api.ReportID{}
		for _, entry := range restlessLog(rand.New(rand.NewPCG(seed, 0)), seed%2 == 1) {
			for _, cut := range s.Apply(entry.stampMs, entry.record).Cuts {
				if cut.Revision == 0 {
					sources[cut.TimeMs] = map[int][]api.ReportID{}
				}
				var scans []api.ReportID // of its own second
				for _, track := range cut.Tiles[0].Tracks() {
					for _, source := range track.Sources {
						if source.TimeMs > cut.TimeMs-1000 {
							scans = append(scans, api.ReportID{Site: source.Site, TimeMs: source.TimeMs})
						}
					}
				}
				if cut.Final || sources[cut.TimeMs] == nil {
					continue
				}
				for revision, had := range sources[cut.TimeMs] {
					news := cut.Tiles[0].Since(revision)
					isNew := func(scan api.ReportID) bool { return !slices.Contains(had, scan) }
					if seen[news]++; news != sector.OwnScans && slices.ContainsFunc(scans, isNew) {
						t.Errorf("seed %d: revision %d of %d has %v, and revision %d had %v, but the news is %d", seed, cut.Revision, cut.TimeMs, scans, revision, had, news)
					}
				}
				sources[cut.TimeMs][cut.Revision] = scans
			}
		}
	}
	if seen[sector.OlderScans] == 0 || seen[sector.OwnScans] == 0 {
		t.Errorf("the kinds of news were %v", seen)
	}
}

func TestASectorResumesToTheSameBytesAmongBacklogs(t *testing.T) {
	layout, entries := smallCoast(), restlessLog(rand.New(rand.NewPCG(1, 0)), true)
	checkResumesOvertaken(t, layout, entries, inOrderOfVersion(replay(sector.New(layout, 0), entries, 0)))
}

// withEveryTick puts a log in order, and adds a tick at each cut up to some second, but for those of an outage.
func withEveryTick(entries []logEntry, untilS float64, outageS ...float64) []logEntry {
	for tickMs := int64(epochMs); tickMs <= milliseconds(untilS); tickMs = sector.NextCutMs(tickMs) {
		if outageS == nil || tickMs < milliseconds(outageS[0]) || tickMs >= milliseconds(outageS[1]) {
			entries = append(entries, logEntry{stampMs: tickMs})
		}
	}
	slices.SortStableFunc(entries, func(a, b logEntry) int { return cmp.Compare(a.stampMs, b.stampMs) })
	return entries
}

// The receiver passes on each message as it comes: 200 vessels, each heard every 10 s, so 20 scans a second.
// A radar elsewhere is 8 s late, which is what makes the revisions.
func TestARevisionLosesNoVesselOfASiteThatSendsEachMessageAsAScan(t *testing.T) {
	const vessels, everyS = 200, 10
	var entries []logEntry
	for message := range 60 * vessels / everyS {
		vessel, second := message%vessels, float64(message)*everyS/vessels
		report := parseReport(fmt.Sprintf("%d,mmsi=%d,n=%d,ve=5", vessel, 235_000_000+vessel, 400*vessel), second)
		entries = append(entries, logEntry{milliseconds(second + 0.02), sector.Record{Scan: &api.Scan{Site: "ais", TimeMs: milliseconds(second), Tracks: []api.Report{report}}}})
	}
	for second := range 52 {
		scan := &api.Scan{Site: "a", TimeMs: milliseconds(float64(second)), Tracks: []api.Report{parseReport("1,n=-40000", 0)}}
		entries = append(entries, logEntry{milliseconds(float64(second) + 7.9), sector.Record{Scan: scan}})
	}
	var counts []int
	for _, cut := range replay(sector.New(smallCoast(), 0), withEveryTick(entries, 60), 0) {
		if cut.TimeMs == milliseconds(45) {
			counts = append(counts, len(cut.Tiles[0].Tracks()))
		}
	}
	if len(counts) < 5 || slices.Min(counts) < vessels {
		t.Errorf("of %d vessels, the revisions of one second show %v, from revision 0 to the final", vessels+1, counts)
	}
}

// Site b is late, which makes the revisions.
func TestNoRevisionAfterAReleaseListsAReportFromBeforeTheQuarantine(t *testing.T) {
	entries := []logEntry{{milliseconds(20.5), actOn("q", api.Quarantine, "ais")}, {milliseconds(22.5), actOn("r", api.Release, "ais")}}
	for second := 0.0; second < 40; second++ {
		late := scanEntry("b", second, "1,n=9000")
		late.stampMs += 8000
		entries = append(entries, late, scanEntry("ais", second, "1,mmsi=235000001"))
	}
	entries = slices.DeleteFunc(entries, func(e logEntry) bool { // so slow a label does not lapse
		return e.record.Scan != nil && e.record.Scan.Site == "ais" && (e.stampMs-epochMs)%4000 != 0
	})
	for _, cut := range replay(sector.New(smallCoast(), 0), withEveryTick(entries, 40), 0) {
		for _, track := range cut.Tiles[0].Tracks() {
			if source := track.Sources[0]; source.Site == "ais" && cut.TimeMs >= milliseconds(21) && source.TimeMs < milliseconds(21) {
				t.Errorf("revision %d of %d lists %+v", cut.Revision, cut.TimeMs, source)
			}
		}
	}
}

// A label has one report far away in the other sector, and is back with the next.
func TestNoRevisionListsAReportFromBeforeItsLabelLeftTheSector(t *testing.T) {
	const awayS = 27
	for backS := awayS + 1; backS < awayS+4; backS++ {
		p := newPair(borderedCoast(), promptly)
		for tenth := range 400 {
			nowMs, second := milliseconds(float64(tenth)/10), tenth/10
			if p.tick(nowMs); tenth%10 != 0 {
				continue
			}
			reports := map[string][]api.Report{"a": parseReports(second, "9,e=-9000"), "b": nil}
			switch {
			case second == awayS:
				reports["a"] = parseReports(second, "9,e=-9000", "1,e=9000")
			case second < awayS-2, second >= backS:
				reports["a"] = parseReports(second, "9,e=-9000", "1,e=-6000,ve=2")
			}
			late := sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs - 5500, Tracks: parseReports(second-6, "8,e=-7000")}}
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: reports["a"]}})
			p.apply(0, nowMs, late)
		}
		for _, cut := range p.cuts[0] {
			for _, track := range cut.Tiles[0].Tracks() {
				if source := track.Sources[0]; cut.TimeMs == milliseconds(awayS) && source.Label == "1" && source.TimeMs < cut.TimeMs {
					t.Errorf("if it is back in second %d, revision %d lists %+v", backS, cut.Revision, source)
				}
			}
		}
	}
}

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
// after which it may hurry.
func restlessLog(random *rand.Rand, hurried bool) (entries []logEntry) {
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
			if hurried && arrivalS%outageEveryS < 12 {
				entries = append(entries, logEntry{entries[len(entries)-1].stampMs, sector.Record{Hurry: true}})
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

func checkNewestReports(t *testing.T, hurried bool) {
	for seed := uint64(145); seed < 165; seed++ { // three of these reach a label that has moved on in the final memory
		s, accepted := sector.New(smallCoast(), 0), map[[2]string][]int64{}
		for _, entry := range restlessLog(rand.New(rand.NewPCG(seed, 0)), hurried) {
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

func TestASectorResumesToTheSameBytesAmongHurries(t *testing.T) {
	layout, entries := smallCoast(), restlessLog(rand.New(rand.NewPCG(1, 0)), true)
	checkResumes(t, layout, entries, replay(sector.New(layout, 0), entries, 0))
}

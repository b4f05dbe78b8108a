package sector_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

type logEntry struct {
	stampMs int64
	record  sector.Record
}

// halvedCoast has two regions, which meet at the origin.
func halvedCoast() *coast.Layout {
	return coast.NewLayout(coast.Coast{Bounds: smallCoast().Coast.Bounds, SitesPerRegion: 1, Sites: []coast.Site{
		{ID: "a", Kind: coast.Radar, Lat: originLat, Lon: originLon - 0.1, RangeM: 30_000},
		{ID: "b", Kind: coast.Radar, Lat: originLat, Lon: originLon + 0.1, RangeM: 30_000},
	}})
}

func scanOf(site string, second float64) sector.Record {
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second)}
	for _, text := range []string{"1,e=-60,ve=2", "2,e=120,n=300,ve=-3", "3,e=-900,n=600", "4,e=5000,ve=4"} {
		scan.Tracks = append(scan.Tracks, parseReport(text, second))
	}
	return sector.Record{Scan: scan}
}

func putSite(id string, site api.Site) sector.Record {
	return sector.Record{Act: &api.Act{ID: id, Kind: api.PutSite, Site: &site}}
}

var newcomer = api.Site{ID: "added", Kind: "radar", Lat: originLat, Lon: originLon, RangeM: 30_000}

// eventfulLog has late scans, gaps of 3 and 17 s, and a site that sends before it is added, and is then changed.
func eventfulLog() (entries []logEntry) {
	random := rand.New(rand.NewPCG(1, 2))
	modest := newcomer
	modest.MinSigmaM = 40
	acts := map[int]sector.Record{14: putSite("1", newcomer), 25: putSite("2", modest), 31: putSite("1", newcomer)}
	zone := api.Zone{ID: "z", Polygon: [][2]float64{{originLon - 0.1, originLat - 0.1}, {originLon, originLat + 0.1}, {originLon + 0.01, originLat - 0.1}}}
	acts[12] = sector.Record{Act: &api.Act{ID: "3", Kind: api.PutZone, Operation: api.Operation{Zone: &zone}}}
	acts[39] = sector.Record{Act: &api.Act{ID: "4", Kind: api.Undo, Operation: api.Operation{Undoes: "3"}}}
	for second := range 80 {
		if 18 <= second && second < 21 || 40 <= second && second < 57 {
			continue
		}
		now := float64(second)
		log := func(afterMs int64, record sector.Record) {
			entries = append(entries, logEntry{milliseconds(now) + afterMs, record})
		}
		log(50, scanOf("a", now))
		log(300, scanOf("added", now+0.1))
		if act, due := acts[second]; due {
			log(300, act)
		}
		log(300, scanOf("added", now+0.2))
		log(700, scanOf("b", now-float64(random.IntN(9))))
	}
	return entries
}

func replay(s *sector.Sector, entries []logEntry, fromMs int64) (cuts []*sector.Cut) {
	for _, entry := range entries {
		if entry.stampMs >= fromMs {
			cuts = append(cuts, s.Apply(entry.stampMs, must(sector.DecodeRecord(entry.record.Append(nil)))).Cuts...)
		}
	}
	return append(cuts, s.Release()...)
}

func asJSON(value any) string { return string(must(json.Marshal(value))) }

func describe(cuts []*sector.Cut) (all []string) {
	for _, cut := range cuts {
		line := fmt.Sprint(cut.Version, cut.Digest())
		if cut.Watched() {
			memory, _ := cut.Watch()
			line += strings.ReplaceAll(asJSON(memory), `"tracks":null`, `"tracks":[]`) // as an alert is served
		}
		all = append(all, line)
	}
	return all
}

func TestASectorResumesFromAnyCheckpointToTheSameBytes(t *testing.T) {
	layout, entries := halvedCoast(), eventfulLog()
	cuts := replay(sector.New(layout, 0), entries, 0)
	if !slices.ContainsFunc(describe(cuts), func(line string) bool { return strings.Contains(line, `"ended_ms"`) }) {
		t.Error("no alert was raised and ended")
	}
	checkResumes(t, layout, entries, cuts)
}

func checkResumes(t *testing.T, layout *coast.Layout, entries []logEntry, cuts []*sector.Cut) {
	t.Helper()
	want := describe(cuts)
	for i, cut := range cuts {
		if !cut.Resumable() {
			if cut.Final && cut.TimeMs%5000 == 4000 {
				t.Errorf("the final of %d ends a round, and has no checkpoint", cut.TimeMs)
			}
			continue
		}
		resumed := must(sector.Open(layout, 0, cut.Snapshot()))
		if fromMs, _ := resumed.ReplayFromMs(); !slices.Equal(describe(replay(resumed, entries, fromMs)), want[i+1:]) {
			t.Errorf("it goes on otherwise after the checkpoint of second %d", (cut.TimeMs-epochMs)/1000)
		}
	}
}

func TestReplicasThatDrawDifferentSubsetsAgree(t *testing.T) {
	layout, entries := halvedCoast(), eventfulLog()
	all, some := replay(sector.New(layout, 0), entries, 0), replay(sector.New(layout, 0), entries, 0)
	describe(all)
	random := rand.New(rand.NewPCG(3, 4))
	for _, i := range random.Perm(len(some))[:len(some)/3] {
		tile := random.IntN(2)
		got := some[i].Tiles[tile].Binary()
		if _, want := all[i].Tiles[tile].Picture(); !slices.Equal(got, want) {
			t.Errorf("revision %d of %d differs", some[i].Revision, some[i].TimeMs)
		}
	}
}

func TestGapsInTheStampsChangeNoFinalAndLeaveOutNoSecond(t *testing.T) {
	layout, entries := halvedCoast(), eventfulLog()
	const silenceS = 2000
	for second := range 20 {
		entries = append(entries, logEntry{milliseconds(float64(silenceS + second)), scanOf("a", float64(silenceS+second))})
	}
	var ticked []logEntry
	tickMs := entries[0].stampMs
	for _, entry := range entries {
		for ; tickMs < entry.stampMs; tickMs = sector.NextCutMs(tickMs) {
			ticked = append(ticked, logEntry{stampMs: tickMs})
		}
		ticked = append(ticked, entry)
	}
	finals := map[int64]string{}
	for _, cut := range replay(sector.New(layout, 0), ticked, 0) {
		if cut.Final {
			finals[cut.TimeMs] = cut.Digest()
		}
	}
	var firstMs, version int64
	for _, cut := range replay(sector.New(layout, 0), entries, 0) {
		if cut.Final && cut.Digest() != finals[cut.TimeMs] {
			t.Errorf("the final of %d differs", cut.TimeMs)
		}
		if cut.Version <= version {
			t.Errorf("version %d follows %d", cut.Version, version)
		}
		if version = cut.Version; cut.Revision == 0 && cut.TimeMs < milliseconds(80) {
			if firstMs != 0 && cut.TimeMs != firstMs+1000 {
				t.Errorf("revision 0 of %d follows that of %d", cut.TimeMs, firstMs)
			}
			firstMs = cut.TimeMs
		}
	}
}

// In a sector's first seconds the live memory learns about the sites itself. Then a new site takes the number of another.
func TestACheckpointCanBeReadJustAfterTheSitesWereNumberedAnew(t *testing.T) {
	f := newDuty(t)
	f.reports = func(_ string, second int) []api.Report { return parseReports(second, "1,ve=4") }
	put := func(id string) sector.Record {
		return sector.Record{Act: &api.Act{ID: id, Kind: api.PutSite, Site: &api.Site{ID: id, Kind: "radar", Lat: originLat, Lon: originLon, RangeM: 30_000}}}
	}
	f.run(2)
	later := put("later")
	later.Act.EffectMs = milliseconds(2)
	f.apply(1.6, later)
	f.run(3)
	f.apply(5.2, put("sooner"))
	f.apply(5.5, sector.Record{})
	if _, err := sector.Open(f.layout, 0, f.final.Snapshot()); err != nil {
		t.Error(err)
	}
}

package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// finderCoast has two finders, from which the origin bears about 045 and 315.
func finderCoast() *coast.Layout {
	return coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -3, South: 49, East: 1, North: 51}, Sites: []coast.Site{
		{ID: "radar", Kind: coast.Radar, Lat: originLat, Lon: originLon + 0.3, RangeM: 30_000},
		{ID: "west", Kind: coast.Finder, Lat: originLat - 0.1, Lon: originLon - 0.156, RangeM: 30_000},
		{ID: "east", Kind: coast.Finder, Lat: originLat - 0.1, Lon: originLon + 0.156, RangeM: 30_000},
		{ID: "cutter", Kind: coast.Finder, Lat: originLat, Lon: originLon, RangeM: 30_000, Moving: true},
	}})
}

func bore(site string, second float64, label string, degrees float64) logEntry {
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second), Bearings: []api.Bearing{{Label: label, BearingDeg: degrees, SigmaDeg: 2}}}
	return logEntry{scan.TimeMs, sector.Record{Scan: scan}}
}

func (e logEntry) delayed(seconds int64) logEntry {
	e.stampMs += 1000 * seconds
	return e
}

func pictureOf(t *testing.T, cuts []*sector.Cut, second float64, revision int) *api.Picture {
	t.Helper()
	tracksAt(t, cuts, second, revision) // for its checks
	place := slices.IndexFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(second) && c.Revision == revision })
	picture, _ := cuts[place].Tiles[0].Picture()
	return picture
}

func TestALineIsShownForAMinuteAndMakesNoVessel(t *testing.T) {
	cuts := replay(sector.New(finderCoast(), 0), ticking(80, bore("west", 5, "16", 45), bore("east", 6, "16", 315).delayed(3)), 0)
	for _, c := range []struct {
		second                     float64
		revision, lines, crossings int
	}{{4, 10, 0, 0}, {6, 0, 1, 0}, {6, 3, 2, 1}, {6, 10, 2, 1}, {64, 0, 2, 1}, {65, 10, 1, 0}, {66, 10, 0, 0}} {
		p := pictureOf(t, cuts, c.second, c.revision)
		if len(p.Tracks) > 0 || len(p.Bearings) != c.lines || c.lines > 0 && len(p.Bearings[0].Crossings) != c.crossings {
			t.Errorf("revision %d of second %v is %s", c.revision, c.second, p.AppendJSON(nil))
		}
	}
}

func TestBearingsGetVerdictsAsReportsDoAlsoInAReplayFromASnapshot(t *testing.T) {
	type judged struct {
		logEntry
		want api.Verdict
	}
	first := bore("west", 5, "16", 45)
	log := []judged{
		{first, api.Accepted},
		{first.delayed(1), api.Duplicate},
		{bore("west", 5, "16", 46).delayed(2), api.Conflict},
		{bore("cutter", 8, "16", 45), api.Invalid},
		{sent("west", 9, shipAt(235000001, 0, 0)), api.Invalid},
		{bore("west", 13, "16", 45).delayed(-3), api.Invalid},
	}
	for k := range 64 {
		log = append(log, judged{bore("east", 12+float64(k)/10, fmt.Sprint(k), 315), api.Accepted})
	}
	log = append(log, judged{bore("east", 19, "one more", 315), api.Invalid}, judged{bore("east", 20, "7", 315), api.Accepted},
		judged{bore("west", 10, "16", 45).delayed(11), api.Late}, judged{first.delayed(119), api.Duplicate})
	var entries []logEntry
	wanted := map[logKey]api.Verdict{}
	for _, j := range log {
		entries, wanted[logKey{j.stampMs, j.record.Scan}] = append(entries, j.logEntry), j.want
	}
	run := func(s *sector.Sector, fromMs int64) (finals []*sector.Cut) {
		for _, e := range ticking(130, slices.Clone(entries)...) {
			if e.stampMs < fromMs {
				continue
			}
			outcome := s.Apply(e.stampMs, e.record)
			if want := wanted[logKey{e.stampMs, e.record.Scan}]; want != "" && outcome.Judgements[0].Verdict() != want {
				t.Errorf("%+v is %s, and should be %s", e.record.Scan, outcome.Judgements[0].Verdict(), want)
			}
			finals = append(finals, slices.DeleteFunc(outcome.Cuts, func(c *sector.Cut) bool { return !c.Final })...)
		}
		return finals
	}
	finals := run(sector.New(finderCoast(), 0), 0)
	at := slices.IndexFunc(finals, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(4) }) // which is cut amid the bearings
	resumed := must(sector.Open(finderCoast(), 0, finals[at].Snapshot()))
	fromMs, _ := resumed.ReplayFromMs()
	if !slices.EqualFunc(run(resumed, fromMs), finals[at+1:], func(a, b *sector.Cut) bool { return a.Digest() == b.Digest() }) {
		t.Error("the replay has other finals")
	}
}

type logKey struct {
	stampMs int64
	scan    *api.Scan
}

func TestFinalsDoNotDependOnTheOrderOfBearings(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var entries []logEntry
	for k := range 100 {
		second := 1 + float64(k)/5
		entries = append(entries, bore([]string{"west", "east"}[k%2], second, fmt.Sprint(k%3), []float64{45, 315}[k%2]+random.NormFloat64()))
		entries = append(entries, sent("radar", second, shipAt(235000001, 0, 0)))
	}
	finals := func() (digests []string) {
		cuts := replay(sector.New(finderCoast(), 0), ticking(45, slices.Clone(entries)...), 0)
		if p := pictureOf(t, cuts, 20, sector.FinalRevision); len(p.Bearings) != 6 || p.Bearings[0].Track != p.Tracks[0].ID {
			t.Fatalf("the picture is %s", p.AppendJSON(nil))
		}
		for _, cut := range slices.DeleteFunc(cuts, func(c *sector.Cut) bool { return !c.Final }) {
			digests = append(digests, cut.Digest())
		}
		return digests
	}
	want := finals()
	entries = append(entries, entries[:50]...)
	for i := range entries {
		entries[i].stampMs += random.Int64N(9000)
	}
	if !slices.Equal(finals(), want) {
		t.Error("delays and repeats have changed the finals")
	}
}

func TestAQuarantinedFindersLinesGo(t *testing.T) {
	quarantine := logEntry{milliseconds(10), sector.Record{Act: &api.Act{ID: "q", Kind: api.Quarantine, SiteID: "west"}}}
	cuts := replay(sector.New(finderCoast(), 0), ticking(40, bore("west", 5, "16", 45), quarantine), 0)
	if before, after := pictureOf(t, cuts, 8, 0), pictureOf(t, cuts, 20, 0); len(before.Bearings) != 1 || len(after.Bearings) != 0 {
		t.Errorf("there are %d lines, and then %d", len(before.Bearings), len(after.Bearings))
	}
}

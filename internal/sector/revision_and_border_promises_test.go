package sector_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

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

func TestTheOrderInWhichTwoSitesWereAddedChangesNoFinal(t *testing.T) {
	finalOf := func(order ...string) *api.Picture {
		var entries []logEntry
		for _, id := range order {
			site := newcomer
			site.ID = id
			act := putSite(id, site)
			act.Act.EffectMs = milliseconds(5)
			entries = append(entries, logEntry{milliseconds(1), act})
		}
		for second := 5.0; second < 40; second++ {
			entries = append(entries, logEntry{milliseconds(second), scanOf("x", second)}, logEntry{milliseconds(second), scanOf("y", second)})
		}
		picture, _ := cutAt(replay(sector.New(smallCoast(), 0), withEveryTick(entries, 45), 0), 30, sector.FinalRevision).Tiles[0].Picture()
		return picture
	}
	if one, other := finalOf("x", "y"), finalOf("y", "x"); one.Digest != other.Digest {
		t.Errorf("the same records give two finals: the first track is %s in one and %s in the other", one.Tracks[0].ID, other.Tracks[0].ID)
	}
}

// A hurry may leave out the revision 0 of its own seconds, and nothing else. At second 25 a craft runs through a zone,
// and a ship says for three seconds that it is in distress.
func TestAHurryCostsNoFinalAndNoAlert(t *testing.T) {
	known.Bug(t, "S-7")
	const fromS, untilS = 20, 35
	west, east := parseReport("1,e=0,n=-500", 0), parseReport("1,e=60,n=500", 0)
	c := smallCoast().Coast
	c.Zones = []api.Zone{{ID: "boom", Polygon: [][2]float64{{west.Lon, west.Lat}, {east.Lon, west.Lat}, {east.Lon, east.Lat}, {west.Lon, east.Lat}}}}
	run := func(hurried bool) (firsts []int64, finals []string, raised []api.AlertKind) {
		var entries []logEntry
		for second := 0.0; second < 60; second++ {
			nowMs, ship := milliseconds(second), parseReport("1,n=3000,ve=4,mmsi=235000001", second)
			if ship.Status = api.Some[uint8](0); 25 <= second && second < 28 {
				ship.Status = api.Some[uint8](14)
			}
			entries = append(entries,
				logEntry{nowMs, sector.Record{Scan: &api.Scan{Site: "ais", TimeMs: nowMs, Tracks: []api.Report{ship}}}},
				logEntry{nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{parseReport("1,e=-490,ve=20,sigma=3", second)}}}},
				logEntry{nowMs, sector.Record{Hurry: hurried && fromS <= second && second < untilS}})
		}
		for _, cut := range replay(sector.New(coast.NewLayout(c), 0), withEveryTick(entries, 60), 0) {
			if second := (cut.TimeMs - epochMs) / 1000; cut.Final {
				finals = append(finals, fmt.Sprint(second, cut.Digest()))
			} else if cut.Revision == 0 && (second < fromS || second >= untilS) {
				firsts = append(firsts, second)
			}
			if cut.Watched() {
				_, changed := cut.Watch()
				for _, alert := range changed {
					raised = append(raised, alert.Kind)
				}
			}
		}
		return firsts, finals, raised
	}
	wantFirsts, wantFinals, wantRaised := run(false)
	firsts, finals, raised := run(true)
	if !slices.Equal(firsts, wantFirsts) {
		t.Errorf("outside the hurry, only the seconds %v have a revision 0", firsts)
	}
	if !slices.Equal(finals, wantFinals) {
		t.Error("the hurry has changed a final, or left one out")
	}
	for _, kind := range []api.AlertKind{api.AlertZone, api.AlertDistress} {
		if !slices.Contains(wantRaised, kind) || !slices.Contains(raised, kind) {
			t.Errorf("an alert of the kind %s is raised without a hurry: %v, and with one: %v", kind, slices.Contains(wantRaised, kind), slices.Contains(raised, kind))
		}
	}
}

// A moored ship broadcasts every 3 minutes, and its receiver passes on each message as it comes.
func TestAMooredShipOutlastsAnUpgradeAndKeepsItsIDThroughASkip(t *testing.T) {
	const beginsAgainS = 200.7
	var entries []logEntry
	for second := 0.0; second <= 360; second += 180 {
		scan := &api.Scan{Site: "ais", TimeMs: milliseconds(second), Tracks: []api.Report{parseReport("1,mmsi=235000001", second)}}
		entries = append(entries, logEntry{scan.TimeMs, sector.Record{Scan: scan}})
	}
	entries = withEveryTick(entries, 380)
	earlier := slices.DeleteFunc(slices.Clone(entries), func(e logEntry) bool { return e.stampMs > milliseconds(beginsAgainS) })
	for _, how := range []string{"an upgrade", "a skip"} {
		s := sector.New(smallCoast(), 0)
		last := cutAt(replay(s, earlier, 0), 190, sector.FinalRevision)
		id := last.Tiles[0].Tracks()[0].ID
		if how == "a skip" {
			s.Apply(milliseconds(beginsAgainS), sector.Record{Act: &api.Act{ID: "skip", Kind: api.Skip}})
		} else {
			s = must(sector.TakeOver(smallCoast(), 0, milliseconds(beginsAgainS), sector.Record{Handover: last.Handover()}))
			picturesMs, verdictsMs := s.ReplayFromMs()
			replay(s, earlier, min(picturesMs, verdictsMs))
		}
		cuts, missing := replay(s, entries[len(earlier):], 0), 0
		for second := 210.0; second < 360; second++ {
			if len(cutAt(cuts, second, sector.FinalRevision).Tiles[0].Tracks()) == 0 {
				missing++
			}
		}
		if missing > 0 && how == "an upgrade" {
			t.Errorf("after %s, the ship is missing from %d finals", how, missing)
		}
		if after := cutAt(cuts, 365, sector.FinalRevision).Tiles[0].Tracks()[0]; after.ID != id && !slices.Contains(after.Was, id) {
			t.Errorf("after %s, %s has become %s, which was %v", how, id, after.ID, after.Was)
		}
	}
}

// Its label and its MMSI are the same, and it is where it was heading.
func TestAVesselKeepsItsIDOrListsItAfterAnOutageOfTwoMinutes(t *testing.T) {
	const fromS, untilS = 40, 160
	var entries []logEntry
	for second := 0.0; second < untilS+20; second++ {
		if second < fromS || second >= untilS {
			scan := &api.Scan{Site: "ais", TimeMs: milliseconds(second), Tracks: []api.Report{parseReport("1,ve=8,mmsi=235000001", second)}}
			entries = append(entries, logEntry{milliseconds(second), sector.Record{Scan: scan}})
		}
	}
	cuts := replay(sector.New(smallCoast(), 0), withEveryTick(entries, untilS+25, fromS, untilS), 0)
	before, after := cutAt(cuts, fromS-5, sector.FinalRevision).Tiles[0].Tracks()[0], cutAt(cuts, untilS+5, sector.FinalRevision).Tiles[0].Tracks()[0]
	if after.ID != before.ID && !slices.Contains(after.Was, before.ID) {
		t.Errorf("%s has become %s, which was %v", before.ID, after.ID, after.Was)
	}
}

// A transponder's first fix is 10 km wrong, on the far side of the border. From second 20 on it is right.
func TestALabelThatMovesFarAcrossABorderLeavesNoVesselBehind(t *testing.T) {
	for name, sitesPerSector := range map[string]int{"one sector": 0, "two sectors": 1} {
		c := halvedCoast().Coast
		c.SitesPerSector, c.Sites[0].Kind = sitesPerSector, coast.AIS
		p := newPair(coast.NewLayout(c), promptly)
		for tenth := range 1500 {
			nowMs, second := milliseconds(float64(tenth)/10), float64(tenth/10)
			if p.tick(nowMs); tenth%100 == 0 {
				text := "1,mmsi=235000001,e=5000"
				if second < 20 {
					text = "1,mmsi=235000001,e=-5000"
				}
				p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{parseReport(text, second)}}})
			}
		}
		var twice []int64
		for at, byLabel := range p.shown(t) {
			if at.revision == sector.FinalRevision && len(byLabel["1"]) > 1 {
				twice = append(twice, at.second)
			}
		}
		if twice != nil {
			t.Errorf("with %s, the finals of the seconds from %d to %d show the label in two tracks", name, slices.Min(twice), slices.Max(twice))
		}
	}
}

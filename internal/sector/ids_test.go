package sector_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func scanEntry(site string, second float64, texts ...string) logEntry {
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second)}
	for _, text := range texts {
		scan.Tracks = append(scan.Tracks, parseReport(text, second))
	}
	return logEntry{scan.TimeMs, sector.Record{Scan: scan}}
}

// Label 2 has gone to another vessel meanwhile.
func TestALabelGetsItsIDBackAfterAnOutageOnlyWhereItWasHeading(t *testing.T) {
	for _, outageS := range []float64{100, 900} {
		var entries []logEntry
		for second := range 30 {
			entries = append(entries, scanEntry("a", float64(second), "1,ve=2", "2,n=5000"), scanEntry("a", float64(30+second)+outageS, "1,ve=2", "2,n=9000"))
		}
		cuts := replay(sector.New(smallCoast(), 0), withEveryTick(entries, 70+outageS, 30, 30+outageS), 0)
		for _, revision := range []int{0, sector.FinalRevision} {
			ids := map[string][]string{}
			for _, second := range []float64{25, 35 + outageS} {
				for _, track := range cutAt(cuts, second, revision).Tiles[0].Tracks() {
					ids[track.Sources[0].Label] = append(ids[track.Sources[0].Label], track.ID)
				}
			}
			if len(ids["1"]) != 2 || len(ids["2"]) != 2 || ids["1"][0] != ids["1"][1] || ids["2"][0] == ids["2"][1] {
				t.Errorf("around an outage of %g s, revision %d has the ids %v", outageS, revision, ids)
			}
		}
	}
}

// The new rules begin just before a live step, or just before a final one.
func TestAnOverdueBroadcastIsShownThroughAnUpgrade(t *testing.T) {
	for _, beginsS := range []float64{200.7, 201.2} {
		entries := withEveryTick([]logEntry{scanEntry("ais", 1, "1,mmsi=235000001")}, 260)
		split := slices.IndexFunc(entries, func(e logEntry) bool { return e.stampMs > milliseconds(beginsS) })
		last := cutAt(replay(sector.New(smallCoast(), 0), entries[:split], 0), 190, sector.FinalRevision)
		s := must(sector.Open(smallCoast(), 0, last.LastSnapshot()))
		for _, cut := range replay(s, entries[split:], 0) {
			if tracks := cut.Tiles[0].Tracks(); cut.Eager() && (len(tracks) != 1 || tracks[0].ID != last.Tiles[0].Tracks()[0].ID) {
				t.Fatalf("from %g, revision %d of %d has %v", beginsS, cut.Revision, cut.TimeMs, tracks)
			}
		}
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
			s, _ = underNewRules(smallCoast(), 0, last.LastSnapshot(), earlier)
		}
		cuts, missing := replay(s, entries[len(earlier):], 0), 0
		for second := 210.0; second < 360; second++ {
			if len(cutAt(cuts, second, sector.FinalRevision).Tiles[0].Tracks()) == 0 {
				missing++
			}
		}
		if missing > 0 {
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

// Ship 1 is moored, and ship 2 has missed a broadcast too. Ship 3 was reported every second, until it fell silent.
func TestAMooredShipIsShownThroughAnUpgradeThoughItHasMissedABroadcast(t *testing.T) {
	late := scanEntry("ais", 200, "1,mmsi=235000001,n=900")
	late.stampMs += 20_000
	entries := []logEntry{
		scanEntry("ais", 0, "1,mmsi=235000001", "2,mmsi=235000002,n=2000"), scanEntry("ais", 180, "1,mmsi=235000001,n=5"),
		scanEntry("ais", 180, "1,mmsi=235000001,n=700"), late,
	}
	for second := 260; second <= 289; second++ {
		entries = append(entries, scanEntry("ais", float64(second), "3,mmsi=235000003,n=4000"))
	}
	requireShownThroughTheUpgrade(t, entries, 2, 306, 340)
}

// Its receiver reports another ship every second.
func TestAMooredShipIsShownThroughAnUpgradeWheneverItBroadcasts(t *testing.T) {
	for name, times := range map[string][]int{"in the open seconds": {118, 298}, "twice in a second": {20, 200, 201}} {
		t.Run(name, func(t *testing.T) {
			var entries []logEntry
			for second := range 360 {
				tracks := []string{"3,mmsi=235000003,n=4000"}
				if slices.Contains(times, second) {
					tracks = append(tracks, "1,mmsi=235000001")
				}
				entries = append(entries, scanEntry("ais", float64(second), tracks...))
			}
			requireShownThroughTheUpgrade(t, entries, 2, 293, 306, 340)
		})
	}
}

func requireShownThroughTheUpgrade(t *testing.T, entries []logEntry, ships int, seconds ...float64) {
	const beginsAgainS = 300.7
	entries = withEveryTick(entries, 360)
	split := slices.IndexFunc(entries, func(e logEntry) bool { return e.stampMs > milliseconds(beginsAgainS) })
	unbroken := replay(sector.New(smallCoast(), 0), entries, 0)
	s, _ := underNewRules(smallCoast(), 0, cutAt(unbroken, 290, sector.FinalRevision).Snapshot(), entries[:split])
	cuts := replay(s, entries[split:], 0)
	same := func(a, b api.Track) bool {
		return a.ID == b.ID && a.Sources[0].TimeMs == b.Sources[0].TimeMs && math.Abs(a.Lat-b.Lat) < 1e-4
	}
	for _, revision := range []int{0, sector.FinalRevision} {
		for _, second := range seconds {
			if revision == 0 && second < beginsAgainS {
				continue
			}
			got, want := cutAt(cuts, second, revision).Tiles[0].Tracks(), cutAt(unbroken, second, revision).Tiles[0].Tracks()
			if len(want) != ships || !slices.EqualFunc(got, want, same) {
				t.Errorf("revision %d of second %g has %+v, want %+v", revision, second, got, want)
			}
		}
	}
}

// The nodes lose power just after an outage, so their snapshot is that of a final within it.
func TestIDsOutlastAnUpgradeJustAfterAnOutage(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) && (second < 40 || second > 75) {
			return parseReports(second, "1,ve=5", "2,n=700,ve=-3")
		}
		return nil
	}
	f.run(39)
	before := idsOf(f.live)
	f.run(35)
	within := f.final
	f.run(12)
	f.second, f.final = f.second+5, within
	f.upgrade()
	if f.run(15); !slices.Equal(idsOf(f.live), before) {
		t.Errorf("the ids were %v, and are %v", before, idsOf(f.live))
	}
}

// The radar's tracker is restarted in the same 20 s as the nodes, and gives each vessel its neighbour's label.
func TestIDsStayWithTheirVesselsThoughASiteIsRenumberedInAnUpgrade(t *testing.T) {
	checkRenumberingInAnUpgrade(t, 1500)
	checkRenumberingInAnUpgrade(t, 150)
}

func TestIDsStayWithCloseVesselsThoughASiteIsRenumberedInAnUpgrade(t *testing.T) {
	checkRenumberingInAnUpgrade(t, 50)
}

func checkRenumberingInAnUpgrade(t *testing.T, apartM int) {
	for _, restored := range []bool{false, true} {
		f, turn := newDuty(t), 0
		f.reports = func(site string, second int) (reports []api.Report) {
			for k := 0; k < 3 && site == "a"; k++ {
				reports = append(reports, parseReports(second, fmt.Sprintf("%d,n=%d,ve=5", (k+turn)%3, apartM*k))...)
			}
			return reports
		}
		f.run(40)
		before := []string{f.trackOf("a", "0").ID, f.trackOf("a", "1").ID, f.trackOf("a", "2").ID}
		snapshot := f.final.LastSnapshot()
		if restored {
			snapshot = f.final.Snapshot()
		}
		f.second, turn = f.second+20, 1
		f.takeOver(snapshot)
		for range 25 {
			if f.run(1); len(idsOf(f.live)) == 0 {
				continue
			}
			for k, id := range before {
				if track := f.trackOf("a", fmt.Sprint((k+turn)%3)); track.ID != id {
					t.Fatalf("in second %d, vessel %d is %s, and was %s (from a backup: %v)", f.second, k, track.ID, id, restored)
				}
			}
		}
	}
}

// Each has broadcast once, and some after the final of which the snapshot is.
func TestAMooredShipThatWasFirstHeardJustBeforeAStopIsShownUnderNewRules(t *testing.T) {
	for _, handedS := range []int{25, 44} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			if site == "ais" && second%4 == 0 && second <= 44 {
				return parseReports(second, fmt.Sprintf("%d,n=%d,mmsi=%d,status=5", second, 100*second, 235_000_000+second))
			}
			return nil
		}
		f.run(handedS)
		handed := f.final
		f.run(46 - handedS)
		before := len(idsOf(f.live))
		f.second, f.final = f.second+15, handed
		f.upgrade()
		if f.run(15); len(idsOf(f.live)) != before {
			t.Errorf("with a handover of second %d, %d ships were shown, and %d are", handedS, before, len(idsOf(f.live)))
		}
	}
}

// Both radars scan on, at any phase of the second. They drop one boat, and later give its label to another.
func TestATrackThatWorkingRadarsHaveDroppedLeavesItsIDAndMMSIToNoOther(t *testing.T) {
	for _, phaseS := range []float64{0, 0.1, 0.45, 0.8} {
		for _, broadcastS := range []int{0, 20} {
			for _, c := range []struct{ goneS, northM int }{{40, 500}, {120, 2000}, {120, 0}} {
				var entries []logEntry
				for second := range 200 + c.goneS {
					nowS, reports := float64(second)+phaseS, []string{"other,n=9000,ve=3"}
					if second < broadcastS {
						entries = append(entries, scanEntry("ais", nowS, "1,ve=4,mmsi=235000001"))
					}
					if second < 60 || second > 60+c.goneS {
						reports = append(reports, fmt.Sprintf("1,n=%d,ve=4", c.northM*min(1, second/60)))
					}
					entries = append(entries, scanEntry("a", nowS, reports...), scanEntry("b", nowS, reports...))
				}
				cuts := replay(sector.New(smallCoast(), 0), withEveryTick(entries, float64(200+c.goneS)), 0)
				before, after := idsOf(cutAt(cuts, 50, 0)), cutAt(cuts, float64(120+c.goneS), 0)
				for _, track := range after.Tiles[0].Tracks() {
					if track.Sources[0].Label == "1" && (track.MMSI != 0 || slices.Contains(before, track.ID)) {
						t.Errorf("at phase %v, after %+v, the newcomer is %s, with the MMSI %d; the ids were %v", phaseS, c, track.ID, track.MMSI, before)
					}
				}
			}
		}
	}
}

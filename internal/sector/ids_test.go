package sector_test

import (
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
		s := must(sector.TakeOver(smallCoast(), 0, milliseconds(beginsS), sector.Record{Handover: last.Handover()}))
		for _, cut := range replay(s, entries[split:], 0) {
			if tracks := cut.Tiles[0].Tracks(); cut.Eager() && (len(tracks) != 1 || tracks[0].ID != last.Tiles[0].Tracks()[0].ID) {
				t.Fatalf("from %g, revision %d of %d has %v", beginsS, cut.Revision, cut.TimeMs, tracks)
			}
		}
	}
}

package sector_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func countFlagged(cut *sector.Cut) (count int) {
	for _, tile := range cut.Tiles {
		for _, track := range tile.Tracks() {
			if track.Flags&api.Distress != 0 {
				count++
			}
		}
	}
	return count
}

// flood has the first site send more callers than there is room for.
func (l *listeners) flood() { l.floodFrom(240_000_000) }

func (l *listeners) floodFrom(firstMMSI int) {
	for scan := range 21 {
		calls := make([]api.Call, api.MaxCalls)
		for k := range calls {
			calls[k] = api.Call{Kind: api.DSCCall, MMSI: uint32(firstMMSI + scan*api.MaxCalls + k)}
		}
		l.post(0, api.Scan{Calls: calls})
	}
	l.run(1)
}

func TestAFloodOfCallsHidesNoneThatAnotherSiteOrATrackBearsOut(t *testing.T) {
	l, shared := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.ship = "1,mmsi=235000002,status=0"
	l.run(20)
	l.flood()
	shared.HeardMs = l.nowMs()
	l.hear(0, shared, api.Call{Kind: api.DSCCall, MMSI: 235000002, Text: "fire"})
	l.hear(1, shared, api.Call{Kind: api.DSCCall, MMSI: 235000002, Text: "listing"})
	for _, words := range []string{"sinking", "fire"} {
		if !hasOpenEmergency(l.open(), words) {
			t.Errorf("no alert says %q", words)
		}
	}
	if countFlagged(l.live(0)) != 1 {
		t.Error("the ship that the honest site heard is not flagged")
	}
}

func TestAFloodOfCallsHidesNoCallerWithoutATrack(t *testing.T) {
	l := newListeners(1)
	l.flood()
	if l.hear(0, callFrom("e=9000", api.DSCCall, 235000001, "sinking")); !hasOpenEmergency(l.open(), "sinking") {
		t.Error("the call raised no alert")
	}
}

func TestAShipThatOnlyAFloodingSiteHearsIsFlagged(t *testing.T) {
	l := newListeners(1)
	l.ship = "1,mmsi=235000002,status=0"
	l.flood()
	if l.hear(0, api.Call{Kind: api.DSCCall, MMSI: 235000002, Text: "fire"}); countFlagged(l.live(0)) != 1 || !hasOpenEmergency(l.open(), "fire") {
		t.Errorf("%d tracks are flagged, or no alert says that there is a fire", countFlagged(l.live(0)))
	}
}

func (l *listeners) mergeBoth() {
	merge := api.Act{ID: "merge", Kind: api.Merge}
	for _, track := range l.live(0).LiveTracks() {
		side := loggedSighting(track)
		side.Fixes = l.live(0).Fixes(side.Reports)
		merge.Tracks = append(merge.Tracks, side)
	}
	l.apply(0, l.nowMs(), sector.Record{Act: &merge})
}

func TestAMergedShipsCallIsNotPutOnItsNamesake(t *testing.T) {
	for _, mmsi := range []uint32{235000001, 235000002} {
		l := newListeners(1)
		for second := range 45 {
			l.post(0, api.Scan{Tracks: parseReports(l.second, "1,e=9000,vn=2,mmsi=235000001,status=0", "2,e=9300,vn=2,mmsi=235000002,status=0")})
			if second > 24 {
				l.post(1, api.Scan{Tracks: parseReports(l.second, fmt.Sprint("1,e=-20000,mmsi=", mmsi))})
			}
			if l.run(1); second == 20 {
				l.mergeBoth()
			}
		}
		if l.hear(0, api.Call{Kind: api.DSCCall, MMSI: mmsi}); len(l.open()) != 1 || l.open()[0].AtLatest().Located {
			t.Errorf("%d has called, and the alerts are %s", mmsi, asJSON(l.open()))
		}
	}
}

func TestEitherShipOfAMergedTrackIsFoundAndFlaggedWhenItCalls(t *testing.T) {
	for _, mmsi := range []uint32{235000001, 235000002} {
		l := newListeners(1)
		sail := func(seconds int) {
			for range seconds {
				l.post(0, api.Scan{Tracks: parseReports(l.second, "1,e=9000,vn=2,mmsi=235000001,status=0", "2,e=9300,vn=2,mmsi=235000002,status=0")})
				l.run(1)
			}
		}
		sail(20)
		l.mergeBoth()
		sail(4)
		l.post(0, api.Scan{Calls: []api.Call{{Kind: api.DSCCall, MMSI: mmsi}}})
		sail(15)
		final := cutAt(l.cuts[0], float64(l.second-13), sector.FinalRevision)
		if open := l.open(); len(l.live(0).LiveTracks()) != 1 || len(open) != 1 || len(open[0].Tracks) != 1 || countFlagged(l.live(0))+countFlagged(final) != 2 {
			t.Errorf("%d has called, %d tracks are flagged, and the alerts are %s", mmsi, countFlagged(l.live(0)), asJSON(open))
		}
	}
}

func TestFinalsFlagACallerAlikeWhicheverScanComesFirst(t *testing.T) {
	var flagged [2][]int
	for order, agesMs := range [][]int64{{7000, 1000}, {1000, 7000}} {
		l := newListeners(1)
		l.ship = "1,mmsi=235000001,status=0"
		l.run(20)
		call := api.Call{Kind: api.DSCCall, MMSI: 235000001, HeardMs: l.nowMs() - 7000}
		for _, ageMs := range agesMs {
			l.apply(0, l.nowMs(), sector.Record{Scan: &api.Scan{Site: "a", TimeMs: l.nowMs() - ageMs, Calls: []api.Call{call}}})
		}
		l.run(15)
		for second := 10.0; second < 24; second++ {
			flagged[order] = append(flagged[order], countFlagged(cutAt(l.cuts[0], second, sector.FinalRevision)))
		}
	}
	if !slices.Equal(flagged[0], flagged[1]) || !slices.Contains(flagged[0], 1) {
		t.Errorf("the finals flag %v", flagged)
	}
}

func TestACallAmidAFloodStaysListedUntilItIsAcknowledged(t *testing.T) {
	l := newListeners(1)
	l.flood()
	l.hear(0, callFrom("e=9000", api.DSCCall, 235000001, "sinking"))
	l.floodFrom(250_000_000)
	l.floodFrom(260_000_000)
	if !slices.ContainsFunc(l.alerts(), func(a api.Alert) bool { return strings.Contains(a.Reason, "sinking") }) {
		t.Error("the call is no longer listed, even as ended")
	}
}

func TestCallsFromAClockThatIsAheadKeepTheirOrder(t *testing.T) {
	l, call := newListeners(1), callFrom("e=9000", api.DSCCall, 235000001, "sinking")
	l.hear(0, call)
	cancellation := api.Call{Kind: api.CancelCall, MMSI: call.MMSI, HeardMs: l.nowMs() + 55_000}
	call.HeardMs = l.nowMs() + 60_000
	if l.hear(0, cancellation, call); len(l.alerts()) != 2 || strings.Contains(l.open()[0].AtLatest().Reason, "cancelled") {
		t.Errorf("the alerts are %s", asJSON(l.alerts()))
	}
}

package bubble_test

import (
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
)

func TestBearingsOfTwoSectorsCrossAndOutlastAnOutageAndAnUpgrade(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		row := rowOf(2)
		middle := (row.Sites[0].Lon + row.Sites[1].Lon) / 2
		row.SitesPerSector, row.SitesPerRegion, row.Borders = 2, 2, []coast.Border{{Lat: 50.1, Lon: middle, Runs: coast.NorthSouth}}
		row.Sites = append(row.Sites,
			coast.Site{ID: "west", Kind: coast.Finder, Lat: 50.05, Lon: middle - 0.02, RangeM: 20_000},
			coast.Site{ID: "east", Kind: coast.Finder, Lat: 50.05, Lon: middle + 0.135, RangeM: 20_000})
		c := bubble.Start(t, bubble.Plan{Coast: row, Edition: "-old"})
		post := func(scan api.Scan) api.Counts {
			return sure(c.Client(c.SiteTokens[scan.Site]).Post(t.Context(), &scan)).Counts
		}
		calledMs := time.Now().UnixMilli()
		scans := []api.Scan{
			{Site: "west", TimeMs: calledMs, Bearings: []api.Bearing{{Label: "16", BearingDeg: 45, SigmaDeg: 2}, {Label: "bad", BearingDeg: 400, SigmaDeg: 2}}},
			{Site: "east", TimeMs: calledMs, Bearings: []api.Bearing{{Label: "16", BearingDeg: 315, SigmaDeg: 2}}},
		}
		if west, east := post(scans[0]), post(scans[1]); west != (api.Counts{Accepted: 1, Invalid: 1}) || east != (api.Counts{Accepted: 1}) {
			t.Fatalf("the verdicts are %+v and %+v", west, east)
		}
		ship := api.Report{Label: "1", Existence: 0.99, State: api.State{Lat: 50.1, Lon: middle + 0.0575, Cov: [10]float64{0: 225, 4: 225, 7: 0.1, 9: 0.1}}}
		for range 20 {
			post(api.Scan{Site: "site-1", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{ship}})
			time.Sleep(time.Second)
		}
		linesAt := func(timeMs int64) []api.BearingLine {
			return ask[api.Bearings](t, c, 0, fmt.Sprint("GET /v1/bearings?time_ms=", timeMs), "", http.StatusOK).Bearings
		}
		pastMs := calledMs/1000*1000 + 5000
		shown, id := linesAt(pastMs), pictureAt(t, c, 1, fmt.Sprint(pastMs)).Tracks[0].ID
		if len(shown) != 2 || len(shown[0].Crossings) != 1 || shown[0].Crossings[0].Track != id || shown[0].Track+shown[1].Track != "" {
			t.Fatalf("the lines are %+v. Each reaches another sector, so only their crossing can name %s", shown, id)
		}

		blackOut(c, 5*time.Second)
		time.Sleep(15 * time.Second)
		if counts, now := post(scans[1]), linesAt(time.Now().Unix()*1000-1000); counts.Duplicate != 1 || len(now) != 2 || len(now[0].Crossings) != 1 {
			t.Errorf("after an outage, a repeat is %+v, and the lines are %+v", counts, now)
		}
		time.Sleep(3 * time.Minute)
		if past, now := linesAt(pastMs), linesAt(time.Now().Unix()*1000-1000); !reflect.DeepEqual(past, shown) || len(now) > 0 {
			t.Errorf("history has %+v, and the present %+v", past, now)
		}

		scans[1].TimeMs = time.Now().UnixMilli()
		post(scans[1])
		upgradeAtOnce(t, c, time.Second)
		time.Sleep(15 * time.Second)
		if counts, now := post(scans[1]), linesAt(time.Now().Unix()*1000-1000); counts.Duplicate != 1 || len(now) != 1 {
			t.Errorf("after an upgrade, a repeat is %+v, and the lines are %+v", counts, now)
		}
	})
}

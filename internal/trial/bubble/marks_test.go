package bubble_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/bubble"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// marksShown describes each marked track of a row's final of 15 s ago.
func marksShown(t *testing.T, c *bubble.Cluster, regions int) string {
	t.Helper()
	var shown []string
	for region := range regions {
		for _, track := range pictureAt(t, c, region, fmt.Sprint(time.Now().Unix()*1000-15_000)).Tracks {
			if track.Flags&api.Manual != 0 {
				shown = append(shown, track.Particulars.Name)
			} else if track.Identity != "" {
				shown = append(shown, fmt.Sprint(track.MMSI, ":", track.Identity))
			}
		}
	}
	slices.Sort(shown)
	return strings.Join(shown, " ")
}

func TestMarksOutlastAnUpgradeADivisionAndAnOutageAndCanThenBeUndone(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		row := rowOf(2)
		row.SitesPerSector = 2
		c := startFerriesBy(t, bubble.Plan{Coast: row, Edition: "-old"})
		operator, ctx, list := c.Client(c.OperatorToken), t.Context(), api.List{ID: "wanted", Identity: api.Suspect, Alert: true}
		for k := range uint32(10_000) {
			list.MMSI = append(list.MMSI, 235_000_007+k)
		}
		written := sure(operator.PutList(ctx, list))
		east := pictureAt(t, c, 1, "latest").Tracks[0]
		sure(operator.SetClass(ctx, east.ID, api.Friend))
		class := sure(operator.SetClass(ctx, east.ID, api.Own))
		manual := sure(operator.EnterTrack(ctx, api.ManualTrack{Lat: 50.15, Lon: 0.39, SigmaM: 300, Ve: 8, Name: "Puffin"})) // it crosses the border
		divide := func() {
			direct(t, c, "/v1/sectors/s1/divide")
			time.Sleep(45 * time.Second)
			if regions := sure(operator.Regions(ctx)); regions[1].Sector != "s2" {
				t.Fatalf("it has not divided: %v", regions)
			}
		}
		for _, event := range []func(){func() {}, func() { upgradeAtOnce(t, c, time.Second) }, divide, func() { blackOut(c, 5*time.Second) }} {
			event()
			time.Sleep(30 * time.Second)
			if got, want := marksShown(t, c, 2), fmt.Sprintf("%d:own 235000007:suspect Puffin", east.MMSI); got != want {
				t.Fatalf("the finals show %q, want %q", got, want)
			}
		}
		if lists := sure(operator.Lists(ctx)); len(lists) != 1 || len(lists[0].MMSI) != len(list.MMSI) {
			t.Errorf("there are %d lists, or members are missing", len(lists))
		}
		sure(operator.Undo(ctx, written.Written.Act))
		sure(operator.Undo(ctx, class.Act))
		sure(operator.RemoveTrack(ctx, manual.ID))
		time.Sleep(17 * time.Second)
		if got, want := marksShown(t, c, 2), fmt.Sprintf("%d:friend", east.MMSI); got != want {
			t.Errorf("the finals then show %q, want %q", got, want)
		}
	})
}

func TestFuseGivesTheSameMarksAsTheClusterWhileTheirVesselsCrossABorder(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 3)
		operator, ctx := c.Client(c.OperatorToken), t.Context()
		ferries := slices.Concat(pictureAt(t, c, 0, "latest").Tracks, pictureAt(t, c, 1, "latest").Tracks)
		for _, ferry := range ferries {
			sure(operator.SetClass(ctx, ferry.ID, api.Own))
		}
		manual := sure(operator.EnterTrack(ctx, api.ManualTrack{Lat: 50.15, Lon: 0.39, SigmaM: 300}))
		sure(operator.Merge(ctx, ferries[0].ID, manual.ID))
		toMs := time.Now().Unix()*1000 + 45_000
		time.Sleep(time.Minute)
		var last []api.Track
		for _, want := range fusedFinals(t, c, 2, toMs, true) {
			if got := sure(operator.Picture(ctx, want.Region, want.TimeMs, want.Revision)); got.Digest != want.Digest {
				t.Fatalf("fuse gives\n%s\nand the cluster\n%s", want.AppendJSON(nil), got.AppendJSON(nil))
			}
			if want.TimeMs == toMs {
				last = append(last, want.Tracks...)
			}
		}
		for _, ferry := range ferries {
			if !slices.ContainsFunc(last, func(track api.Track) bool {
				return track.ID == ferry.ID && track.Identity == api.Own && slices.Contains(track.Was, manual.ID) == (ferry.ID == ferries[0].ID)
			}) {
				t.Errorf("%s has lost its marks: %+v", ferry.ID, last)
			}
		}
	})
}

func TestABadMarkIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		id := sure(c.Client(c.OperatorToken).EnterTrack(t.Context(), api.ManualTrack{Lat: 50.7, Lon: -1.3, SigmaM: 50})).ID
		for _, bad := range []struct {
			line, body, cause string
			status            int
		}{
			{"POST /v1/tracks", `{"lat": -1.3, "lon": 50.7, "sigma_m": 50}`, "bounds", http.StatusBadRequest},
			{"POST /v1/tracks", `{"lat": 50.7, "lon": -1.3}`, "sigma_m", http.StatusBadRequest},
			{"POST /v1/tracks", `{"lat": 50.7, "lon": -1.3, "sigma_m": 50, "knots": 3}`, "knots", http.StatusBadRequest},
			{"POST /v1/tracks", `{"lat": 50.7, "lon": -1.3, "sigma_m": 50, "time_ms": 1798804800}`, "time_ms", http.StatusBadRequest},
			{"POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %[1]q}]}`, id), "two manual", http.StatusBadRequest},
			{"PUT /v1/tracks/" + id + "/class", `{"identity": "pirate"}`, "pirate", http.StatusBadRequest},
			{"PUT /v1/tracks/" + id + "/class", `{}`, "identity", http.StatusBadRequest},
			{"PUT /v1/tracks/NOSUCH/class", `{"identity": "own"}`, "NOSUCH", http.StatusNotFound},
			{"DELETE /v1/tracks/NOSUCH", "", "NOSUCH", http.StatusNotFound},
			{"PUT /v1/lists/a", `{"alert": true}`, "mmsi", http.StatusBadRequest},
			{"PUT /v1/lists/a", `{"mmsi": [1, 2350000010]}`, "member 2", http.StatusBadRequest},
			{"DELETE /v1/lists/a", "", "no list", http.StatusNotFound},
		} {
			if said := ask[struct{ Error string }](t, c, 0, bad.line, bad.body, bad.status).Error; !strings.Contains(said, bad.cause) {
				t.Errorf("%s %s: %s", bad.line, bad.body, said)
			}
		}
	})
}

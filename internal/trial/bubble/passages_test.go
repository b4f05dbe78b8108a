package bubble_test

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/trial/bubble"
)

// plainPassages reads every final of a row, second by second.
func plainPassages(finals [][]api.Track, fromMs int64, inside func(t api.Track, all []api.Track) bool) (all []api.Passage) {
	for second, tracks := range finals {
		for _, track := range tracks {
			timeMs := fromMs + 1000*int64(second)
			open := slices.IndexFunc(all, func(p api.Passage) bool { return p.ID == track.ID && p.LeftMs >= timeMs-1000 })
			if inside(track, tracks) && open < 0 {
				all = append(all, api.Passage{ID: track.ID, MMSI: track.MMSI, EnteredMs: timeMs, LeftMs: timeMs})
			} else if inside(track, tracks) {
				all[open].LeftMs = timeMs
			}
		}
	}
	slices.SortFunc(all, func(a, b api.Passage) int {
		return cmp.Or(cmp.Compare(a.EnteredMs, b.EnteredMs), cmp.Compare(a.ID, b.ID))
	})
	return all
}

func TestPassagesAreThoseOfTheFinalsAcrossFilesAndABorder(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const seconds = 60
		c := startFerries(t, 2, 4)
		reader, ctx := c.Client(c.OperatorToken, 3), t.Context()
		sure(reader.EnterTrack(ctx, api.ManualTrack{Lat: 50.19, Lon: 0.394, Ve: 20, SigmaM: 50})) // dark, and within the strip for 2 s
		ask[any](t, c, 0, "PUT /v1/zones/strip", `{"polygon": [[0.39961, 50], [0.40019, 50], [0.40019, 50.2], [0.39961, 50.2]]}`, http.StatusOK)
		fromMs := time.Now().Unix() * 1000
		time.Sleep((seconds + 12) * time.Second)
		var finals [][]api.Track
		for second := range int64(seconds) {
			which := fmt.Sprint(fromMs + 1000*second)
			finals = append(finals, slices.Concat(pictureAt(t, c, 0, which).Tracks, pictureAt(t, c, 1, which).Tracks))
		}
		ship := slices.MaxFunc(finals[0], func(a, b api.Track) int { return cmp.Compare(a.MMSI, b.MMSI) }).MMSI
		for area, inside := range map[client.Area]func(api.Track, []api.Track) bool{
			client.InBox(client.Box{West: 0.39813, South: 50, East: 0.5, North: 51}): func(t api.Track, _ []api.Track) bool { return t.Lon > 0.39813 },
			client.InZone("strip"): func(t api.Track, _ []api.Track) bool { return 0.39961 < t.Lon && t.Lon < 0.40019 },
			client.Near(ship, 5000): func(t api.Track, all []api.Track) bool {
				return t.MMSI != ship && slices.ContainsFunc(all, func(s api.Track) bool {
					return s.MMSI == ship && math.Hypot((t.Lon-s.Lon)*geo.ScaleAt(s.Lat).EastM, (t.Lat-s.Lat)*geo.ScaleAt(s.Lat).NorthM) <= 5000
				})
			},
		} {
			got, want := sure(reader.Passages(ctx, area, fromMs, fromMs+1000*seconds-1)), plainPassages(finals, fromMs, inside)
			if !got.Complete || len(want) == 0 || !slices.Equal(got.Passages, want) {
				t.Errorf("%v: %+v\nwant %+v", area, got, want)
			}
		}
		if all := ask[api.Passages](t, c, 0, "GET /v1/passages?zone=strip", "", http.StatusOK); !all.Complete || len(all.Passages) == 0 {
			t.Errorf("without times: %+v", all)
		}
		if now := sure(reader.Passages(ctx, client.InZone("strip"), fromMs, time.Now().UnixMilli())); now.Complete || len(now.Gaps) != 1 || now.Gaps[0].Why != api.AwaitingFinal {
			t.Errorf("up to now: %+v", now)
		}
		for _, bad := range []string{"", "zone=strip&bbox=0,0,1,1", "near=1", "near=x&within_m=5", "near=1&within_m=NaN", "zone=strip&from_ms=2&to_ms=1", "zone=strip&format=xls"} {
			ask[any](t, c, 0, "GET /v1/passages?"+bad, "", http.StatusBadRequest)
		}
	})
}

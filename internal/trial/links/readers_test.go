package links_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
)

// serving is a node that has a picture of some regions each second.
func serving(tracks int, regions ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for r.URL.Path != "/healthz" && r.Context().Err() == nil {
			for _, region := range regions {
				picture := api.Picture{Region: region, TimeMs: time.Now().UnixMilli(), Version: time.Now().Unix(), Tracks: make([]api.Track, tracks)}
				switch r.URL.Path {
				case "/v1/watch":
					fmt.Fprintf(w, "data: %s\n\n", picture.AppendJSON(nil))
				case "/v1/view":
					_, _ = w.Write(compact.AppendHeader(nil, compact.Header{Region: region, TimeMs: picture.TimeMs, Version: picture.Version}, 0))
				default:
					_, _ = w.Write(picture.AppendJSON(nil))
					return
				}
			}
			w.(http.Flusher).Flush()
			time.Sleep(sec)
		}
	}
}

func TestPicturesComeOverLongAndThinLinks(t *testing.T) {
	for _, link := range []*network{{roundTrip: 2 * sec}, {roundTrip: 8 * sec}, {roundTrip: 100 * ms, kbit: 64}} {
		link.simulate(t, client.Config{JSON: true}, serving(1500, "r01"), func(ctx context.Context, c *client.Client) {
			ctx, stop := context.WithTimeout(ctx, 90*sec)
			defer stop()
			_, err := c.Picture(ctx, "r01", client.Latest, client.Newest)
			watched := false
			if _ = c.Watch(ctx, client.Selection{}, false, func(client.Event) { watched = true; stop() }); err != nil || !watched {
				t.Errorf("at %v and %d kbit/s, the fetch gave %v, and the stream a picture: %v", link.roundTrip, link.kbit, err, watched)
			}
		})
	}
}

func TestASlowCallbackSkipsAndStarvesNoRegion(t *testing.T) {
	for _, whole := range []bool{false, true} {
		(&network{roundTrip: ms}).simulate(t, client.Config{}, serving(1, "r01", "r02", "r03"), func(ctx context.Context, c *client.Client) {
			ctx, stop := context.WithTimeout(ctx, 60*sec)
			defer stop()
			frames, oldest := map[string]int{}, time.Duration(0)
			take := func(h compact.Header, _ []byte) {
				frames[h.Region]++
				oldest = max(oldest, time.Since(time.UnixMilli(h.TimeMs)))
				time.Sleep(2 * sec)
			}
			if whole {
				_ = c.Watch(ctx, client.Selection{}, false, func(e client.Event) { take(e.Header, nil) })
			} else {
				_ = c.View(ctx, client.Selection{}, take)
			}
			if oldest > 4*sec || min(frames["r01"], frames["r02"], frames["r03"]) < 8 {
				t.Errorf("it took %v, up to %v old", frames, oldest)
			}
		})
	}
}

func TestAReaderLeavesANodeThatLacksARegionOnlyIfAnotherHasIt(t *testing.T) {
	for lacking, wantMoves := range map[string]int{"n1 n2": 1, "n1 n2 n3": 0} {
		moves, got := 0, map[string]int{}
		(&network{roundTrip: ms}).simulate(t, client.Config{OnFailure: func(error) { moves++ }}, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.Contains(lacking, r.Host):
				serving(1, "r01", "r02")(w, r)
			case r.FormValue("regions") == "r02":
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				w.Header().Set("Missing-Regions", "r02")
				serving(1, "r01")(w, r)
			}
		}, func(ctx context.Context, c *client.Client) {
			ctx, stop := context.WithTimeout(ctx, 30*sec)
			defer stop()
			_ = c.Watch(ctx, client.Selection{}, false, func(e client.Event) { got[e.Region]++ })
		})
		if moves != wantMoves || got["r01"] < 29 || got["r02"] < 20*wantMoves {
			t.Errorf("with %s lacking a region, it moved %d times and got %v", lacking, moves, got)
		}
	}
}

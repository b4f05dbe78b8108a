package live_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/trial/rig"
)

// No vessel is near enough to a border for a notice, since a busy machine may deliver one after it is due.
func TestTheFinalsOfThreeSectorsAreThoseOfFuse(t *testing.T) {
	t.Parallel()
	row := sitesInARow(3, 1)
	c := rig.Start(t, row, 3)
	var recording []*api.Arrival
	for second := range 10 {
		leaps := []float64{1.1, 0.7, 0.1}[second/4]
		for site, lons := range map[string][]float64{"a": {leaps, 0.385, 0.6, 1.0}, "b": {0.2, 0.385, 0.815}, "c": {0.2, 0.815, 1.0}} {
			scan := mooredAlongTheRow(site, time.Now().UnixMilli(), lons...)
			scan.Tracks[0].Label = "first"
			if counts := post(t, c.Client(c.SiteTokens[site]), scan); counts.Accepted+counts.Duplicate > 0 {
				recording = append(recording, &api.Arrival{ReceivedMs: scan.TimeMs, Scan: *scan})
			}
		}
		if second == 6 {
			act := decode[api.Act](t, administer(t, c, http.MethodPost, "/v1/sites/b/quarantine", ""))
			recording = append(recording, &api.Arrival{ReceivedMs: act.EffectMs - 1, Act: &act})
		}
		time.Sleep(time.Second)
	}
	want, tracks := map[string]*api.Picture{}, 0
	run := offline.New(coast.NewLayout(row), offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final && r.Picture.TimeMs > recording[0].ReceivedMs {
			want[fmt.Sprint(r.Picture.Region, r.Picture.TimeMs)], tracks = r.Picture, tracks+len(r.Picture.Tracks)
		}
		return nil
	}})
	for _, arrival := range recording {
		must(run.Feed(arrival))
	}
	if must(0, run.Finish()); tracks < 30 {
		t.Errorf("fuse shows only %d tracks", tracks)
	}
	for _, picture := range want {
		if got := final(t, c, 0, picture.Region, picture.TimeMs); got.Digest != picture.Digest {
			t.Errorf("the cluster has %s\nand fuse has %s", got.AppendJSON(nil), picture.AppendJSON(nil))
		}
	}
}

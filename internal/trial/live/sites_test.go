package live_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

func TestASiteIsAddedWhileTheClusterRunsAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	startTraffic(t, c).awaitMore(t, 16)
	beforeMs := thisSecondMs()
	site := []byte(`{"kind": "radar", "lat": 50.3, "lon": 0.3, "range_m": 60000}`)
	if status, _ := c.Request(0, http.MethodPut, "/v1/sites/added", c.ConsoleToken, site); status != http.StatusForbidden {
		t.Errorf("a console that adds a site gets %d", status)
	}
	status, text := c.Request(0, http.MethodPut, "/v1/sites/added", c.AdminToken, site)
	put := decode[node.PutSite](t, text)
	if status != http.StatusOK || put.Token == "" {
		t.Fatalf("%d %s", status, text)
	}
	send := func(through int) (timeMs int64) {
		scan := scanAt("added", time.Now().UnixMilli())
		if counts := post(t, c.Client(put.Token, through), scan); counts.Accepted+counts.Duplicate != vessels {
			t.Fatalf("the new site got %+v", counts)
		}
		return scan.TimeMs/1000*1000 + 1000
	}
	afterMs := send(0)
	var ids [2][]string
	used := false
	for i, timeMs := range []int64{beforeMs, afterMs} {
		for _, region := range regions {
			for _, track := range final(t, c, 1, region, timeMs).Tracks {
				ids[i] = append(ids[i], track.ID)
				used = used || slices.ContainsFunc(track.Sources, func(s api.Source) bool { return s.Site == "added" })
			}
		}
		slices.Sort(ids[i])
	}
	if len(ids[0]) != vessels || !slices.Equal(ids[0], ids[1]) || !used {
		t.Errorf("the ids were %v and are %v; the new site is a source: %v", ids[0], ids[1], used)
	}

	before := final(t, c, 1, "r01", beforeMs)
	c.Kill(0, 1, 2)
	c.Restart(0, 1, 2)
	c.AwaitReady(0, 1, 2)
	send(2)
	if again := final(t, c, 2, "r01", beforeMs); again.Digest != before.Digest {
		t.Error("a picture from before the change is no longer the same")
	}
	rig.Await(t, "the site to be listed", func() error {
		if listed := c.Get(1, "/v1/sites"); !bytes.Contains(listed, []byte(`"added"`)) {
			return fmt.Errorf("the sites are %s", listed)
		}
		return nil
	})
}

func TestAnEditedCoastFileAddsItsNewSitesAndSaysWhichAreNotInForce(t *testing.T) {
	t.Parallel()
	edited := sound
	edited.SitesPerRegion = 0
	c := rig.Start(t, edited, 1)
	edited.Sites = append(slices.Clone(sound.Sites), coast.Site{ID: "added", Kind: coast.AIS, Lat: 50.3, Lon: 0.3})
	edited.Sites[0].MinSigmaM = 25
	c.Up.Stop()
	rig.WriteCoast(t, c.CoastFile, edited)
	c.RunUp()
	if counts := post(t, c.Client(c.SiteTokens["added"]), scanAt("added", time.Now().UnixMilli())); counts.Accepted != vessels {
		t.Errorf("the new site gets %+v", counts)
	}
	if said := coastpic(t, "status", "--cluster", c.Dir); !strings.Contains(said, "NOT IN FORCE for west:") {
		t.Errorf("status says %s", said)
	}
	if said := coastpic(t, "apply-sites", "--cluster", c.Dir, c.CoastFile); said != "west is changed" {
		t.Errorf("apply-sites says %s", said)
	}
	if said := coastpic(t, "status", "--cluster", c.Dir); strings.Contains(said, "NOT IN FORCE") {
		t.Errorf("status still says %s", said)
	}
}

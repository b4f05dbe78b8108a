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

// A node that starts while a sector is down has only its coast file to go by, and an added site is not in that.
func TestASiteGetsNoSecondHomeWhileItsSectorIsDown(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sitesInARow(2, 1), 6)
	west, east := []byte(`{"kind": "ais", "lat": 50.1, "lon": 0.1, "range_m": 60000}`), []byte(`{"kind": "ais", "lat": 50.1, "lon": 0.7, "range_m": 60000}`)
	awaitStatus(t, c, 0, http.MethodPut, "/v1/sites/van", c.AdminToken, east, http.StatusOK)
	halves := regionsOfTheRow(t, c, 0)
	var home, others []int
	for i, n := range c.Nodes {
		if slices.Contains(halves[1].Replicas, n.Name) {
			home = append(home, i)
		} else {
			others = append(others, i)
		}
	}
	c.Kill(home[0], home[1], others[0])
	time.Sleep(5 * time.Second) // the third replica is then no longer current, and stops telling of its sites
	c.Restart(others[0])
	for until := time.Now().Add(10 * time.Second); time.Now().Before(until); time.Sleep(500 * time.Millisecond) {
		if status, text := c.Request(others[0], http.MethodPut, "/v1/sites/van", c.AdminToken, west); status == http.StatusOK {
			t.Fatalf("with its sector down, the site is put: %s", text)
		}
		if status, text := c.Request(others[0], http.MethodPost, "/v1/sites/van/quarantine", c.AdminToken, nil); status == http.StatusNotFound {
			t.Fatalf("with its sector down, a quarantine gets %s", text)
		}
	}
	c.Restart(home[0], home[1])
	rig.Await(t, "the site to be moved", func() error {
		status, text := c.Request(others[0], http.MethodPut, "/v1/sites/van", c.AdminToken, west)
		if status != http.StatusOK {
			return fmt.Errorf("%d %s", status, text)
		}
		if put := decode[node.PutSite](t, text); put.Sector != halves[1].Sector {
			t.Errorf("its home was %s, and is %s", halves[1].Sector, put.Sector)
		}
		return nil
	})
}

func TestLimitsThatAreSetInTheMomentOfADivisionHoldInBothHalves(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	atMs := decode[struct {
		AtMs int64 `json:"at_ms"`
	}](t, administer(t, c, http.MethodPost, "/v1/sectors/s1/divide", "")).AtMs
	time.Sleep(time.Until(time.UnixMilli(atMs + 1)))
	awaitStatus(t, c, 2, http.MethodPut, "/v1/limits", c.AdminToken, []byte(`{"reports": 5432}`), http.StatusOK)
	rig.Await(t, "every site to have the limit", func() error {
		if listed := c.Get(0, "/v1/sites"); bytes.Count(listed, []byte(`"reports":5432`)) != len(sound.Sites) {
			return fmt.Errorf("the sites are %s", listed)
		}
		return nil
	})
}

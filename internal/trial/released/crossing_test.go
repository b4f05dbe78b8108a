package released_test

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// This shows how long the full coast's upgrade takes. It is off since it needs 24 idle cores: turn it on after a change to the conversion (journal/bugs/K-30-open.md).
var fullCoast = flag.Bool("full-coast", false, "upgrade the full coast from format 3")

const thirdFormat = "c3c00e42"

func TestTheUpgradeFromTheThirdFormatKeepsAnIDThatHasJustChanged(t *testing.T) {
	t.Parallel()
	known.Bug(t, "W-59")
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "coast.json"), []byte(coastFile), 0o600))
	c := rig.StartIn(t, dir, 1, buildRelease(t, thirdFormat))
	// Each second one more ship gets an echo, which begins as a track of its own, and soon joins it.
	report := func(second int) {
		for _, site := range []string{"ais-w", "radar-w"} {
			scan := &api.Scan{Site: site, TimeMs: time.Now().UnixMilli()}
			for ship := range min(second, 40) + 1 {
				r := scanAt(site, 0, 0).Tracks[0]
				r.Label, r.Lat, r.Lon, r.Vn = fmt.Sprint(ship), 50.15, 0.35+0.01*float64(ship), 0
				if r.MMSI != 0 {
					r.MMSI += uint32(ship)
				} else {
					r.Lat += float64(max(0, 150-25*(second-ship))) / 111_230
				}
				scan.Tracks = append(scan.Tracks, r)
			}
			_, err := c.Client(c.SiteTokens[site]).Post(t.Context(), scan)
			check(t, err)
		}
		time.Sleep(time.Second)
	}
	second, former := 0, []string{}
	for ; second < 25 || time.Now().Unix()%15 != 8; second++ { // some seconds after a checkpoint
		report(second)
	}
	for _, track := range ask[api.Picture](t, c, "GET", "/v1/regions/r01/pictures/latest", "").Tracks {
		former = append(former, track.Was...)
	}
	c.Kill(0)
	c = rig.StartIn(t, dir, 1, rig.Program)
	for later := range 15 {
		report(second + later)
	}
	lost := slices.DeleteFunc(slices.Clone(former), func(id string) bool {
		status, _ := c.Request(0, "GET", "/v1/tracks/"+id, c.AdminToken, nil)
		return status == http.StatusOK
	})
	if len(former) == 0 || len(lost) > 0 {
		t.Errorf("after the upgrade, %d former ids of %d lead nowhere", len(lost), len(former))
	}
}

func TestTheFullCoastsUpgradeFromTheThirdFormatTakesAMinuteAtMost(t *testing.T) {
	if !*fullCoast {
		t.Skip("give -full-coast")
	}
	known.Bug(t, "K-30")
	dir, older := t.TempDir(), buildRelease(t, thirdFormat)
	run(t, older, "simulate", "--scenario", "coast", "--seconds", "1", "--out", dir)
	c := rig.StartIn(t, dir, nodes, older)
	rig.StartProcess(t, []string{older, "load", "--cluster", filepath.Join(c.Dir, "cluster.json"), "--scenario", "coast", "--seconds", "200"}, filepath.Join(dir, "load.log"))
	time.Sleep(time.Minute)
	c.Kill(0, 1, 2)
	stopped := time.Now()
	if rig.StartIn(t, dir, nodes, rig.Program); time.Since(stopped) > time.Minute {
		t.Fail()
	}
	t.Logf("every node was ready after %v", time.Since(stopped))
}

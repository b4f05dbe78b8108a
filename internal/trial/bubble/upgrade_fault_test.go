package bubble_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestARollingUpgradeMissesNoMailThoughTheLastOldNodeDies(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S-723")
	known.Bug(t, "W-825")
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 3)
		upgrade := func(m *virtual.Machine) { m.Stop(); m.Install("-new"); m.Start() }
		each(c, upgrade, 0)
		time.Sleep(3 * time.Second)
		sleepIntoStretch(10_200)
		each(c, (*virtual.Machine).Kill, 2)
		each(c, upgrade, 1)
		time.Sleep(20 * time.Second)
		checkLaterFinalsHaveAllMail(t, c)
	})
}

func TestAnOutageOfMostNodesLosesNoLetterUnsaid(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { stopWithALetterUnsent(t, "", 1, 2) })
}

func TestAnUpgradeOfStoppedNodesLosesNoLetterUnsaid(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { stopWithALetterUnsent(t, "-new", 1, 2) })
}

func TestARollingUpgradeLosesNoLetterUnsaidThoughTheLastOldNodeDies(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { stopWithALetterUnsent(t, "-new", 1) })
}

// stopWithALetterUnsent kills two nodes of three just after the west has accepted a slow report of a vessel in the east's waters.
// The first has had an edition for a while, and some of the others start again with that.
func stopWithALetterUnsent(t *testing.T, edition string, restarted ...int) {
	const mmsi = 235_999_999
	c, site := startFerries(t, 2, 3), rowOf(2).Sites[0].ID
	restart := func(m *virtual.Machine) { m.Install(edition); m.Start() }
	each(c, (*virtual.Machine).Stop, 0)
	each(c, restart, 0)
	time.Sleep(3 * time.Second)
	sleepIntoStretch(10_213)
	r, nowMs := api.Report{Label: "slow", MMSI: mmsi, Existence: 0.99}, time.Now().UnixMilli()
	r.Lat, r.Lon, r.Cov = 50.1, 0.41, [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
	ack, err := c.Client(c.SiteTokens[site]).Post(t.Context(), &api.Scan{Site: site, TimeMs: nowMs - 6777, Tracks: []api.Report{r}})
	if err != nil || ack.Counts.Accepted != 1 {
		t.Fatalf("the report got %+v, %v", ack, err)
	}
	each(c, (*virtual.Machine).Kill, 1, 2)
	each(c, restart, restarted...)
	time.Sleep(50 * time.Second)
	final := pictureAt(t, c, 1, fmt.Sprint(nowMs/1000*1000+20_000, "?revision=10"))
	if final.Unheard == nil && final.MissedMs == 0 && !slices.ContainsFunc(final.Tracks, func(t api.Track) bool { return t.MMSI == mmsi }) {
		t.Error("the east's final lacks the vessel, and does not say that it has missed mail")
	}
}

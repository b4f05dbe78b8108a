package bubble_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/tracking"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func sleepIntoStretch(phaseMs int64) {
	time.Sleep(time.Duration(sector.StretchMs-(time.Now().UnixMilli()-phaseMs)%sector.StretchMs) * time.Millisecond)
}

// upgradeAtOnce fails if the first sector's new rules begin before a step that the old have served. They would raise its alerts anew.
func upgradeAtOnce(t *testing.T, c *bubble.Cluster, down time.Duration) {
	servedMs := pictureAt(t, c, 0, "latest").TimeMs
	each(c, func(m *virtual.Machine) { m.Kill(); m.Install("-new") }, 0, 1, 2)
	time.Sleep(down)
	each(c, (*virtual.Machine).Start, 0, 1, 2)
	time.Sleep(10 * time.Second)
	changes := ask[api.Changes](t, c, 0, "GET /v1/regions/r01/changes", "", http.StatusOK).Changes
	if len(changes) != 1 || changes[0].ReceivedMs < servedMs {
		t.Errorf("the old rules served %d, and the changes are %+v", servedMs, changes)
	}
}

func TestNewRulesRedoNoStepAfterAStopThatEndsEarlyInAStretch(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Edition: "-old"})
		keepScanning(t, c, "west", -0.5)
		time.Sleep(15 * time.Second)
		sleepIntoStretch(7300)
		upgradeAtOnce(t, c, 8*time.Second)
	})
}

func TestNewRulesRedoNoStepThatOvertookTheFinals(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		halved := sound
		halved.SitesPerSector = 1
		c := bubble.Start(t, bubble.Plan{Coast: halved, Nodes: 6, Edition: "-old"})
		keepScanning(t, c, "west", -0.5)
		sleepIntoStretch(5000)
		each(c, (*virtual.Machine).Kill, 0, 1, 2, 3, 4, 5)
		time.Sleep(12 * time.Second)
		each(c, (*virtual.Machine).Start, 0, 1, 2, 3) // the first sector's finals wait for the second
		sleepIntoStretch(7300)
		upgradeAtOnce(t, c, 0)
	})
}

func TestAnUpgradeOfTwoStoppedSectorsHoldsUpNoFinalAndMissesOnlyTheMailOfItsStop(t *testing.T) {
	for _, stopMs := range []int64{3000, 7300, 10_700, 14_200} {
		t.Run(fmt.Sprint(stopMs), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := startFerries(t, 2, 3)
				sleepIntoStretch(stopMs)
				each(c, func(m *virtual.Machine) { m.Install("-new") }, 0, 1, 2)
				stoppedMs := time.Now().UnixMilli()
				blackOut(c, 8*time.Second)
				waits := []time.Duration{10 * time.Second}
				if stopMs == 10_700 { // once is enough for so long a run
					waits = append(waits, tracking.ForgetAfterMs*time.Millisecond)
				}
				checkOnlyTheStopMissedMail(t, c, stoppedMs, waits...)
			})
		})
	}
}

func TestAnUpgradeMissesOnlyTheMailOfItsStopThoughOneSectorStartsLater(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 5)
		sleepIntoStretch(12_000)
		stoppedMs := time.Now().UnixMilli()
		each(c, func(m *virtual.Machine) { m.Kill(); m.Install("-new") }, 0, 1, 2, 3, 4)
		time.Sleep(8 * time.Second)
		each(c, (*virtual.Machine).Start, 0, 3, 4)
		time.Sleep(9 * time.Second)
		each(c, (*virtual.Machine).Start, 1, 2)
		c.AwaitReady()
		checkOnlyTheStopMissedMail(t, c, stoppedMs, 10*time.Second)
	})
}

// checkOnlyTheStopMissedMail holds that the finals are on time, name no missed second but those that the old rules finished, and say
// unheard only for as long as a report of those is remembered.
func checkOnlyTheStopMissedMail(t *testing.T, c *bubble.Cluster, stoppedMs int64, waits ...time.Duration) {
	readyMs := time.Now().UnixMilli()
	for _, wait := range waits {
		time.Sleep(wait)
		timeMs := (time.Now().Unix() + 5) * 1000
		time.Sleep(18 * time.Second)
		for region := range 2 {
			final := pictureAt(t, c, region, fmt.Sprint(timeMs, "?revision=10"))
			if final.MissedMs != 0 && (final.MissedMs < stoppedMs-sector.StretchMs || final.MissedMs > readyMs-sector.LateAfterMs) {
				t.Errorf("the final of %s missed the mail of %d, and the stop was from %d to %d", final.Region, final.MissedMs, stoppedMs, readyMs)
			}
			if (final.Unheard != nil) != (final.MissedMs != 0 && timeMs <= final.MissedMs+tracking.ForgetAfterMs) {
				t.Errorf("the final of %s at %d lacks the mail of %v, and missed that of %d", final.Region, timeMs, final.Unheard, final.MissedMs)
			}
		}
	}
}

func checkLaterFinalsHaveAllMail(t *testing.T, c *bubble.Cluster) {
	time.Sleep(10 * time.Second)
	timeMs := (time.Now().Unix() + 5) * 1000
	time.Sleep(18 * time.Second)
	for region := range 2 {
		if final := pictureAt(t, c, region, fmt.Sprint(timeMs, "?revision=10")); final.Unheard != nil || final.MissedMs != 0 {
			t.Errorf("the final of %s lacks the mail of %v, since %d", final.Region, final.Unheard, final.MissedMs)
		}
	}
}

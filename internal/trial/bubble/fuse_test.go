package bubble_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// fusedFinals returns the finals that `fuse` makes of a row's exports, up to some time.
func fusedFinals(t *testing.T, c *bubble.Cluster, sectors int, toMs int64, withMail bool) (finals []*api.Picture) {
	t.Helper()
	var recording []*api.Arrival
	mail := map[int]offline.MailExport{}
	for region := range sectors {
		id := fmt.Sprintf("r%02d", region+1)
		reports, err := c.Client(c.AdminToken).Reports(t.Context(), id, 0, toMs)
		status, lines := c.Request(0, http.MethodGet, fmt.Sprintf("/v1/regions/%s/mail?from_ms=0&to_ms=%d", id, time.Now().UnixMilli()), c.AdminToken, nil)
		if err != nil || status != http.StatusOK {
			t.Fatalf("the exports of %s: %v, %d %.200s", id, err, status, lines)
		}
		for _, r := range reports {
			if r.Verdict == api.Accepted {
				recording = append(recording, &api.Arrival{ReceivedMs: r.LoggedMs, Scan: api.Scan{Site: r.Site, TimeMs: r.TimeMs, Tracks: []api.Report{r.Report}}})
			}
		}
		if export := json.NewDecoder(bytes.NewReader(lines)); withMail {
			mail[region] = func() (*sector.Logged, error) {
				line := new(sector.Logged)
				return line, export.Decode(line)
			}
		}
	}
	slices.SortStableFunc(recording, func(a, b *api.Arrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
	run := offline.New(coast.NewLayout(rowOf(sectors)), offline.Options{Mail: mail, OnPicture: func(r offline.Result) error {
		if r.Picture.Final && recording[0].Scan.TimeMs <= r.Picture.TimeMs && r.Picture.TimeMs <= toMs {
			finals = append(finals, r.Picture)
		}
		return nil
	}})
	for _, arrival := range recording {
		if _, err := run.Feed(arrival); err != nil {
			t.Fatal(err)
		}
	}
	if err := run.Finish(); err != nil || len(finals) < 40*sectors {
		t.Fatalf("fuse made %d finals: %v", len(finals), err)
	}
	return finals
}

// checkAgainstFuse holds that every final is that of `fuse --mail`, and that of plain `fuse` unless it says unheard. It counts those that do.
func checkAgainstFuse(t *testing.T, c *bubble.Cluster, sectors int) (unheard int) {
	t.Helper()
	c.AwaitReady()
	toMs := time.Now().UnixMilli() + 15_000
	time.Sleep(30 * time.Second)
	plain, different := fusedFinals(t, c, sectors, toMs, false), 0
	for i, want := range slices.Concat(plain, fusedFinals(t, c, sectors, toMs, true)) {
		region, _ := coast.NewLayout(rowOf(sectors)).RegionIndex(want.Region)
		got := pictureAt(t, c, region, fmt.Sprint(want.TimeMs, "?revision=10"))
		excused := i < len(plain) && got.Unheard != nil
		if excused {
			unheard++
		}
		if got.Digest != want.Digest && !excused {
			t.Fatalf("fuse, with mail %t, gives\n%s\nand the cluster\n%s", i >= len(plain), want.AppendJSON(nil), got.AppendJSON(nil))
		}
		got.Unheard, got.MissedMs = nil, 0
		if got.Seal(); excused && got.Digest != want.Digest {
			different++
		}
	}
	t.Logf("of %d finals, %d say unheard, and %d of those have other tracks than without faults", len(plain), unheard, different)
	return unheard
}

func TestTheFinalsOfFourSectorsAreThoseOfFuseThroughOutagesOfSome(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 4, 6)
		for _, m := range c.Machines[4:] {
			m.Kill()
			time.AfterFunc(15*time.Second, m.Start)
		}
		time.Sleep(30 * time.Second)
		for _, m := range c.Machines[1:3] {
			m.Pause()
			time.AfterFunc(6*time.Second, m.Resume)
		}
		time.Sleep(7 * time.Second)
		if checkAgainstFuse(t, c, 4) == 0 {
			t.Error("no mail was missed, so this has tested nothing")
		}
	})
}

func TestAnOutageOfAllLeavesNoFinalOfFourSectorsUnheardThoughTheyReturnApart(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 4, 6)
		for i, m := range c.Machines {
			m.Kill()
			time.AfterFunc(time.Duration(20+i/4*18)*time.Second, m.Start)
		}
		time.Sleep(40 * time.Second)
		if unheard := checkAgainstFuse(t, c, 4); unheard > 0 {
			t.Errorf("%d finals say unheard", unheard)
		}
	})
}

// Over slow links, a change of the rules stops a sector's mail for seconds.
func TestAnUpgradeOfOneSectorAfterAnotherLeavesNoFinalUnheard(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startFerries(t, 2, 6)
		delayLinks(c, 100*time.Millisecond)
		fromMs := time.Now().Unix()*1000 - 12_000
		for _, m := range c.Machines {
			m.Stop()
			time.Sleep(2 * time.Second)
			m.Install("b")
			m.Start()
			time.Sleep(8 * time.Second)
		}
		checkNoneUnheard(t, c, 2, fromMs)
	})
}

func delayLinks(c *bubble.Cluster, delay time.Duration) {
	for _, from := range c.Machines {
		for _, to := range c.Machines {
			if from != to {
				c.Network.SetLink(from, to, virtual.Link{Delay: delay})
			}
		}
	}
}

package live_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// sitesInARow is a coast of sites 0.4 degrees (28 km) apart, named a, b, c and so on from the west, each in a region of its own.
func sitesInARow(sites, perSector int) coast.Coast {
	c := coast.Coast{Name: "row", Bounds: coast.Bounds{West: 0, South: 50, East: 0.4 * float64(sites), North: 50.2}, SitesPerRegion: 1, SitesPerSector: perSector}
	for i := range sites {
		c.Sites = append(c.Sites, coast.Site{ID: string(rune('a' + i)), Kind: coast.AIS, Lat: 50.1, Lon: 0.2 + 0.4*float64(i), RangeM: 100_000})
	}
	return c
}

// mooredAlongTheRow is a scan with one moored vessel at each of some longitudes.
func mooredAlongTheRow(site string, timeMs int64, lons ...float64) *api.Scan {
	scan := &api.Scan{Site: site, TimeMs: timeMs}
	for _, lon := range lons {
		mmsi := uint32(235_000_000 + 1000*lon)
		scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(mmsi), MMSI: mmsi, Existence: 0.99, State: api.State{
			Lat: 50.12, Lon: lon, Cov: [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1},
		}})
	}
	return scan
}

func regionsOfTheRow(t *testing.T, c *rig.Cluster, node int) []client.Region {
	return decode[struct{ Regions []client.Region }](t, c.Get(node, "/v1/regions")).Regions
}

// A receiver on a hill, or a satellite feed, reports vessels two sectors away.
func TestAnAcceptedReportCountsInASectorThatIsNoNeighbourOfItsSite(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sitesInARow(3, 1), 3)
	site, lons := c.Client(c.SiteTokens["a"]), []float64{0.2, 0.6, 1.0}
	var lastMs int64
	for range 8 {
		lastMs = time.Now().UnixMilli()
		if counts := post(t, site, mooredAlongTheRow("a", lastMs, lons...)); counts.Accepted+counts.Duplicate != len(lons) {
			t.Fatalf("the scan got %+v", counts)
		}
		time.Sleep(time.Second)
	}
	for i, region := range regionsOfTheRow(t, c, 0) {
		if tracks := final(t, c, 0, region.ID, lastMs/1000*1000).Tracks; len(tracks) != 1 {
			t.Errorf("the vessel at longitude %g was accepted 8 times, and the final of %s in %s has %d tracks", lons[i], region.ID, region.Sector, len(tracks))
		}
	}
}

func TestAQuarantinedSitesTracksLeaveTheNeighboursPictureToo(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sitesInARow(2, 1), 3)
	site := c.Client(c.SiteTokens["a"])
	for range 3 { // as seldom as a moored vessel broadcasts, give or take
		post(t, site, mooredAlongTheRow("a", time.Now().UnixMilli(), 0.3, 0.5))
		time.Sleep(3 * time.Second)
	}
	for _, region := range []string{"r01", "r02"} {
		if tracks := decode[api.Picture](t, c.Get(0, "/v1/regions/"+region+"/pictures/latest")).Tracks; len(tracks) != 1 {
			t.Fatalf("before the quarantine, %s has %d tracks", region, len(tracks))
		}
	}
	effectMs := decode[api.Act](t, administer(t, c, http.MethodPost, "/v1/sites/a/quarantine", "")).EffectMs
	for _, region := range []string{"r01", "r02"} {
		for _, track := range final(t, c, 0, region, effectMs+15_000).Tracks {
			t.Errorf("15 s after the quarantine, the final of %s shows %s from %+v, with the flags %s", region, track.ID, track.Sources, must(track.Flags.MarshalJSON()))
		}
	}
}

// fullSector has as many sites as one sector holds by default, or one more.
func fullSector(sites int) coast.Coast {
	c := coast.Coast{Name: "full", Bounds: coast.Bounds{West: 0, South: 50, East: 2.5, North: 50.2}}
	for i := range sites {
		c.Sites = append(c.Sites, coast.Site{ID: fmt.Sprintf("site-%03d", i), Kind: coast.AIS, Lat: 50.1, Lon: 0.01 * float64(i+1), RangeM: 30_000})
	}
	return c
}

func postOnceKnown(t *testing.T, c *rig.Cluster, scan *api.Scan) (counts api.Counts, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	ack, err := c.Client(c.SiteTokens[scan.Site]).Post(ctx, scan)
	if err != nil {
		return counts, err
	}
	return ack.Counts, nil
}

// The guide says that a site which is added to the coast file joins at the next start, and that all that people did is kept.
func TestA241stSiteInTheCoastFileLiftsNoQuarantineAndForgetsNoReport(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, fullSector(240), 1)
	const shut, honest = "site-230", "site-231"
	administerFirst := func(method, path, body string) {
		if status, answer := c.Request(0, method, path, c.AdminToken, []byte(body)); status != http.StatusOK {
			t.Fatalf("%s: %d %s", path, status, answer)
		}
	}
	administerFirst(http.MethodPost, "/v1/sites/"+shut+"/quarantine", "")
	time.Sleep(2 * time.Second)
	first := mooredAlongTheRow(honest, time.Now().UnixMilli()+1500, 2.3)
	if counts, err := postOnceKnown(t, c, first); counts.Accepted != 1 {
		t.Fatalf("%+v %v", counts, err)
	}

	c.Up.Stop()
	rig.WriteCoast(t, c.CoastFile, fullSector(241))
	c.RunUp()
	if counts, err := postOnceKnown(t, c, first); counts.Duplicate != 1 {
		t.Errorf("a repeat of an accepted report gets %+v %v", counts, err)
	}
	if counts, err := postOnceKnown(t, c, mooredAlongTheRow(shut, time.Now().UnixMilli(), 2.3)); counts.Invalid != 1 {
		t.Errorf("the quarantined site gets %+v %v", counts, err)
	}
	accepted := slices.DeleteFunc(export(t, c, 0), func(r client.Report) bool { return r.Site != honest || r.Verdict != api.Accepted })
	if len(accepted) != 1 {
		t.Errorf("the export has the one report as accepted %d times", len(accepted))
	}
}

func TestTakingThe241stSiteOutOfTheCoastFileLosesNoReportAndNoOtherSite(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, fullSector(241), 1)
	sites := []string{"site-001", "site-230"}
	report := func(when string) {
		for _, site := range sites {
			if counts, err := postOnceKnown(t, c, mooredAlongTheRow(site, time.Now().UnixMilli(), 2.3)); counts.Accepted+counts.Duplicate+counts.Late != 1 {
				t.Errorf("%s, %s gets %+v %v", when, site, counts, err)
			}
		}
	}
	report("before")
	stoppedMs := time.Now().UnixMilli()
	c.Up.Stop()
	rig.WriteCoast(t, c.CoastFile, fullSector(240))
	c.RunUp()
	report("afterwards")
	exported := export(t, c, 0)
	for _, site := range sites {
		if !slices.ContainsFunc(exported, func(r client.Report) bool { return r.Site == site && r.TimeMs <= stoppedMs }) {
			t.Errorf("the export succeeds, and lacks the report of %s that was saved before", site)
		}
	}
}

// The guide has the nodes restarted one at a time, so one sector has the new rules for a while before its neighbour.
func TestReportsCrossABorderWhileOnlyOneOfItsSectorsHasBeenUpgraded(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sitesInARow(2, 1), 6)
	replicas := regionsOfTheRow(t, c, 0)[0].Replicas
	var western, eastern []int
	for node := range c.Nodes {
		if slices.Contains(replicas, c.Nodes[node].Name) {
			western = append(western, node)
		} else {
			eastern = append(eastern, node)
		}
	}
	for _, node := range western {
		upgrade(c, program, syscall.SIGTERM, node)
		time.Sleep(5 * time.Second)
	}
	site := c.Client(c.SiteTokens["a"], western...)
	post(t, site, mooredAlongTheRow("a", time.Now().UnixMilli(), 0.3)) // which waits for the new rules
	var lastMs int64
	for range 8 {
		time.Sleep(time.Second)
		lastMs = time.Now().UnixMilli()
		if counts := post(t, site, mooredAlongTheRow("a", lastMs, 0.3, 0.5)); counts.Accepted+counts.Duplicate != 2 {
			t.Fatalf("the scan got %+v", counts)
		}
	}
	for region, node := range map[string]int{"r01": western[0], "r02": eastern[0]} {
		if tracks := final(t, c, node, region, lastMs/1000*1000).Tracks; len(tracks) != 1 {
			t.Errorf("a vessel in %s was accepted 8 times, and the final has %d tracks", region, len(tracks))
		}
	}
}

// Site a stays within its default limits: 3,500 reports and 3.6 MB of text for each second. Site b is honest, and has the same home.
func TestOneSitesLongTextsDoNotStopItsSectorsMail(t *testing.T) {
	t.Parallel()
	row := sitesInARow(3, 2)
	row.Borders = []coast.Border{{Lat: 50.1, Lon: 0.8, Runs: coast.NorthSouth}}
	c := rig.Start(t, row, 3)
	wordy, honest, long := c.Client(c.SiteTokens["a"]), c.Client(c.SiteTokens["b"]), strings.Repeat("x", 250)
	var sending sync.WaitGroup
	for second := range int64(5) { // a backlog, as after a break in its link
		scan := &api.Scan{Site: "a", TimeMs: time.Now().UnixMilli() - 1000*second}
		for i := range 3500 {
			report := mooredAlongTheRow("a", 0, 0.9+0.002*float64(i%100)).Tracks[0]
			report.Label, report.Lat, report.MMSI, report.Existence = fmt.Sprint(long, i), 50.01+0.002*float64(i/100), 0, 0.01
			report.Particulars = &api.Particulars{Name: long, CallSign: long, Destination: long}
			scan.Tracks = append(scan.Tracks, report)
		}
		sending.Go(func() { post(t, wordy, scan) })
	}
	sending.Wait()
	var lastMs int64
	for range 2 {
		lastMs = time.Now().UnixMilli()
		post(t, honest, mooredAlongTheRow("b", lastMs, 1.15))
		time.Sleep(500 * time.Millisecond)
	}
	tracks := final(t, c, 0, "r03", lastMs/1000*1000+1000).Tracks
	if !slices.ContainsFunc(tracks, func(t api.Track) bool { return t.Sources[0].Site == "b" }) {
		t.Error("the honest site's vessel is not in the neighbour's final")
	}
	for node := range c.Nodes {
		for line := range strings.Lines(string(c.Get(node, "/metrics"))) {
			if strings.HasPrefix(line, "coastpic_mail_") {
				t.Log(c.Nodes[node].Name, strings.TrimSpace(line))
			}
		}
	}
}

// startWithAGlitch runs testdata/one_glitch.go on the first node, and sends one scan with a label that sets it off.
func startWithAGlitch(t *testing.T, label string, mmsi uint32) (c *rig.Cluster, secondMs int64) {
	program := rig.BuildWith(t, map[string][]byte{must(filepath.Abs("../../sector/one_glitch.go")): must(os.ReadFile("testdata/one_glitch.go"))})
	c = rig.Start(t, sitesInARow(1, 0), 3)
	upgrade(c, program, syscall.SIGTERM, 0)
	c.AwaitReady(0, 1, 2)
	scan := mooredAlongTheRow("a", time.Now().UnixMilli(), 0.2)
	scan.Tracks[0].Label, scan.Tracks[0].MMSI = label, mmsi
	post(t, c.Client(c.SiteTokens["a"]), scan)
	return c, scan.TimeMs/1000*1000 + 2000
}

func TestAReplicaThatWasOutvotedNoLongerServesItsWrongFinal(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondMs := startWithAGlitch(t, "final", 235_000_001)
	want := final(t, c, 1, "r01", secondMs-1000)
	rig.Await(t, "the odd replica to stand down", func() error {
		if !bytes.Contains(readFile(t, c.Dir, "n1", "node.log"), []byte("stood_down")) {
			return errors.New("it has not")
		}
		return nil
	})
	c.AwaitReady(0)
	if got := final(t, c, 0, "r01", secondMs-1000); got.Digest != want.Digest {
		t.Errorf("n1 has stood down and recovered, and its version %d still has %d tracks, where n2's has %d", got.Version, len(got.Tracks), len(want.Tracks))
	}
}

func TestAReplicaWithOtherAlertsThanTheMajorityDoesNotGoOnServingThem(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondMs := startWithAGlitch(t, "live", 970_000_001) // a search and rescue transponder
	final(t, c, 1, "r01", secondMs+15_000)
	alertsAt := func(node int) (status int, kinds []api.AlertKind) {
		status, answer := c.Request(node, http.MethodGet, "/v1/alerts", c.ConsoleToken, nil)
		if status == http.StatusOK {
			for _, alert := range decode[struct{ Alerts []api.Alert }](t, answer).Alerts {
				kinds = append(kinds, alert.Kind)
			}
		}
		return status, kinds
	}
	_, want := alertsAt(1)
	if status, got := alertsAt(0); status == http.StatusOK && !slices.Equal(got, want) {
		t.Errorf("after 25 s, n1 lists the alerts %v and n2 %v", got, want)
	}
}

// startWithSlowSteps runs testdata/slow_steps.go on some nodes, and sets it off for 12 s. It returns the seconds from then to 20 s later.
func startWithSlowSteps(t *testing.T, nodes ...int) (c *rig.Cluster, secondsMs []int64) {
	program := rig.BuildWith(t, map[string][]byte{must(filepath.Abs("../../sector/slow_steps.go")): must(os.ReadFile("testdata/slow_steps.go"))})
	c = rig.Start(t, sitesInARow(1, 0), 3)
	upgrade(c, program, syscall.SIGTERM, nodes...)
	c.AwaitReady(0, 1, 2)
	site := c.Client(c.SiteTokens["a"])
	for second := range 20 {
		time.Sleep(time.Second)
		scan := mooredAlongTheRow("a", time.Now().UnixMilli(), 0.2)
		if second < 12 {
			scan.Tracks[0].Label = "slow"
		}
		post(t, site, scan)
		secondsMs = append(secondsMs, scan.TimeMs/1000*1000)
	}
	return c, secondsMs
}

// firstRevisionAt asks until the node does not say that it is busy.
func firstRevisionAt(t *testing.T, c *rig.Cluster, node int, secondMs int64) (status int, answer []byte) {
	rig.Await(t, "an answer about a revision 0", func() error {
		status, answer = c.Request(node, http.MethodGet, fmt.Sprintf("/v1/regions/r01/pictures/%d?revision=0", secondMs), c.ConsoleToken, nil)
		if status == 0 || status >= http.StatusInternalServerError {
			return fmt.Errorf("status %d: %s", status, answer)
		}
		return nil
	})
	return status, answer
}

// Every replica is too slow, so the log may hurry. A reader must be able to tell a picture that was shed from one that is yet to come, or has expired.
func TestEveryNodeSaysThatARevision0WhichWasShedWasNeverPublished(t *testing.T) {
	takesLong(t)
	t.Parallel()
	known.Bug(t, "S-7")
	c, secondsMs := startWithSlowSteps(t, 0, 1, 2)
	saysNever := func(status int, answer []byte) bool {
		return (status == http.StatusNotFound || status == http.StatusGone) && bytes.Contains(answer, []byte("never published"))
	}
	final(t, c, 0, "r01", slices.Max(secondsMs))
	unclear := map[string]int{}
	for _, secondMs := range secondsMs {
		digest := final(t, c, 0, "r01", secondMs).Digest
		status, answer := firstRevisionAt(t, c, 0, secondMs)
		if status != http.StatusOK && !saysNever(status, answer) {
			unclear[fmt.Sprintf("%d %s", status, bytes.TrimSpace(answer))]++
		}
		for _, node := range []int{1, 2} {
			if other, said := firstRevisionAt(t, c, node, secondMs); other != status || !bytes.Equal(said, answer) {
				t.Errorf("of revision 0 of %d, n1 says %d %.100s and %s says %d %.100s", secondMs, status, answer, c.Nodes[node].Name, other, said)
			}
			if final(t, c, node, "r01", secondMs).Digest != digest {
				t.Errorf("the finals of %d differ", secondMs)
			}
		}
	}
	status, answer := firstRevisionAt(t, c, 0, thisSecondMs()+3_600_000)
	if saysNever(status, answer) {
		t.Errorf("a second that is yet to come gets %d %s", status, answer)
	}
	for said, count := range unclear {
		t.Errorf("%d seconds have no revision 0, and the answer is %s. A second that is yet to come gets %d %s", count, said, status, answer)
	}
}

func TestOneSlowReplicaCostsNoSecondItsRevision0(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, secondsMs := startWithSlowSteps(t, 0)
	for _, secondMs := range secondsMs {
		final(t, c, 1, "r01", secondMs)
		if status, answer := firstRevisionAt(t, c, 1, secondMs); status != http.StatusOK {
			t.Errorf("revision 0 of %d: %d %s", secondMs, status, answer)
		}
	}
}

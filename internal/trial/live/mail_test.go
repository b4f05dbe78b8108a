package live_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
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
		if got := final(t, c, 0, picture.Region, picture.TimeMs); !sameButForUnheard(got, picture) {
			t.Errorf("the cluster has %s\nand fuse has %s", got.AppendJSON(nil), picture.AppendJSON(nil))
		}
	}
}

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

// The guide has the nodes restarted one at a time, so one sector has the new rules for a while before its neighbour.
func TestReportsCrossABorderWhileOnlyOneOfItsSectorsHasBeenUpgraded(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sitesInARow(2, 1), 6)
	reportAcrossAnUpgradedBorder(t, c, program, "a")
}

// reportAcrossAnUpgradedBorder upgrades the western of two sectors, and has one site report a vessel in each.
func reportAcrossAnUpgradedBorder(t *testing.T, c *rig.Cluster, program, siteID string) {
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
	post(t, c.Client(c.SiteTokens["a"], western...), mooredAlongTheRow("a", time.Now().UnixMilli(), 0.3)) // which waits for the new rules
	site := c.Client(c.SiteTokens[siteID], map[string][]int{"a": western, "b": eastern}[siteID]...)
	var lastMs int64
	for range 8 {
		time.Sleep(time.Second)
		lastMs = time.Now().UnixMilli()
		if counts := post(t, site, mooredAlongTheRow(siteID, lastMs, 0.3, 0.5)); counts.Accepted+counts.Duplicate != 2 {
			t.Fatalf("the scan got %+v", counts)
		}
	}
	for region, node := range map[string]int{"r01": western[0], "r02": eastern[0]} {
		if tracks := final(t, c, node, region, lastMs/1000*1000).Tracks; len(tracks) != 1 {
			t.Errorf("a vessel in %s was accepted 8 times, and the final has %d tracks", region, len(tracks))
		} else if !slices.ContainsFunc(tracks[0].Sources, func(s api.Source) bool { return s.Site == siteID }) {
			t.Errorf("a vessel in %s was accepted 8 times from %s, and the final has it only from %+v", region, siteID, tracks[0].Sources)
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

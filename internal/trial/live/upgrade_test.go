package live_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/coast"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// otherRules builds the program with testdata/other_rules.go in its sector, under another number.
func otherRules(t *testing.T) (program string) {
	sector := must(filepath.Abs("../../sector"))
	numbered := filepath.Join(sector, "rules.go")
	return rig.BuildWith(t, map[string][]byte{
		filepath.Join(sector, "other_rules.go"): must(os.ReadFile("testdata/other_rules.go")),
		numbered:                                regexp.MustCompile(`const algorithm = `).ReplaceAll(must(os.ReadFile(numbered)), []byte("${0}1000 + ")),
	})
}

func upgrade(c *rig.Cluster, program string, signal syscall.Signal, nodes ...int) {
	c.Signal(signal, nodes...)
	c.AwaitGone(nodes...)
	for _, i := range nodes {
		c.Nodes[i].Command[0] = program
	}
	c.Restart(nodes...)
}

func administer(t *testing.T, c *rig.Cluster, method, path, body string) []byte {
	t.Helper()
	status, text := c.Request(2, method, path, c.AdminToken, []byte(body))
	if status != http.StatusOK {
		t.Errorf("%s %s: %d %s", method, path, status, text)
	}
	return text
}

// tracksAt returns the whole coast's final tracks, by id.
func tracksAt(t *testing.T, c *rig.Cluster, at int, timeMs int64) map[string]api.Track {
	t.Helper()
	tracks := map[string]api.Track{}
	for _, region := range decode[struct{ Regions []client.Region }](t, c.Get(at, "/v1/regions")).Regions {
		for _, track := range final(t, c, at, region.ID, timeMs).Tracks {
			tracks[track.ID] = track
		}
	}
	return tracks
}

// startWithout starts a cluster that has a token for every site of a coast, and has never heard of the first.
// A silent site stands in its place, so that the regions are the same.
func startWithout(t *testing.T, whole coast.Coast) *rig.Cluster {
	c, other := rig.Start(t, whole, 3), whole
	c.Kill(0, 1, 2)
	other.Sites = slices.Clone(whole.Sites)
	other.Sites[0].ID = "silent"
	for _, n := range c.Nodes {
		must(0, os.RemoveAll(n.DataDir))
		rig.WriteCoast(t, filepath.Join(c.Dir, n.Name, "coast.json"), other)
	}
	c.Restart(0, 1, 2)
	coastpic(t, "found", "--cluster", c.Dir)
	c.AwaitReady(0, 1, 2)
	return c
}

// TRIAL_SCENARIO=coast runs this at the full load.
func TestTheCoastAndItsRulesChangeUnderLoadAndNoPromiseIsBroken(t *testing.T) {
	t.Parallel()
	program, loaded := otherRules(t), must(scenario.Load(cmp.Or(os.Getenv("TRIAL_SCENARIO"), "faults")))
	whole := must(simulate.New(loaded, simulate.Options{})).Coast()
	c, added := startWithout(t, whole), whole.Sites[0]
	enough, results := make(chan struct{}), make(chan *promises.Result, 1)
	go func() {
		result, err := promises.Check(t.Context(), promises.Options{Enough: enough, OneExport: true, Load: load.Options{
			Cluster: must(client.ReadCluster(launch.ManifestFile(c.Dir))), Scenario: loaded,
			Simulation: simulate.Options{Seed: 1, Endless: true, Workers: 2}, Consoles: load.Mix{Coast: 3, Revisions: 1},
		}})
		if results <- result; err != nil {
			t.Error(err)
		}
	}()
	time.Sleep(15 * time.Second)
	administer(t, c, http.MethodPut, "/v1/sites/"+added.ID, string(must(json.Marshal(added))))
	barred := whole.Sites[len(whole.Sites)-1].ID
	administer(t, c, http.MethodPost, "/v1/sites/"+barred+"/quarantine", "")
	time.Sleep(3 * time.Second)
	administer(t, c, http.MethodPost, "/v1/sites/"+barred+"/release", "")
	oldMs := thisSecondMs() + 5000
	time.Sleep(16 * time.Second)
	old := tracksAt(t, c, 0, oldMs)

	upgrade(c, program, syscall.SIGTERM, 0)
	time.Sleep(3 * time.Second)
	upgrade(c, program, syscall.SIGTERM, 1)
	c.AwaitReady(0, 1)
	upgrade(c, program, syscall.SIGTERM, 2)
	c.AwaitReady(2)
	changes := must(c.Client(c.ConsoleToken).Changes(t.Context(), "r01")).Changes
	newMs := changes[len(changes)-1].Act.EffectMs
	before, after := tracksAt(t, c, 2, newMs-1000), tracksAt(t, c, 2, newMs+12_000)
	close(enough)

	kept, vaguer := 0, 0
	for id, was := range before {
		if is, shown := after[id]; shown {
			if kept++; is.Cov[0] > 1.5*was.Cov[0] {
				vaguer++
			}
		}
	}
	t.Logf("of %d tracks, %d have their id under the new rules, and %d of those are vaguer; there are %d", len(before), kept, vaguer, len(after))
	// Vaguer rules take some close vessels for one, so the ids are counted among the tracks that there are.
	if 10*len(after) < 8*len(before) || 100*kept < 97*len(after) || vaguer <= kept/2 {
		t.Error("the ids were not kept, or the rules are not new")
	}
	checkStored(t, c, old, oldMs, newMs)
	if result := <-results; result != nil {
		if t.Log("\n" + promises.Text(result)); !result.Sound() {
			t.Error("a promise was not kept")
		}
	}
}

// checkStored wants the tracks of an old final again, without their sources, and both pictures of every second up to the upgrade.
func checkStored(t *testing.T, c *rig.Cluster, old map[string]api.Track, oldMs, newMs int64) {
	again := tracksAt(t, c, 1, oldMs)
	if !maps.EqualFunc(again, old, func(is, was api.Track) bool {
		return math.Abs(is.Lat-was.Lat) < 1e-7 && is.Cov[0] >= was.Cov[0] && is.Flags == was.Flags && len(is.Sources) == 0
	}) {
		t.Errorf("a picture from before had %d tracks, and now has %d others", len(old), len(again))
	}
	if !final(t, c, 1, "r01", oldMs).Stored {
		t.Error("a picture of the old rules does not say so")
	}
	for timeMs := oldMs; timeMs <= newMs; timeMs += 1000 {
		for node := range c.Nodes {
			c.Get(node, fmt.Sprintf("/v1/regions/r01/pictures/%d?revision=0", timeMs))
			final(t, c, node, "r01", timeMs)
		}
	}
}

func TestAllSurvivesAnUpgradeOfEveryNodeAtOnceAndThenAStepThatPanics(t *testing.T) {
	t.Parallel()
	program, c := otherRules(t), rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	administer(t, c, http.MethodPut, "/v1/zones/south", southernZone)
	var alert api.Alert
	rig.Await(t, "an alert, and a snapshot that has it", func() error {
		for _, alert = range decode[lists](t, c.Get(0, "/v1/alerts")).Alerts {
			if must(filepath.Glob(filepath.Join(c.Nodes[0].DataDir, "history", "s1", "*", fmt.Sprint((alert.RaisedMs+3000)/15_000*15_000, ".seal")))) != nil {
				return nil
			}
		}
		return os.ErrNotExist
	})
	// These are in no snapshot yet.
	added := decode[node.PutSite](t, administer(t, c, http.MethodPut, "/v1/sites/added", `{"kind": "radar", "lat": 50.3, "lon": 0.3, "range_m": 60000}`))
	administer(t, c, http.MethodPut, "/v1/tracks/"+alert.Tracks[0]+"/note", `{"text": "hailed on 16"}`)
	administer(t, c, http.MethodPost, "/v1/alerts/"+alert.ID+"/acknowledge", "")
	checkCarriedOn := func(event string) {
		t.Helper()
		traffic.awaitMore(t, 12)
		if alerts := decode[lists](t, c.Get(1, "/v1/alerts")).Alerts; len(alerts) != 1 || alerts[0].ID != alert.ID || alerts[0].Acknowledged == nil {
			t.Errorf("after %s, the alerts are %+v", event, alerts)
		}
		if note := decode[api.Note](t, c.Get(1, "/v1/tracks/"+alert.Tracks[0]+"/note")); note.Text != "hailed on 16" || note.Track != alert.Tracks[0] {
			t.Errorf("after %s, the note is %+v", event, note)
		}
	}
	upgrade(c, program, syscall.SIGKILL, 0, 1, 2)
	c.AwaitReady(0, 1, 2)
	checkCarriedOn("the upgrade")
	if counts := post(t, c.Client(c.SiteTokens["west"]), traffic.scans()[slices.IndexFunc(traffic.scans(), func(s *api.Scan) bool { return s.Site == "west" })]); counts.Duplicate != vessels {
		t.Errorf("a repeat from before the upgrade gets %+v", counts)
	}

	poison := scanAt("added", time.Now().UnixMilli())
	poison.Tracks[0].Label = "poison"
	if counts := post(t, c.Client(added.Token), poison); counts.Accepted+counts.Duplicate != vessels {
		t.Fatalf("the site that was added before the upgrade gets %+v", counts)
	}
	for i := range c.Nodes {
		awaitStatus(t, c, i, http.MethodGet, "/readyz", "", nil, http.StatusServiceUnavailable)
	}
	c.Kill(0, 1, 2)
	c.Restart(0, 1, 2)
	awaitStatus(t, c, 0, http.MethodGet, "/readyz?for=reports", "", nil, http.StatusOK)
	traffic.awaitMore(t, 50) // until the poison is final
	said, _ := exec.Command(rig.Program, "status", "--cluster", c.Dir).CombinedOutput()
	stalled := decode[node.Nodes](t, c.Get(0, "/v1/nodes")).Stalled
	if !bytes.Contains(said, []byte("panicked: poison")) || len(stalled) != 1 || !bytes.Contains(c.Get(0, "/metrics"), []byte(`coastpic_picture_stalled{sector="s1"} 1`)) {
		t.Errorf("the stalled sectors are %v, and status says %s", stalled, said)
	}
	coastpic(t, "skip", "--cluster", c.Dir, "s1")
	skippedMs := thisSecondMs()
	awaitStatus(t, c, 0, http.MethodGet, "/readyz", "", nil, http.StatusOK)
	checkCarriedOn("the skip")

	served := final(t, c, 0, "r01", skippedMs)
	traffic.awaitMore(t, 4*35) // until history has closed the stretch of the skip
	traffic.stop()
	checkKept(t, c, 1, append(traffic.scans(), poison))
	poisonedMs := poison.TimeMs/1000*1000 + 1000
	checkNoPicture := func(when string) {
		t.Helper()
		if status, text := c.Request(1, http.MethodGet, fmt.Sprint("/v1/regions/r01/pictures/", poisonedMs), c.ConsoleToken, nil); status != http.StatusNotFound {
			t.Errorf("%s, the second that panicked gives %d %s", when, status, text)
		}
	}
	checkNoPicture("before a restart")
	c.Kill(1)
	c.Restart(1)
	if again := final(t, c, 1, "r01", skippedMs); again.Digest != served.Digest || len(served.Tracks) == 0 {
		t.Error("history does not give the picture that followed the skip")
	}
	checkNoPicture("after a restart")
	verify := exec.Command(program, "verify", "--coast", c.CoastFile, "--dir", c.Nodes[0].DataDir, "--from", fmt.Sprint(poisonedMs))
	if said, err := verify.CombinedOutput(); err != nil {
		t.Errorf("verify: %v: %s", err, said)
	}
	fused := fuseExport(t, c, program)
	sameState := func(a, b api.Track) bool { return a.State == b.State }
	byPlace := func(a, b api.Track) int { return cmp.Compare(a.Lat, b.Lat) } // the ids came with the snapshot, which is not exported
	slices.SortFunc(served.Tracks, byPlace)
	if slices.SortFunc(fused[skippedMs], byPlace); fused[poisonedMs] != nil || !slices.EqualFunc(fused[skippedMs], served.Tracks, sameState) {
		t.Errorf("fuse makes %v of the second that panicked, and after the skip %v for %v", fused[poisonedMs], fused[skippedMs], served.Tracks)
	}
}

// fuseExport fuses a cluster's reports and changes with a program that panics on some. It returns the finals of r01.
func fuseExport(t *testing.T, c *rig.Cluster, program string) map[int64][]api.Track {
	var arrivals []api.Arrival
	for _, change := range must(c.Client(c.ConsoleToken).Changes(t.Context(), "r01")).Changes {
		arrivals = append(arrivals, api.Arrival{ReceivedMs: change.ReceivedMs, Act: &change.Act})
	}
	for _, r := range export(t, c, 0) {
		arrivals = append(arrivals, api.Arrival{ReceivedMs: r.LoggedMs, Scan: api.Scan{Site: r.Site, TimeMs: r.TimeMs, Tracks: []api.Report{r.Report}}})
	}
	slices.SortStableFunc(arrivals, func(a, b api.Arrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
	var lines []byte
	for _, arrival := range arrivals {
		lines = append(arrival.AppendJSON(lines), '\n')
	}
	in, out := filepath.Join(t.TempDir(), "in.jsonl"), filepath.Join(t.TempDir(), "out.jsonl")
	must(0, os.WriteFile(in, lines, 0o600))
	if said, err := exec.Command(program, "fuse", "--coast", c.CoastFile, "--in", in, "--out", out).CombinedOutput(); err == nil || !bytes.Contains(said, []byte("panicked: poison")) {
		t.Errorf("fuse says %s", said)
	}
	finals := map[int64][]api.Track{}
	for line := range bytes.Lines(must(os.ReadFile(out))) {
		if picture := decode[api.Picture](t, line); picture.Final && picture.Region == "r01" {
			finals[picture.TimeMs] = picture.Tracks
		}
	}
	return finals
}

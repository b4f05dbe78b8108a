package live_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/trial/rig"
)

func TestUpLeavesNothingRunningAndStartsTheSameClusterAgain(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 1)
	before, scan := c.Manifest, scanAt("west", time.Now().UnixMilli())
	post(t, c.Client(c.SiteTokens["west"]), scan)
	if output := coastpic(t, "status", "--cluster", c.Dir, "--sites"); !strings.Contains(output, "1 ok, 0 suspect, 1 silent") {
		t.Errorf("status printed:\n%s", output)
	}
	c.Up.Stop()
	c.AwaitGone(0)

	c.RunUp()
	if c.ConsoleToken != before.ConsoleToken || c.SiteTokens["west"] != before.SiteTokens["west"] || c.Nodes[0].URL != before.Nodes[0].URL {
		t.Errorf("the cluster was %+v, and is %+v", before, c.Manifest)
	}
	checkKept(t, c, 0, []*api.Scan{scan})
	if err := c.Up.Kill(); err != nil {
		t.Fatal(err)
	}
	c.AwaitGone(0)
}

func TestAChangedCoastTakesEffectOnceMostNodesHaveIt(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	changed := sound
	changed.Bounds.North += 0.1
	restartChanged := func(node int) {
		c.Kill(node)
		rig.WriteCoast(t, filepath.Join(c.Dir, c.Nodes[node].Name, "coast.json"), changed)
		c.Restart(node)
	}
	awaitRefusal := func(node int) {
		rig.Await(t, "the odd node to say why it does not serve", func() error {
			if _, why := c.Request(node, http.MethodGet, "/readyz", "", nil); !bytes.Contains(why, []byte("same coast file")) {
				return fmt.Errorf("it says %s", why)
			}
			return nil
		})
		scan := scanAt("west", time.Now().UnixMilli()).AppendJSON(nil)
		if status, answer := c.Request(node, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scan); status != http.StatusServiceUnavailable {
			t.Errorf("the odd node answered a scan with %d %s", status, answer)
		}
	}
	traffic.awaitMore(t, 4)
	restartChanged(0)
	awaitRefusal(0)
	traffic.awaitMore(t, 4)
	c.AwaitReady(1, 2)
	if status, why := c.Request(1, http.MethodPost, "/v1/sectors/s1/divide", c.AdminToken, nil); status != http.StatusConflict {
		t.Errorf("a division while the rules differ gets %d %s", status, why)
	}

	restartChanged(1)
	c.AwaitReady(0, 1)
	awaitRefusal(2)
	restartChanged(2)
	c.AwaitReady(2)
	traffic.awaitMore(t, 6)
	secondMs := thisSecondMs()
	traffic.stop()

	tracks := 0
	for _, region := range regions {
		first := final(t, c, 0, region, secondMs)
		if last := final(t, c, 2, region, secondMs); last.Digest != first.Digest {
			t.Errorf("after the change, the replicas of %s differ", region)
		}
		tracks += len(first.Tracks)
	}
	if tracks != vessels {
		t.Errorf("after the change, the picture has %d tracks of %d vessels", tracks, vessels)
	}
	checkKept(t, c, 2, traffic.scans())
}

func TestInitMakesAClusterThatSpeaksOnlyTLS(t *testing.T) {
	t.Parallel()
	dir, names := t.TempDir(), []string{"a", "b", "c", "front"}
	rig.WriteCoast(t, filepath.Join(dir, "sound.json"), sound)
	arguments := []string{"init", "--coast", filepath.Join(dir, "sound.json"), "--dir", dir}
	for _, name := range names {
		flag := "--node"
		if name == "front" {
			flag = "--gateway-node"
		}
		arguments = append(arguments, flag, fmt.Sprintf("%s=127.0.0.1:%d", name, ports.Reserve(3)))
	}
	coastpic(t, arguments...)
	for _, name := range names {
		rig.StartProcess(t, []string{rig.Program, "node", "--config", filepath.Join(dir, name, "node.yaml")}, filepath.Join(dir, name+".log"))
	}
	stranger := exec.Command(rig.Program, "found", "--cluster", dir)
	stranger.Env = append(stranger.Environ(), "COASTPIC_TOKEN="+must(client.ReadCluster(filepath.Join(dir, "cluster.json"))).ConsoleToken)
	if output, err := stranger.CombinedOutput(); err == nil || !strings.Contains(string(output), "needs the role admin") {
		t.Fatalf("founding with a console's token gave %v: %s", err, output)
	}
	coastpic(t, "found", "--cluster", dir)
	rig.Await(t, "status to succeed", func() error {
		if output, err := exec.Command(rig.Program, "status", "--cluster", dir).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})

	cluster, err := client.ReadCluster(filepath.Join(dir, "cluster.json"))
	if err != nil {
		t.Fatal(err)
	}
	atFront := func(token string) *client.Client {
		made, err := client.New(client.Config{URLs: []string{cluster.Nodes[3].URL}, Token: token, CAFile: cluster.CAFile})
		if err != nil {
			t.Fatal(err)
		}
		return made
	}
	scan := scanAt("west", time.Now().UnixMilli())
	if counts := post(t, atFront(cluster.SiteTokens["west"]), scan); counts.Accepted+counts.Duplicate != vessels {
		t.Errorf("over TLS, a scan got %+v", counts)
	}
	rig.Await(t, "the reports, passed on over TLS", func() error {
		reports, err := atFront(cluster.ConsoleToken).Reports(t.Context(), "r01", scan.TimeMs-1, scan.TimeMs+1)
		if len(reports) == 0 {
			return fmt.Errorf("none came (%w)", err)
		}
		return nil
	})
	if response, err := http.Get(strings.Replace(cluster.Nodes[0].URL, "https", "http", 1) + "/healthz"); err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Error("a node answered in the clear")
		}
	}
}

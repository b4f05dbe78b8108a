package live_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

// exportedBy counts the reports that one node exports, and says why if it cannot.
func exportedBy(t *testing.T, c *rig.Cluster, node int) string {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	count := 0
	for _, region := range regions {
		reports, err := c.Client(c.ConsoleToken, node).Reports(ctx, region, sailedMs-60_000, time.Now().UnixMilli()+5000)
		if err != nil {
			return fmt.Sprintf("fails: %q", err)
		}
		count += len(reports)
	}
	return fmt.Sprint(count, " reports")
}

// "A missing node may return at any time." What admit gave up may be lost, but nothing that was acknowledged after it.
func TestANodeThatReturnsAfterAnAdmitAnswersAsTheOthersDo(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	c.Kill(2)
	givenUp := startTraffic(t, c)
	givenUp.awaitMore(t, 4*35) // n1 and n2 close a stretch or two that n3 has never had
	givenUp.stop()
	c.Kill(0, 1)

	// Two of three are gone, so one of their folders is started on an empty disk, as docs/administration.md says.
	if err := os.RemoveAll(c.Nodes[1].DataDir); err != nil {
		t.Fatal(err)
	}
	c.Restart(1, 2)
	time.Sleep(2 * time.Second)
	coastpic(t, "admit", "--config", filepath.Join(c.Dir, "n3", "node.yaml"), "--accept-loss")
	c.AwaitReady(1, 2)
	later := startTraffic(t, c)
	later.awaitMore(t, 4*45)

	later.stop()

	c.Restart(0)
	c.AwaitReady(0)
	time.Sleep(10 * time.Second) // for the nodes to copy history from each other
	agree := func() error {
		exports := []string{exportedBy(t, c, 0), exportedBy(t, c, 1), exportedBy(t, c, 2)}
		if len(slices.Compact(slices.Clone(exports))) > 1 || strings.HasPrefix(exports[0], "fails") {
			return fmt.Errorf("the exports at n1, n2 and n3 are:\n  %s", strings.Join(exports, "\n  "))
		}
		return nil
	}
	if err := holdsWithin(20*time.Second, agree); err != nil {
		t.Fatalf("%v%s", err, readinessOf(t, c, 0, 1, 2))
	}
	checkKept(t, c, 0, later.scans())
}

// "No other replica has what it has lost: admit". The history is whole, and so is most of what was acknowledged.
func TestALoneNodeServesAgainAfterDamageAndAnAdmit(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 1)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 4)
	inHistory := traffic.scans()
	traffic.awaitMore(t, 4*35)
	traffic.stop()
	c.Kill(0)
	damageManifests(t, c, 0)
	c.Restart(0)
	time.Sleep(3 * time.Second)
	t.Log("before admit:", readinessOf(t, c, 0))
	coastpic(t, "admit", "--config", filepath.Join(c.Dir, "n1", "node.yaml"), "--accept-loss")
	if err := holdsWithin(40*time.Second, func() error { return acceptsScanAged(c, 0, 0) }); err != nil {
		t.Fatalf("%v%s", err, readinessOf(t, c, 0))
	}
	checkKept(t, c, 0, inHistory)
}

func TestALoneNodeServesBothHalvesOfASectorAfterDamageAndAnAdmit(t *testing.T) {
	takesLong(t)
	t.Parallel()
	checkBothHalvesOutliveTheirLogs(t, rig.Patience, func(c *rig.Cluster, node int) { admitOn(t, c, node) }, 0)
}

func TestThreeNodesServeBothHalvesOfASectorAfterDamageToAllAndAnAdmit(t *testing.T) {
	takesLong(t)
	t.Parallel()
	checkBothHalvesOutliveTheirLogs(t, 20*time.Second, func(c *rig.Cluster, node int) { giveWord(t, c, node) }, 0, 1, 2)
}

// The command refuses until every node has said that it has no logs.
func TestTheAdmitCommandRecoversFromDamageToAllOnceAllRun(t *testing.T) {
	takesLong(t)
	t.Parallel()
	checkBothHalvesOutliveTheirLogs(t, 20*time.Second, func(c *rig.Cluster, node int) {
		if node == 2 {
			admitOn(t, c, 0, 1, 2)
		}
	}, 0, 1, 2)
}

// The list of the logs is lost with them, and no configuration names the new half's.
func checkBothHalvesOutliveTheirLogs(t *testing.T, patience time.Duration, onRestart func(*rig.Cluster, int), nodes ...int) {
	c := rig.Start(t, sound, len(nodes))
	traffic := startTraffic(t, c)
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	inHistory := traffic.scans()
	oldestFile(t, c, 0, "s1", filepath.Base(oldestFile(t, c, 0, "s2", ".seal"))) // either half may close that stretch first
	traffic.stop()
	c.Kill(nodes...)
	for _, node := range nodes {
		damageManifests(t, c, node)
		c.Restart(node)
		onRestart(c, node)
	}
	c.AwaitReady(nodes...)
	exports := func() error {
		if said := exportedBy(t, c, 0); strings.HasPrefix(said, "fails") {
			return errors.New(said)
		}
		return nil
	}
	if err := holdsWithin(patience, exports); err != nil {
		t.Fatal(err)
	}
	later := startTraffic(t, c)
	later.awaitMore(t, 8)
	later.stop()
	checkKept(t, c, 0, slices.Concat(inHistory, later.scans()))
}

// Promise 1. An admit gives up what the absent nodes hold. It does not make two of five a majority.
func TestAfterAnAdmitTwoOfFiveReplicasAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 5, "--replicas", "5")
	passForRebooted(t, c, 0, 1, 2, 3, 4) // a power cut, which n4 and n5 do not survive
	c.Restart(0, 1, 2)
	coastpic(t, "admit", "--config", filepath.Join(c.Dir, "n1", "node.yaml"), "--accept-loss")
	c.AwaitReady(0, 1, 2)
	c.Kill(2)
	if holdsWithin(10*time.Second, func() error { return acceptsScanAged(c, 0, 0, 1) }) == nil {
		t.Errorf("a scan is accepted on two disks of five%s", readinessOf(t, c, 0, 1))
	}
	c.Restart(2)
	rig.Await(t, "three of five to accept a scan", func() error { return acceptsScanAged(c, 0, 0, 1, 2) })
}

func TestADivisionWhoseAgreementAnAdmitGaveUpIsTakenBackOnEveryNode(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := giveUpADivision(t)
	c.Restart(0)
	awaitSectors(t, c, 1, 0, 1, 2, 3)
	checkOnlyKept(t, c, divideAgain(t, c, 0, 1, 2, 3))
}

func TestANodeThatSawADivisionWhichWasGivenUpReturnsAfterTheNext(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := giveUpADivision(t)
	scans := divideAgain(t, c, 1, 2, 3)
	c.Restart(0)
	awaitSectors(t, c, 2, 0, 1, 2, 3)
	c.AwaitReady(0, 1, 2, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 40)
	traffic.stop()
	checkOnlyKept(t, c, append(scans, traffic.scans()...))
}

// giveUpADivision loses the agreement on every node that is present at the admit. n1 has seen the division, and is still away.
func giveUpADivision(t *testing.T) *rig.Cluster {
	c, _ := divideWithoutN3(t)
	oldestFile(t, c, 0, "s2", ".seal")
	c.Kill(0, 1, 3)
	removeData(t, c, 1)
	removeData(t, c, 3)
	c.Restart(1, 2, 3)
	admitOn(t, c, 2, 3) // between them they hold every log
	c.AwaitReady(1, 2, 3)
	return c
}

// divideWithoutN3 has n3 down from before the division is agreed. It returns the scans that were saved after that.
func divideWithoutN3(t *testing.T) (*rig.Cluster, []*api.Scan) {
	c := rig.Start(t, sound, 4)
	c.Kill(2)
	rig.Await(t, "n3 to be missed, so that it is given no new log", func() error {
		for _, at := range []int{0, 1, 3} {
			if !slices.Contains(decode[node.Nodes](t, c.Get(at, "/v1/nodes")).Down, "n3") {
				return os.ErrNotExist
			}
		}
		return nil
	})
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	awaitSectors(t, c, 2, 0, 1, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	traffic.stop()
	return c, traffic.scans()
}

func admitOn(t *testing.T, c *rig.Cluster, nodes ...int) {
	t.Helper()
	for _, node := range nodes {
		n := c.Nodes[node]
		rig.Await(t, n.Name+" to have a folder of logs", func() error {
			_, err := os.Stat(filepath.Join(n.DataDir, "log"))
			return err
		})
		coastpic(t, "admit", "--config", setup.ConfigFile(c.Dir, n.Name), "--accept-loss")
	}
}

// giveWord admits without the command's checks, and does not wait for the outcome.
func giveWord(t *testing.T, c *rig.Cluster, node int) {
	t.Helper()
	if err := log.Admit(filepath.Join(c.Nodes[node].DataDir, "log")); err != nil {
		t.Fatal(err)
	}
}

func awaitSectors(t *testing.T, c *rig.Cluster, wanted int, nodes ...int) {
	t.Helper()
	rig.Await(t, fmt.Sprint(wanted, " sectors"), func() error {
		for _, node := range nodes {
			status, text := c.Request(node, http.MethodGet, "/v1/regions", c.ConsoleToken, nil)
			if status != http.StatusOK || bytes.Contains(text, []byte(`"s2`)) != (wanted == 2) {
				return fmt.Errorf("%s says %d %s", c.Nodes[node].Name, status, text)
			}
		}
		return nil
	})
}

// divideAgain returns the scans that were acknowledged before, during and after it.
func divideAgain(t *testing.T, c *rig.Cluster, nodes ...int) []*api.Scan {
	rig.Await(t, "a second division", func() error {
		if status, said := c.Request(2, http.MethodPost, "/v1/sectors/s1/divide", c.AdminToken, nil); status != http.StatusOK {
			return fmt.Errorf("%d %s", status, said)
		}
		return nil
	})
	c.AwaitReady(nodes...)
	traffic := startTraffic(t, c)
	awaitSectors(t, c, 2, nodes...)
	traffic.awaitMore(t, 20)
	traffic.stop()
	return traffic.scans()
}

// checkOnlyKept also wants nothing from before the first of the scans: what was given up must not come back in another history.
func checkOnlyKept(t *testing.T, c *rig.Cluster, scans []*api.Scan) {
	t.Helper()
	firstMs := slices.MinFunc(scans, func(a, b *api.Scan) int { return cmp.Compare(a.TimeMs, b.TimeMs) }).TimeMs
	for node := range c.Nodes {
		checkKept(t, c, node, scans)
		for _, r := range export(t, c, node) {
			if r.TimeMs < firstMs-1000 {
				t.Fatalf("%s exports a report that was given up: %+v", c.Nodes[node].Name, r)
			}
		}
	}
}

// The agreement is lost with the log of the whole, but n4 is present and has the new half.
func TestADivisionStandsIfANodeThatIsPresentAtTheAdmitHasItsNewHalf(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, saved := divideWithoutN3(t)
	oldestFile(t, c, 0, "s2", ".seal")
	oldestFile(t, c, 3, "s2", ".seal")
	c.Kill(0, 1)
	removeData(t, c, 1)
	c.Restart(1, 2)
	admitOn(t, c, 2, 3)
	c.AwaitReady(1, 2, 3)
	c.Restart(0)
	checkBothHalvesServe(t, c, scansOf("east", saved))
}

// The new half is seconds old, and n4 has yet to copy the history of the whole. All that is left is its log.
func TestANewHalfThatIsOnlyInItsLogOutlivesTheLossOfTheOld(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c, saved := divideWithoutN3(t)
	saved = scansOf("east", saved)
	checkKept(t, c, 3, saved) // so n4 was not outrun by the other two
	c.Kill(0, 1, 3)
	for node := range 3 {
		removeData(t, c, node)
	}
	must(0, os.RemoveAll(filepath.Join(c.Nodes[3].DataDir, "history", "s1")))
	c.Restart(0, 1, 2, 3)
	admitOn(t, c, 0, 1, 2, 3)
	checkBothHalvesServe(t, c, saved)
}

func TestTheNewHalfOutlivesTheLossOfEveryDiskOfTheOld(t *testing.T) {
	takesLong(t)
	t.Parallel()
	checkOneHalfOutlivesTheOther(t, 0, "east")
}

func TestTheOldHalfOutlivesTheLossOfEveryDiskOfTheNew(t *testing.T) {
	takesLong(t)
	t.Parallel()
	checkOneHalfOutlivesTheOther(t, 1, "west")
}

// The division is so old that no node keeps the history of the whole.
func checkOneHalfOutlivesTheOther(t *testing.T, lostRegion int, keptSite string) {
	c, all := rig.Start(t, sound, 6), []int{0, 1, 2, 3, 4, 5}
	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	awaitSectors(t, c, 2, all...)
	partHalves(t, c)
	said := decode[struct {
		Regions   []client.Region
		Divisions []coast.Division
	}](t, c.Get(0, "/v1/regions"))
	dividedMs, lengthen := said.Divisions[0].AtMs, shortenRetention(c)
	time.Sleep(time.Until(time.UnixMilli(dividedMs).Add(150 * time.Second))) // three minutes are kept in any case
	traffic := startTraffic(t, c)
	awaitExpiryBefore(t, c, dividedMs)
	traffic.stop()
	lost := said.Regions[lostRegion].Replicas
	c.Kill(all...)
	lengthen()
	for i, n := range c.Nodes {
		if slices.Contains(lost, n.Name) {
			removeData(t, c, i)
		}
	}
	c.Restart(all...)
	admitOn(t, c, all...)
	checkBothHalvesServe(t, c, scansOf(keptSite, traffic.scans()))
}

// partHalves leaves no node with both.
func partHalves(t *testing.T, c *rig.Cluster) {
	c.AwaitReady(0, 1, 2, 3, 4, 5)
	halves := decode[struct{ Regions []client.Region }](t, c.Get(0, "/v1/regions")).Regions
	shared := slices.DeleteFunc(slices.Clone(halves[1].Replicas), func(node string) bool { return !slices.Contains(halves[0].Replicas, node) })
	for _, n := range c.Nodes {
		if !slices.Contains(halves[0].Replicas, n.Name) && !slices.Contains(halves[1].Replicas, n.Name) {
			coastpic(t, "move", "--cluster", c.Dir, "s2", shared[0], n.Name)
			shared = shared[1:]
		}
	}
}

// shortenRetention restarts each node with next to none. The function that it returns undoes that for their next start.
func shortenRetention(c *rig.Cluster) (lengthen func()) {
	configs := map[string][]byte{}
	for i, n := range c.Nodes {
		path := filepath.Join(c.Dir, n.Name, "node.yaml")
		configs[path] = must(os.ReadFile(path))
		must(0, os.WriteFile(path, fmt.Appendf(nil, "%s\nretention_days: 0.00001\n", configs[path]), 0o600))
		c.Kill(i)
		c.Restart(i)
		c.AwaitReady(i)
	}
	return func() {
		for path, config := range configs {
			must(0, os.WriteFile(path, config, 0o600))
		}
	}
}

func awaitExpiryBefore(t *testing.T, c *rig.Cluster, ms int64) {
	time.Sleep(time.Until(time.UnixMilli(ms).Add(200 * time.Second))) // it cannot come sooner
	rig.Await(t, "the history of the whole to expire", func() error {
		for _, n := range c.Nodes {
			for startMs := range shelf.At(filepath.Join(n.DataDir, "history", "s1")).BackFrom(ms - 1) {
				return fmt.Errorf("%s has stretch %d", n.Name, startMs)
			}
		}
		return nil
	})
}

func scansOf(site string, scans []*api.Scan) []*api.Scan {
	return slices.DeleteFunc(scans, func(s *api.Scan) bool { return s.Site != site })
}

// checkBothHalvesServe wants some earlier scans from every node, and new ones of both sites.
func checkBothHalvesServe(t *testing.T, c *rig.Cluster, kept []*api.Scan) {
	t.Helper()
	for node := range c.Nodes {
		c.AwaitReady(node)
		awaitSectors(t, c, 2, node)
	}
	later := startTraffic(t, c)
	later.awaitMore(t, 20)
	later.stop()
	for node := range c.Nodes {
		checkKept(t, c, node, slices.Concat(kept, later.scans()))
	}
}

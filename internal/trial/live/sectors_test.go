package live_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/trial/rig"
)

// A division waits for the half minute, so one cluster goes through all of these in turn.
func TestADividedSectorKeepsItsPastThroughRestartsNewNodesAndARestore(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	early, served := traffic.scans(), servedLive(t, c)
	const noted = `{"text": "boarded"}`
	eastern := final(t, c, 0, "r02", thisSecondMs()-3000).Tracks[0].ID
	if status, answer := c.Request(0, http.MethodPut, "/v1/tracks/"+eastern+"/note", c.OperatorToken, []byte(noted)); status != http.StatusOK {
		t.Fatalf("writing a note: %d %s", status, answer)
	}
	check := func(when string, node int) {
		t.Log(when)
		c.AwaitReady(node)
		for path, want := range served {
			if got := c.Get(node, path); !bytes.Equal(got, want) {
				t.Fatalf("%s gives for %s\n%s\nbut it was served as\n%s", c.Nodes[node].Name, path, got, want)
			}
		}
		checkKept(t, c, node, early)
		if notes := decode[struct{ Notes []api.Note }](t, c.Get(node, "/v1/notes")).Notes; len(notes) != 1 {
			t.Errorf("the notes are %+v", notes)
		}
	}

	coastpic(t, "divide", "--cluster", c.Dir, "s1")
	check("after the division", 1)
	if counts := post(t, c.Client(c.SiteTokens["east"]), early[slices.IndexFunc(early, func(s *api.Scan) bool { return s.Site == "east" })]); counts.Duplicate != vessels {
		t.Errorf("a repeat from the site that moved got %+v", counts)
	}
	checkShown(t, c, "r02", eastern)

	c.Kill(0, 1, 2)
	c.Restart(0, 1, 2)
	check("after a restart", 2)

	addNode(t, c, "n4")
	coastpic(t, "drain", "--cluster", c.Dir, "n1")
	c.Kill(0)
	traffic.awaitMore(t, 4)
	traffic.stop()
	check("on a new node", 3)
	checkKept(t, c, 3, traffic.scans())
	awaitLeadersApart(t, c, 3)

	backup := t.TempDir()
	oldestFile(t, c, 2, "s2", ".seal")
	coastpic(t, "backup", "--dir", c.Nodes[2].DataDir, "--to", backup)
	coastpic(t, "verify", "--coast", c.CoastFile, "--dir", backup)
	c.Kill(1, 2, 3)
	c = rig.Start(t, sound, 1)
	c.Kill(0)
	removeData(t, c, 0)
	coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[0].DataDir)
	c.Restart(0)
	check("after a restore", 0)
	fresh := scanAt("east", time.Now().UnixMilli())
	post(t, c.Client(c.SiteTokens["east"]), fresh)
	checkKept(t, c, 0, []*api.Scan{fresh})
}

func checkShown(t *testing.T, c *rig.Cluster, region, id string) {
	t.Helper()
	picture := final(t, c, 0, region, thisSecondMs())
	if !slices.ContainsFunc(picture.Tracks, func(t api.Track) bool { return t.ID == id && len(t.Sources) == 2 }) {
		t.Errorf("%s no longer shows %s from both sites: %+v", region, id, picture.Tracks)
	}
}

func awaitLeadersApart(t *testing.T, c *rig.Cluster, node int) {
	t.Helper()
	rig.Await(t, "each sector to have a leader of its own", func() error {
		r := decode[struct{ Regions []client.Region }](t, c.Get(node, "/v1/regions")).Regions
		if r[0].Sector == r[1].Sector || r[0].Leader == r[1].Leader {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

// startTwoSectorsApart returns the nodes that hold each.
func startTwoSectorsApart(t *testing.T) (c *rig.Cluster, western, eastern []int) {
	parted := sound
	parted.SitesPerSector = 1
	c = rig.Start(t, parted, 6)
	replicas := decode[struct{ Regions []client.Region }](t, c.Get(0, "/v1/regions")).Regions[0].Replicas
	for node := range c.Nodes {
		if slices.Contains(replicas, c.Nodes[node].Name) {
			western = append(western, node)
		} else {
			eastern = append(eastern, node)
		}
	}
	return c, western, eastern
}

func TestASectorGoesOnWhileHalfOfAllTheNodesAreDown(t *testing.T) {
	t.Parallel()
	c, western, eastern := startTwoSectorsApart(t)
	c.Kill(eastern...)
	time.Sleep(3 * time.Second) // until they are known to be gone
	c.AwaitReady(western...)
	scan := scanAt("west", time.Now().UnixMilli())
	post(t, c.Client(c.SiteTokens["west"], western...), scan)
	if picture := final(t, c, western[0], "r01", scan.TimeMs/1000*1000+1000); len(picture.Tracks) == 0 {
		t.Error("the west shows nothing")
	}
}

// A zone's removal is the one write that goes ahead while a sector is down.
func TestAWriteThatStoppedHalfwayIsFinishedWhenItsSectorReturns(t *testing.T) {
	t.Parallel()
	c, western, eastern := startTwoSectorsApart(t)
	administer(t, c, http.MethodPut, "/v1/zones/south", southernZone)
	c.Kill(eastern...)
	rig.Await(t, "the west to remove the zone", func() error {
		if status, text := writeUnderKey(c, western[0], c.OperatorToken, "removal", "DELETE /v1/zones/south", ""); status != http.StatusOK {
			return fmt.Errorf("without the east, the removal gets %d %s", status, text)
		}
		return nil
	})
	if err := wantNoZones(decode[lists](t, c.Get(western[0], "/v1/zones")).Zones); err != nil {
		t.Fatal(err)
	}
	c.Restart(eastern...)
	c.AwaitReady(eastern...)
	rig.Await(t, "the east to remove it", func() error { return wantNoZones(decode[lists](t, c.Get(eastern[0], "/v1/zones")).Zones) })
}

func wantNoZones(zones []api.Zone) error {
	if len(zones) > 0 {
		return fmt.Errorf("the zones are %+v", zones)
	}
	return nil
}

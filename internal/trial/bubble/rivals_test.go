package bubble_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// Two replicas would outvote the third, and have it show their pictures.
func TestCentresThatHaveBothTakenOverKeepTheirOwnPicturesWhenTheyMeet(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		plan := inCentres("north north south")
		plan.Coast = sound
		c := bubble.Start(t, plan)
		heal := isolate(c, 2)
		takeOver(t, c, 0, true, "s1 has been taken over")
		takeOver(t, c, 2, true, "s1 has been taken over")
		c.AwaitReady()
		for second := range 60 {
			if second == 10 {
				heal()
			}
			for at, lon := range map[int]float64{0: -0.55, 2: -0.45} {
				status, said := c.Request(at, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scanOf("west", lon).AppendJSON(nil))
				if !strings.Contains(string(said), `"accepted":1`) {
					t.Fatalf("in second %d, a scan at n%d gets %d %s", second, at+1, status, said)
				}
				time.Sleep(500 * time.Millisecond)
				shown := ask[api.Picture](t, c, at, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK).Tracks
				if second > 5 && (len(shown) != 1 || fmt.Sprintf("%.2f", shown[0].Lon) != fmt.Sprint(lon)) {
					t.Fatalf("in second %d, n%d has accepted only a vessel at %v, and shows %+v", second, at+1, lon, shown)
				}
			}
		}
		c.Machines[2].ReplaceDisk(virtual.NewDisk())
		c.Machines[2].Start()
		c.AwaitReady()
		awaitStatus(t, c, 0, "3 of 3", "!have each gone on")
	})
}

func TestStatusWarnsOfNodesThatRunAnEarlierCluster(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		postFor(t, c, 3*time.Second)
		earlier := c.Machines[2].DiskImage()
		for i, m := range c.Machines {
			m.ReplaceDisk(virtual.NewDisk())
			if err := node.PermitFounding(c.DataDir(i)); err != nil {
				t.Fatal(err)
			}
		}
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		c.AwaitReady()
		c.Machines[2].ReplaceDisk(earlier)
		c.Machines[2].Start()
		awaitStatus(t, c, 0, "n1 and n3 have the disks of different clusters")
	})
}

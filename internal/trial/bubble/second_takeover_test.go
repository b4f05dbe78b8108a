package bubble_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/known"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// A centre that returns gets its replicas back in steps. Whichever is lost between two of those, the other has all or says so.
func TestACentreThatIsLostAsTheOtherReturnsTakesNoAcknowledgedReportAlong(t *testing.T) {
	t.Parallel()
	for _, centres := range []string{"north south", "north north south"} {
		for _, lost := range []string{"north", "south"} {
			for _, afterMs := range []int{750, 1050} {
				t.Run(fmt.Sprint(strings.ReplaceAll(centres, " ", "-"), "-loses-", lost, "-at-", afterMs), func(t *testing.T) {
					t.Parallel()
					bubble.Test(t, func(t *testing.T) { loseDuringReturn(t, centres, lost, time.Duration(afterMs)*time.Millisecond) })
				})
			}
		}
	}
}

func loseDuringReturn(t *testing.T, centres, lost string, after time.Duration) {
	plan := inCentres(centres)
	plan.Coast = sound
	c, in := bubble.Start(t, plan), map[string][]int{}
	for n, centre := range plan.Centres {
		in[centre] = append(in[centre], n)
	}
	delayLinks(c, 20*time.Millisecond)
	acknowledged := postEverywhere(t, c)
	time.Sleep(3 * time.Second)
	each(c, (*virtual.Machine).Kill, in["north"]...)
	takeOver(t, c, in["south"][0], true, "s1 has been taken over")
	time.Sleep(5 * time.Second)
	each(c, (*virtual.Machine).Start, in["north"]...)
	time.Sleep(after)

	left := in[map[string]string{"north": "south", "south": "north"}[lost]]
	each(c, (*virtual.Machine).Kill, in[lost]...)
	refusal := admin.TakeOver(t.Context(), settings.Node{DataDir: c.DataDir(left[0])}.LogDir(), t.Output())
	if refusal != nil && lost == "north" {
		t.Fatalf("the centre that has had everything cannot go on: %v", refusal)
	}
	time.Sleep(5 * time.Second)
	if refusal == nil {
		checkExported(t, c, acknowledged(), left...)
	}
	each(c, (*virtual.Machine).Start, in[lost]...)
	c.AwaitReady()
	checkExported(t, c, acknowledged())
}

func TestATakeoverAtANodeThatHoldsNoLogWaitsForTheElections(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north north north south south south"))
		delayLinks(c, 300*time.Millisecond)
		time.Sleep(5 * time.Second)
		each(c, (*virtual.Machine).Kill, 3, 4, 5)
		takeOver(t, c, 2, true, "s1 has been taken over")
	})
}

// A new log learns only after its first election that it is in two centres.
func TestACentreTakesOverThoughTheOtherWasLostAsADivisionMadeItsLog(t *testing.T) {
	t.Parallel()
	known.Bug(t, "L-960")
	bubble.Test(t, func(t *testing.T) {
		plan := inCentres("north north south south")
		plan.Coast = sound
		c := bubble.Start(t, plan)
		delayLinks(c, 20*time.Millisecond)
		time.Sleep(5 * time.Second)
		go c.Request(0, http.MethodPost, "/v1/sectors/s1/divide", c.AdminToken, nil)
		time.Sleep(500 * time.Millisecond)
		each(c, (*virtual.Machine).Kill, 0, 1)
		takeOver(t, c, 2, true, "s1 has been taken over")
	})
}

// postEverywhere sends each node five scans a second. Its result lists the times of those that have been acknowledged.
func postEverywhere(t *testing.T, c *bubble.Cluster) func() []int64 {
	var mutex sync.Mutex
	var timesMs []int64
	go func() {
		for turn := 0; sleep.For(t.Context(), 200*time.Millisecond/time.Duration(len(c.Nodes))); turn++ {
			go func() {
				scan := scanOf("west", -0.5)
				status, said := c.Request(turn%len(c.Nodes), http.MethodPost, "/v1/scans", c.SiteTokens["west"], scan.AppendJSON(nil))
				mutex.Lock()
				defer mutex.Unlock()
				if status == http.StatusOK && strings.Contains(string(said), `"accepted":1`) {
					timesMs = append(timesMs, scan.TimeMs)
				}
			}()
		}
	}()
	return func() []int64 {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(timesMs)
	}
}

func checkExported(t *testing.T, c *bubble.Cluster, timesMs []int64, nodes ...int) {
	t.Helper()
	c.AwaitReady(nodes...)
	var export []byte
	err := c.Client(c.AdminToken, nodes...).Export(t.Context(), "r01", slices.Min(timesMs), slices.Max(timesMs), func(body io.Reader) (err error) {
		export, err = io.ReadAll(body)
		return err
	})
	lacking := slices.DeleteFunc(timesMs, func(timeMs int64) bool { return strings.Contains(string(export), fmt.Sprint(`"time_ms":`, timeMs)) })
	if err != nil || len(lacking) > 0 {
		t.Fatalf("the export lacks %d acknowledged reports: %v, %v", len(lacking), lacking[:min(5, len(lacking))], err)
	}
}

package bubble_test

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// checkPromptVerdicts sends each site's scan to n1 every few seconds, and allows refusals only by nodes that are down.
func (a *anchorages) checkPromptVerdicts(length time.Duration) {
	a.t.Helper()
	for from := time.Now(); time.Since(from) < length; {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1250 * time.Millisecond)))
		for i, site := range rowOf(len(a.vessels)).Sites {
			began := time.Now()
			a.send(0, site, int(a.vessels[i].Load()))
			refusals := slices.DeleteFunc(a.takeRefusals(), func(said string) bool { return strings.HasSuffix(said, "connection refused") })
			if time.Since(began) > time.Second || len(refusals) > 0 {
				a.t.Fatalf("after %v, the answer to %s took %v, and these were refused: %v", time.Since(from), site.ID, time.Since(began), refusals)
			}
		}
	}
}

// P-1001. The replica that is left has a full queue of steps, and the recorder must begin again from a snapshot that is minutes old.
func TestVerdictsGoOnWhileARecorderIsRecalledInAnOverload(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a, from := startBusy(t, 6), time.Now()
		a.checkPromptVerdicts(2 * time.Minute)
		a.Machines[1].Kill()
		time.Sleep(5 * time.Second)
		a.takeRefusals() // of the election
		a.checkPromptVerdicts(2 * time.Minute)
		until := time.Now()
		setStepCost(a.Cluster, costAt(0.1))
		a.Machines[1].Start()
		a.awaitOnTime(time.Minute)
		time.Sleep(time.Minute)
		a.AwaitReady()
		a.checkFinals(from, until)
		a.checkAllKept()
		if trace := a.Trace(); strings.Count(trace, "a judge gives") > strings.Count(trace, "the judge has ended")+1 { // one was killed
			t.Error("a judge still sits")
		}
	})
}

// P-1001. Every follower is minutes from the division, and the new half's replicas can have no sector until then.
func TestBothHalvesGiveVerdictsAtOnceThoughNoFollowerHasReachedTheDivision(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{Configure: movingNothingUnasked}, 5, 5)
		setStepCost(a.Cluster, costAt(6))
		from := time.Now()
		a.checkPromptVerdicts(100 * time.Second)
		d := ask[coast.Division](t, a.Cluster, 2, "POST /v1/sectors/s1/divide", "", http.StatusOK)
		a.checkPromptVerdicts(time.Until(time.UnixMilli(d.AtMs)) + time.Minute)
		until := time.Now()
		setStepCost(a.Cluster, costAt(0.1))
		a.awaitOnTime(time.Minute)
		time.Sleep(time.Minute)
		a.AwaitReady()
		a.checkNoneRefused()
		a.checkFinals(from, until)
		a.checkAllKept()
	})
}

// P-1001
func TestANodeThatIsLateRecallsOneRecorderAtATime(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchoragesOn(t, bubble.Plan{Coast: rowOf(6), Configure: movingNothingUnasked}, 2, 2, 2, 2, 2, 2)
		setStepCost(a.Cluster, 300*time.Millisecond)
		time.Sleep(15 * time.Second)
		each(a.Cluster, (*virtual.Machine).Kill, 1)
		time.Sleep(time.Minute)
		for _, name := range []string{"n1", "n3"} {
			recalls := regexp.MustCompile(fmt.Sprintf(`time=(\S+) .* node=%s .*from=recording to=recovering`, name)).FindAllStringSubmatch(a.Trace(), -1)
			if len(recalls) < 2 {
				t.Fatalf("%s recalled %d recorders", name, len(recalls))
			}
			var last time.Time
			for _, recall := range recalls {
				at, err := time.Parse(time.RFC3339, recall[1])
				if err != nil || at.Sub(last) < 2*time.Second {
					t.Errorf("%s recalled two within %v: %v", name, at.Sub(last), err)
				}
				last = at
			}
		}
	})
}

package links_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/known"
)

const (
	ms, sec = time.Millisecond, time.Second
	faultAt = 60 * sec
)

// siteRun is what the nodes saw of a site that made a scan each second.
type siteRun struct {
	mu       sync.Mutex
	timely   [150]bool // by second
	callTook time.Duration
	attempts int
}

func (r *siteRun) timelyFrom(second int) (count int) {
	for _, timely := range r.timely[second:] {
		if timely {
			count++
		}
	}
	return count
}

// runSite posts as the agent does, with a call for help 15 s after faultAt. A target takes 25 bytes, as it does when it is packed.
func runSite(t *testing.T, link *network, targets int, refuses func(node string, at time.Duration) bool) *siteRun {
	run := &siteRun{callTook: time.Hour}
	link.simulate(t, client.Config{Patience: 2 * sec}, func(w http.ResponseWriter, r *http.Request) {
		var got api.Scan
		if body, err := io.ReadAll(r.Body); r.Method != http.MethodPost || err != nil || got.UnmarshalBinary(body) != nil {
			return
		}
		run.mu.Lock()
		defer run.mu.Unlock()
		made := time.UnixMilli(got.TimeMs)
		switch run.attempts++; {
		case refuses != nil && refuses(r.Host, time.Since(link.start)):
			w.WriteHeader(http.StatusServiceUnavailable)
		case len(got.Calls) > 0:
			run.callTook = min(run.callTook, time.Since(made))
		case time.Since(made) <= 10*sec:
			run.timely[made.Sub(link.start)/sec] = true
		}
		_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: len(got.Tracks)}}).WriteBinary(w)
	}, func(ctx context.Context, c *client.Client) {
		for second := range len(run.timely) {
			made := time.Now()
			go func() {
				_, _ = c.PostUntil(ctx, &api.Scan{TimeMs: made.UnixMilli(), Tracks: []api.Report{{Label: strings.Repeat("7", 25*targets)}}}, made.Add(10*sec))
			}()
			if time.Sleep(10 * ms); time.Duration(second)*sec == faultAt+15*sec {
				go func() {
					_, _ = c.Post(ctx, &api.Scan{TimeMs: made.UnixMilli(), Calls: []api.Call{{Kind: api.DSCCall}}})
				}()
			}
			time.Sleep(990 * ms)
		}
		time.Sleep(10 * sec)
	})
	return run
}

func silentNode(node string, _, at time.Duration) bool { return node == "n1" && at >= faultAt }

// forgetfulRouter pauses first, which leaves the client with a connection to each node.
func forgetfulRouter(_ string, born, at time.Duration) bool {
	return at >= 30*sec && at < 34*sec || born < faultAt && at >= faultAt
}

func outage(_ string, _, at time.Duration) bool { return at >= faultAt && at < faultAt+15*sec }

func TestALinkThatCouldCarryTheScansDoes(t *testing.T) {
	for name, c := range map[string]struct {
		link                    *network
		targets, fromS, percent int
	}{
		// The first scans wait two round trips for a connection, and a large one needs a third.
		"8 s":                           {&network{roundTrip: 8 * sec}, 5, 30, 100},
		"8 s, 500 targets":              {&network{roundTrip: 8 * sec}, 500, 40, 100},
		"6 s, 1,000 targets":            {&network{roundTrip: 6 * sec}, 1000, 40, 100},
		"8 s and thin":                  {&network{roundTrip: 8 * sec, kbit: 64}, 100, 40, 100},
		"a silent node at 0.6 s":        {&network{roundTrip: 600 * ms, drops: silentNode}, 1000, 20, 100},
		"a silent node at 2 s":          {&network{roundTrip: 2 * sec, drops: silentNode}, 200, 20, 100},
		"a silent node at 4 s":          {&network{roundTrip: 4 * sec, drops: silentNode}, 5, 20, 100},
		"forgotten connections, 0.6 s":  {&network{roundTrip: 600 * ms, drops: forgetfulRouter}, 100, 50, 100},
		"forgotten connections, 1.2 s":  {&network{roundTrip: 1200 * ms, drops: forgetfulRouter}, 100, 50, 100},
		"after an outage at 4 s":        {&network{roundTrip: 4 * sec, drops: outage}, 500, 105, 100},
		"after an outage at 8 s":        {&network{roundTrip: 8 * sec, drops: outage}, 500, 115, 100},
		"after an outage, at 64 kbit/s": {&network{roundTrip: 600 * ms, kbit: 64, drops: outage}, 200, 115, 100},
		"256 kbit/s, 1% lost":           {&network{roundTrip: 600 * ms, kbit: 256, loss: 0.01}, 500, 20, 90},
		"4 s, 3% lost":                  {&network{roundTrip: 4 * sec, loss: 0.03}, 500, 30, 60},
	} {
		run := runSite(t, c.link, c.targets, nil)
		got, all := run.timelyFrom(c.fromS), len(run.timely)-c.fromS
		if t.Logf("%s: %d of %d scans count, in %d attempts", name, got, all, run.attempts); 100*got < c.percent*all {
			t.Errorf("%s: want %d%%", name, c.percent)
		}
	}
}

func TestACutOffNodeCostsAFarSiteNoScan(t *testing.T) {
	for _, roundTrip := range []time.Duration{600 * ms, 1500 * ms, 3 * sec, 4 * sec} {
		if got := runSite(t, &network{roundTrip: roundTrip}, 5, func(node string, at time.Duration) bool { return silentNode(node, 0, at) }).timelyFrom(20); got < 130 {
			t.Errorf("at %v, %d of 130 scans count", roundTrip, got)
		}
	}
}

func TestAFarSiteMakesNoStormOfRepeats(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * ms, 600 * ms, 3 * sec} {
		run := runSite(t, &network{roundTrip: roundTrip}, 5, func(_ string, at time.Duration) bool { return at >= faultAt && at < faultAt+35*sec })
		if t.Log(roundTrip, run.attempts); run.attempts > 150+35*20 || run.timelyFrom(105) < 45 {
			t.Errorf("at %v, 35 s of refusals bring %d attempts, and then %d of 45 scans count", roundTrip, run.attempts, run.timelyFrom(105))
		}
	}
}

func TestACallCrossesAFullLinksQueueOnlyOnce(t *testing.T) {
	link := &network{roundTrip: 600 * ms}
	link.drops = func(_ string, _, at time.Duration) bool {
		if at >= faultAt+12*sec {
			link.kbit = 40 // so that four scans leave 7 s of queue
		}
		return false
	}
	if took := runSite(t, link, 500, nil).callTook; took > 9*sec {
		t.Errorf("the call took %v", took)
	}
}

// At worst the call needs a new connection: two and a half round trips, behind one queue each way.
func TestReportsGiveWayToACallOnALongLinkThatTurnsThin(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		link := &network{roundTrip: time.Duration(4+random.IntN(5)) * sec, queue: 3 * sec}
		kbit, targets, thinAt := 16<<random.IntN(3), 400+random.IntN(600), faultAt-time.Duration(random.IntN(15))*sec
		link.drops = func(_ string, _, at time.Duration) bool {
			if at >= thinAt {
				link.kbit = kbit
			}
			return false
		}
		took := runSite(t, link, targets, nil).callTook
		if t.Log(link.roundTrip, kbit, targets, took); took > 5*link.roundTrip/2+2*link.queue {
			t.Errorf("seed %d: the call took %v", seed, took)
		}
	}
}

func TestALongLinkThatIsNearlyFullSoonCarriesEveryScanAfterAnOutage(t *testing.T) {
	known.Bug(t, "K-37")
	for _, roundTrip := range []time.Duration{4 * sec, 5 * sec} {
		if got := runSite(t, &network{roundTrip: roundTrip, kbit: 64, drops: outage}, 250, nil).timelyFrom(100); got < 50 {
			t.Errorf("at %v, from 25 s after the outage, %d of 50 scans count", roundTrip, got)
		}
	}
}

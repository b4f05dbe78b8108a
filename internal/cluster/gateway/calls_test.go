package gateway

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
)

func TestAScansCallsAreLoggedWhateverBecomesOfItsReportsOrItMustBeSentAgain(t *testing.T) {
	late := scanOf("west", -0.5)
	late.TimeMs -= 3_600_000
	for name, scan := range map[string]*api.Scan{"sound": scanOf("west", -0.5), "empty": scanOf("west"), "all invalid": scanOf("west", 9), "late": late} {
		scan.Calls = []api.Call{{Kind: api.DSCCall, MMSI: 235990003, Text: "sinking"}}
		for failure, want := range map[error]int{nil: http.StatusOK, errors.New("no leader"): http.StatusServiceUnavailable} {
			var logged []api.Call
			logs := &memoryLogs{before: func(part *api.Scan) error {
				if logged = append(logged, part.Calls...); len(part.Calls) == 0 {
					return nil
				}
				return failure
			}}
			status, _ := send(t, New(logs, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), "west", scan.AppendJSON(nil))
			if status != want || !slices.Equal(logged, scan.Calls) {
				t.Errorf("%s, with the failure %v: status %d, and the log was given %v", name, failure, status, logged)
			}
		}
	}
}

func TestAFloodOfCallsIsRationedAndKeepsOutNoOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logged := 0
		logs := &memoryLogs{before: func(part *api.Scan) error { logged += len(part.Calls); return nil }}
		g := New(logs, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
		call := func(site string, count int) int {
			scan := scanOf(site)
			scan.Calls = slices.Repeat([]api.Call{{Kind: api.DSCCall, MMSI: 235990003}}, count)
			status, _ := send(t, g, site, scan.AppendJSON(nil))
			return status
		}
		for call("west", api.MaxCalls) == http.StatusOK {
			if logged > 2*callsPerSecond*burstSeconds {
				t.Fatalf("%d calls were logged at once", logged)
			}
		}
		if status := call("east", api.MaxCalls); status != http.StatusOK {
			t.Errorf("another site's calls get %d", status)
		}
		time.Sleep(10 * time.Millisecond)
		if status := call("west", 1); status != http.StatusOK {
			t.Errorf("the flooding site's single call gets %d", status)
		}
	})
}

func TestTheRationOfCallsCostsNoReportAndIsNotSpentOnFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure := errors.New("no leader")
		g := New(&memoryLogs{before: func(*api.Scan) error { return failure }}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
		scan := scanOf("west", -0.5)
		scan.Calls = slices.Repeat([]api.Call{{Kind: api.DSCCall, MMSI: 235990003}}, api.MaxCalls)
		ration := g.site("west").calls
		ration.SetLimit(1)
		ration.AllowN(time.Now(), ration.Burst()-api.MaxCalls)
		send(t, g, "west", scan.AppendJSON(nil))
		failure = nil
		for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
			scan.TimeMs++
			if status, ack := send(t, g, "west", scan.AppendJSON(nil)); status != want || ack.Counts.Accepted != 1 {
				t.Errorf("the answer is %d, %+v; want %d, and the report accepted", status, ack, want)
			}
		}
	})
}

// E-2304. A provider's feed has countless beacons from the far side of the world.
func TestUnsoundBeaconsCostNoOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mayday, nearBeacon = 235990003, 970990001
		logged := map[uint32]int{}
		logs := &memoryLogs{before: func(part *api.Scan) error {
			for _, call := range part.Calls {
				logged[call.MMSI]++
			}
			return nil
		}}
		g, scans := New(logs, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), 4*burstSeconds
		for k := range scans {
			scan := scanOf("west", append(slices.Repeat([]float64{100}, api.MaxCalls), -0.5)...)
			for i := range scan.Tracks {
				scan.Tracks[i].MMSI = 972000000 + uint32(i)
			}
			scan.Tracks[api.MaxCalls].MMSI, scan.Tracks[api.MaxCalls].Existence = nearBeacon, 2
			scan.Calls = []api.Call{{Kind: api.DSCCall, MMSI: mayday}}
			if status, _ := send(t, g, "west", scan.AppendJSON(nil)); status != http.StatusOK {
				t.Fatalf("scan %d gets %d", k, status)
			}
			time.Sleep(300 * time.Millisecond)
		}
		if logged[mayday] != scans || logged[nearBeacon] != scans || logged[972000900] == scans {
			t.Errorf("%d scans logged the MAYDAY %d times, the near beacon %d, and a far one %d", scans, logged[mayday], logged[nearBeacon], logged[972000900])
		}
	})
}

package bubble_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/trial/bubble"
)

const smallZone = `{"polygon": [[-0.4, 50.6], [-0.3, 50.6], [-0.3, 50.7]]}`

// keyedDesk is a cluster with an alert, and with two operators of one name.
type keyedDesk struct {
	*bubble.Cluster
	t           *testing.T
	tokens      [2]string
	acknowledge string // the request's line
}

func startKeyedDesk(t *testing.T) keyedDesk {
	d := keyedDesk{Cluster: bubble.Start(t, bubble.Plan{Coast: sound}), t: t}
	issue := func(wanted string) string {
		return ask[credential.Issued](t, d.Cluster, 0, "POST /v1/credentials", wanted, http.StatusCreated).Token
	}
	for i := range d.tokens {
		d.tokens[i] = issue(`{"role": "operator", "name": "watch"}`)
	}
	scan := fmt.Appendf(nil, `{"site": "west", "time_ms": %d, "calls": [{"kind": "dsc", "mmsi": 235000001}]}`, time.Now().UnixMilli())
	d.Request(0, http.MethodPost, "/v1/scans", issue(`{"role": "site", "site": "west"}`), scan)
	time.Sleep(3 * time.Second)
	listed := ask[struct{ Alerts []api.Alert }](t, d.Cluster, 0, "GET /v1/alerts?kind=distress", "", http.StatusOK).Alerts
	if len(listed) != 1 {
		t.Fatalf("the alerts are %+v", listed)
	}
	d.acknowledge = "POST /v1/alerts/" + listed[0].ID + "/acknowledge"
	return d
}

func (d keyedDesk) send(node, operator int, key, line, body string) (status int) {
	method, path, _ := strings.Cut(line, " ")
	request, _ := http.NewRequestWithContext(d.t.Context(), method, d.Nodes[node].URL+path, strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + d.tokens[operator]}, "Idempotency-Key": {key}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		d.t.Error(err)
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestOfTwoRequestsWithOneKeyOnlyOneIsSaved(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const rounds = 9
		d := startKeyedDesk(t)
		for round := range rounds {
			statuses, key := make([]int, 2), fmt.Sprint("key-", round)
			var sending sync.WaitGroup
			sending.Go(func() { statuses[0] = d.send(round%3, 0, key, "PUT /v1/zones/z", smallZone) })
			sending.Go(func() { statuses[1] = d.send(round/3, 0, key, d.acknowledge, `{"also": ["A"]}`) })
			sending.Wait()
			if slices.Sort(statuses); !slices.Equal(statuses, []int{http.StatusOK, http.StatusConflict}) {
				t.Errorf("%s got %v", key, statuses)
			}
		}
		time.Sleep(5 * time.Second)
		if acts := ask[struct{ Acts []api.Act }](t, d.Cluster, 0, "GET /v1/acts", "", http.StatusOK).Acts; len(acts) != rounds {
			t.Errorf("%d keys have %d acts", rounds, len(acts))
		}
	})
}

func TestAUsedKeyServesOnlyItsOwnRequestAndCredential(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		d := startKeyedDesk(t)
		for key, request := range map[string][2]string{"zone": {"PUT /v1/zones/z", smallZone}, "alert": {d.acknowledge}} {
			for try, want := range []int{http.StatusOK, http.StatusConflict, http.StatusOK} {
				if status := d.send(try, try%2, key, request[0], request[1]); status != want {
					t.Errorf("try %d of the %s got %d, want %d", try, key, status, want)
				}
			}
		}
		if status := d.send(0, 0, "zone", d.acknowledge, ""); status != http.StatusConflict {
			t.Errorf("to acknowledge an alert again with a zone's key got %d", status)
		}
	})
}

package live_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// Operators draw zones while the sector forks. Each holds a ship in the eastern waters, which go to the new half.
func TestAZoneThatIsDrawnDuringADivisionHoldsInBothHalves(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const operators, most = 24, 8
	c := rig.Start(t, sound, 3)
	go func() {
		for site := c.Client(c.SiteTokens["east"]); t.Context().Err() == nil; time.Sleep(time.Second) {
			_, _ = site.Post(t.Context(), dutyLattice("east", 250, 1, func(_ int, r *api.Report) { r.MMSI = 235_000_001 }))
		}
	}()
	forkMs := decode[struct {
		AtMs int64 `json:"at_ms"`
	}](t, administer(t, c, http.MethodPost, "/v1/sectors/s1/divide", "")).AtMs
	var mu sync.Mutex
	var confirmed []string
	var tasks sync.WaitGroup
	for operator := range operators {
		tasks.Go(func() {
			time.Sleep(time.Until(time.UnixMilli(forkMs - 3000 + 40*int64(operator))))
			for k := 0; k < most && time.Now().UnixMilli() < forkMs+3000; k++ {
				id := fmt.Sprint(operator, "-", k)
				if status, _ := dutyWrite(c, operator%3, c.OperatorToken, id, "PUT /v1/zones/"+id, `{"polygon": [[0.2, 50.3], [0.4, 50.3], [0.4, 50.4], [0.2, 50.4]]}`); status == http.StatusOK {
					mu.Lock()
					confirmed = append(confirmed, id)
					mu.Unlock()
				}
				time.Sleep(time.Duration(40*operator) * time.Millisecond)
			}
		})
	}
	tasks.Wait()
	time.Sleep(20 * time.Second)
	c.AwaitReady(0, 1, 2)
	all, raised := len(confirmed), decode[lists](t, c.Get(0, "/v1/alerts?kind=zone")).Alerts
	idle := slices.DeleteFunc(confirmed, func(id string) bool {
		return slices.ContainsFunc(raised, func(a api.Alert) bool { return a.Zone == id && a.EndedMs == 0 })
	})
	if all == 0 || len(idle) > 0 {
		t.Errorf("%d of %d confirmed zones have no open alert for the ship in them: %v", len(idle), all, idle)
	}
}

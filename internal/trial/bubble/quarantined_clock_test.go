package bubble_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestOnlyASiteThatIsNotInQuarantineBearsOutALeapOfTheClocks(t *testing.T) {
	for _, quarantined := range []bool{true, false} {
		t.Run(fmt.Sprint(quarantined), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				const leap = 30 * time.Second
				c := bubble.Start(t, bubble.Plan{Coast: sound})
				if quarantined {
					ask[any](t, c, 0, "POST /v1/sites/west/quarantine", "", http.StatusOK)
				}
				time.Sleep(5 * time.Second)
				each(c, func(m *virtual.Machine) { m.StepClock(leap) }, 0, 1, 2)
				for range 15 {
					scan := scanOf("west", -0.5)
					scan.TimeMs += leap.Milliseconds()
					c.Request(0, http.MethodPost, "/v1/scans", c.SiteTokens["west"], scan.AppendJSON(nil))
					time.Sleep(time.Second)
				}
				ahead := time.Until(time.UnixMilli(ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK).NowMs))
				if followed := ahead > leap/2; followed == quarantined {
					t.Errorf("the cluster's time is %v ahead", ahead)
				}
			})
		})
	}
}

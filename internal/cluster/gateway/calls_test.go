package gateway

import (
	"errors"
	"net/http"
	"slices"
	"testing"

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

package drill

import (
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/score/recorded"
)

func TestTheRealRecordingsStayWithinTheirAllowance(t *testing.T) {
	realdata.Need(t, realdata.Australian)
	known.Bug(t, "W-34")
	for _, name := range []string{"australian-ais", "solent-ais"} {
		c, arrivals, err := recorded.AIS(t.Context(), name, 1)
		if err != nil {
			t.Fatal(err)
		}
		if tally, err := Recorded(c, arrivals); err != nil || float64(len(tally.Alerts)) > tally.Allowed() {
			t.Fatalf("%s raises %d alerts where %.1f are allowed; the error is %v", name, len(tally.Alerts), tally.Allowed(), err)
		}
	}
}

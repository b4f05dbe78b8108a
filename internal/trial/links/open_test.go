package links_test

import (
	"testing"

	"coastpic/internal/known"
)

func TestALinkThatIsFarTooThinStillCarriesSomeScans(t *testing.T) {
	known.Bug(t, "K-1027")
	if run := runSite(t, &network{roundTrip: 600 * ms, kbit: 10}, 430, nil); run.timelyFrom(30) == 0 {
		t.Errorf("no scan counts, in %d attempts", run.attempts)
	}
}

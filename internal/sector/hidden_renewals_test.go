package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

func TestALossOfCommandIsNewsAfterAQuarantineThoughARadarPassesItOn(t *testing.T) {
	for _, kinds := range [][]coast.Kind{{coast.AIS, coast.AIS}, {coast.AIS, coast.Radar}, {coast.Radar, coast.AIS}} {
		c := halvedCoast().Coast
		c.Sites, c.SitesPerSector = slices.Clone(c.Sites), len(c.Sites)
		for i, kind := range kinds {
			c.Sites[i].Kind, c.Sites[i].RangeM = kind, 60_000
		}
		l, ship := &listeners{pair: newPair(coast.NewLayout(c), promptly)}, "1,mmsi=235000001,e=3000"
		l.say(15, ship, "", "0")
		l.say(8, ship, "", "2")
		l.exclude(api.Quarantine)
		l.run(17)
		had := len(l.alerts())
		if l.say(12, ship, "2"); had != 1 || len(l.alerts()) != 2 {
			t.Errorf("with the sound and the excluded site of the kinds %v, %d alerts became %d", kinds, had, len(l.alerts()))
		}
	}
}

func TestEachCancellationThatGivesAStalePositionMakesTheNextCallNews(t *testing.T) {
	const mmsi = 235000001
	l, mayday := newListeners(1), callFrom("e=6000", api.TextCall, mmsi, "MAYDAY FIRE")
	l.hear(0, callFrom("e=0", api.DSCCall, mmsi, "engine"))
	l.hear(0, mayday)
	for round := range 3 {
		l.hear(0, callFrom("e=0", api.CancelCall, mmsi, ""))
		calledMs := l.nowMs()
		l.hear(0, mayday)
		if !slices.ContainsFunc(l.openWith("MAYDAY"), func(a api.Alert) bool { return a.RaisedMs >= calledMs }) {
			t.Errorf("the call after cancellation %d raises nothing", round+1)
		}
	}
}

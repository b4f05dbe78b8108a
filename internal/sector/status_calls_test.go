package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
)

func TestAStatusWithNoPositionRaisesOneAlertThatStandsForTenMinutes(t *testing.T) {
	for kind, rank := range map[string]api.Rank{api.AgroundCall: api.Emergency, api.AdriftCall: api.Warning} {
		for _, sectors := range []int{1, 2} {
			l, status := newListeners(sectors), api.Call{Kind: kind, MMSI: 235000001}
			for range 3 {
				l.hear(0, status)
				l.run(180)
			}
			open := l.openWith("broadcasts that it is", "It gave no position")
			if len(l.alerts()) != 1 || len(open) != 1 || open[0].Rank != rank || !slices.Equal(open[0].Statuses, []string{kind}) {
				t.Errorf("in %d sectors, %s gives %s", sectors, kind, asJSON(l.alerts()))
			}
			if l.run(500); len(l.open()) != 0 {
				t.Errorf("in %d sectors, %s does not lapse", sectors, kind)
			}
		}
	}
}

func TestAStatusWithNoPositionIsNoMessage(t *testing.T) {
	l, status := newListeners(1), api.Call{Kind: api.AgroundCall, MMSI: 235000001}
	call := api.Call{Kind: api.DSCCall, MMSI: status.MMSI, Text: "flooding"}
	l.ship = "1,e=3000,mmsi=235000001,status=0"
	l.run(8)
	l.hear(0, status)
	l.run(3)
	for _, tile := range l.live(0).Tiles {
		if slices.ContainsFunc(tile.Tracks(), func(track api.Track) bool { return track.Flags&api.Distress != 0 }) {
			t.Errorf("the picture has %s", asJSON(tile.Tracks()))
		}
	}
	l.hear(0, call)
	l.hearAnew(t, 0, api.Call{Kind: api.CancelCall, MMSI: status.MMSI})
	if l.hear(0, status); len(l.alerts()) != 3 {
		t.Errorf("after a repeat of the status, the alerts are %s", asJSON(l.alerts()))
	}
	l.hearAnew(t, 0, call)
}

// In each story a ship is well, gives a bad status for a while, and does both again. Now and then its sites miss it, or give
// it a new label. The second site may be quarantined, after it has given that status falsely.
func TestASoundSitesNewStatusRaisesAnAlertWithinTwoSeconds(t *testing.T) {
	const mmsi = 235000001
	for seed := range uint64(120) {
		r, l := rand.New(rand.NewPCG(seed, 4)), newListeners(1+int(seed%2))
		place := []string{"e=-5000", "e=-100", "e=100", "e=5000"}[r.IntN(4)]
		status, kind := "2", api.AdriftCall
		if r.IntN(2) == 0 {
			status, kind = "6", api.AgroundCall
		}
		label, sound := 1, 2
		ship := func() string { return fmt.Sprintf("%d,mmsi=%d,%s", label, mmsi, place) }
		for round := range 2 {
			l.say(75, ship(), "0", "0")
			if sound == 2 && r.IntN(2) == 0 {
				l.say(8, ship(), "", status)
				l.exclude(api.Quarantine)
				l.say(3+r.IntN(30), ship(), []string{"", "0"}[r.IntN(2)], status)
				sound = 1
			}
			l.run([]int{0, 0, 5, 25}[r.IntN(4)])
			label += r.IntN(2)
			site, saidMs := r.IntN(sound), l.nowMs()
			unlocated := round == 1 && r.IntN(2) == 0 // which stands for longer than a round
			if unlocated {
				l.hear(site, api.Call{Kind: kind, MMSI: mmsi})
			} else {
				l.say(2, ship(), []string{"", status}[1-site:]...)
			}
			l.run(1)
			isNews := func(a api.Alert) bool {
				return a.RaisedMs >= saidMs && a.RaisedMs <= saidMs+2000 && a.Rank < api.Caution && slices.Contains(a.Statuses, kind)
			}
			if !slices.ContainsFunc(l.open(), isNews) {
				t.Errorf("seed %d, round %d: site %d of %d gave %s at %d, unlocated: %v. The alerts are %s", seed, round, site, sound, kind, saidMs, unlocated, asJSON(l.alerts()))
			}
		}
	}
}

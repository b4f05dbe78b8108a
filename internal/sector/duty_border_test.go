package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

// dutyAcross has a receiver on each side of the border at the origin, and returns both sectors' alerts of a kind at the end.
func dutyAcross(kind api.AlertKind, seconds int, delaysMs func(int64) []int64, reports func(site string, second int) []api.Report) (all []api.Alert) {
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	for i := range c.Sites {
		c.Sites[i].Kind = coast.AIS
	}
	p := newPair(coast.NewLayout(c), delaysMs)
	for tenth := range 10 * seconds {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); tenth%10 != 0 {
			continue
		}
		for index, site := range []string{"a", "b"} {
			p.apply(index, nowMs, sector.Record{Scan: &api.Scan{Site: site, TimeMs: nowMs, Tracks: reports(site, tenth/10)}})
		}
	}
	for _, cuts := range p.cuts {
		memory, _ := cutAt(cuts, float64(seconds-1), 0).Watch()
		all = append(all, slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != kind })...)
	}
	return all
}

// The western receiver alone hears a beacon in the eastern waters, for 30 s. The eastern sector gets no mail meanwhile.
func TestADistressCallIsRaisedThoughTheMailIsStopped(t *testing.T) {
	stopped := func(nowMs int64) []int64 {
		if milliseconds(25) <= nowMs && nowMs < milliseconds(90) {
			return nil
		}
		return promptly(nowMs)
	}
	for name, delaysMs := range map[string]func(int64) []int64{"prompt": promptly, "stopped": stopped} {
		all := dutyAcross(api.AlertDistress, 120, delaysMs, func(site string, second int) []api.Report {
			if site == "a" && 30 <= second && second < 60 {
				return dutyReports(second, "overboard,e=1500,mmsi=972000001,status=14")
			}
			return nil
		})
		if len(all) == 0 {
			t.Errorf("the mail was %s, 30 reports of a man overboard were accepted, and neither sector has an alert", name)
		}
	}
}

// "An alert ends when its vessel changes hands, and the other sector raises its own."
func TestAShipThatIsNotUnderCommandKeepsAnAlertAcrossABorder(t *testing.T) {
	known.Bug(t, "W-10")
	all := dutyAcross(api.AlertDistress, 1000, promptly, func(site string, second int) []api.Report {
		status := 2
		if second < 20 {
			status = 0
		}
		if site == "b" && second < 500 { // it is out of range until then
			return nil
		}
		return dutyReports(second, fmt.Sprint("1,e=-2400,ve=3,mmsi=235000001,status=", status))
	})
	if !slices.ContainsFunc(all, func(a api.Alert) bool { return a.EndedMs == 0 }) {
		t.Errorf("the ship has drifted 600 m over the border, still not under command, and the alerts are %s", asJSON(all))
	}
}

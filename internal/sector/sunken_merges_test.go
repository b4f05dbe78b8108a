package sector_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/tracking/geo"
)

// convoy is two noted vessels, 150 m apart, that have been merged. One whose label is empty is not reported.
type convoy struct {
	*duty
	labels, ids [2]string
	goneMs      [2]int64
	merge       string
}

func mergedConvoy(t *testing.T, broadcasts bool) *convoy {
	c := &convoy{duty: newDuty(t), labels: [2]string{"1", "2"}}
	c.reports = func(site string, second int) (reports []api.Report) {
		for k, label := range c.labels {
			text := fmt.Sprintf("%s,n=%d,ve=10", label, 150*k)
			switch {
			case label == "":
			case site == "a" || site == "b" || site == "c":
				reports = append(reports, parseReports(second, text)...)
			case site == "ais" && broadcasts:
				reports = append(reports, parseReports(second, fmt.Sprintf("%s,mmsi=%d,status=0", text, 235000100+k))...)
			}
		}
		return reports
	}
	c.run(90)
	var sides []api.Sighting
	for k, label := range c.labels {
		track := c.trackOf("a", label)
		c.ids[k], sides = track.ID, append(sides, loggedSighting(track))
		c.write(track, "on "+track.ID)
	}
	c.merge = c.act(api.Merge, api.Operation{Tracks: sides})
	c.run(10)
	return c
}

func (c *convoy) vanish(k int) { c.labels[k], c.goneMs[k] = "", milliseconds(float64(c.second)) }

func (c *convoy) undo() {
	c.act(api.Undo, api.Operation{Undoes: c.merge})
	c.run(40)
}

func (c *convoy) wantLostWhereItVanished(k int) {
	c.Helper()
	found, _ := c.watch().Identify(c.ids[k])
	if found.Lost == nil || found.ID == c.ids[1-k] {
		c.Fatalf("%s has gone, and is answered with %+v", c.ids[k], found)
	}
	if offMs := found.Lost.SeenMs - c.goneMs[k]; offMs < -3000 || offMs > 0 {
		c.Errorf("%s is last seen %d ms from when it vanished", c.ids[k], offMs)
	}
}

func (c *convoy) wantMissed(k int) {
	c.Helper()
	found, _ := c.watch().Identify(c.ids[k])
	all := c.alerts(api.AlertLost)
	there := func(a api.Alert) bool {
		return a.EndedMs == 0 && geo.Within(50, a.Lat, a.Lon, found.Lost.Lat, found.Lost.Lon)
	}
	if !slices.ContainsFunc(all, there) {
		c.Errorf("no open alert misses %s: %+v", found.ID, all)
	}
}

func TestUndoingAMergeLeavesTheLossOfAShipThatHadSailedOnAlone(t *testing.T) {
	for k := range 2 {
		for _, afterS := range []int{3, 17, 60} {
			t.Run(fmt.Sprint("ship ", k, " undone after ", afterS), func(t *testing.T) {
				c := mergedConvoy(t, true)
				c.vanish(k)
				c.run(32)
				c.labels[k] = "9"
				c.run(38)
				c.vanish(k)
				c.run(afterS)
				c.undo()
				c.wantLostWhereItVanished(k)
				c.wantMissed(k)
			})
		}
	}
}

func TestBothVesselsOfAMergeThatHaveGoneAreLostOnceItIsUndone(t *testing.T) {
	for _, broadcasts := range []bool{false, true} {
		for first := range 2 {
			for _, s := range []struct{ apart, undone int }{{0, 30}, {48, 3}, {48, 30}, {48, 70}} {
				t.Run(fmt.Sprintf("broadcasts %t, first %d, %+v", broadcasts, first, s), func(t *testing.T) {
					c := mergedConvoy(t, broadcasts)
					c.vanish(first)
					c.run(s.apart)
					c.vanish(1 - first)
					c.run(s.undone)
					c.undo()
					for k, id := range c.ids {
						c.wantLostWhereItVanished(k)
						if !broadcasts {
							c.wantNoteAt(alerts.Now, id, "on "+id, false)
						} else if found := c.watch().SearchLost(strconv.Itoa(235000100 + k)); len(found) != 1 || found[0].ID != id {
							t.Errorf("the MMSI of %s finds %+v", id, found)
						}
					}
					if s.apart > 0 {
						c.wantMissed(1 - first)
					}
				})
			}
		}
	}
}

func TestAShipThatIsRenumberedWhileMergedIsLostWhereItSank(t *testing.T) {
	c := mergedConvoy(t, true)
	c.labels[1] = "9"
	c.run(35)
	c.vanish(1)
	c.run(70)
	c.undo()
	c.wantLostWhereItVanished(1)
}

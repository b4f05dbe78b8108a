package conditions

import (
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/known"
)

func TestAFloodOfEntriesLeavesRoomForTheZonesLine(t *testing.T) {
	known.Bug(t, "K-1014")
	c, crossed := Resume(nil, &fleet.Fleet{}), 0
	begin := func(vessel int, place string) bool {
		about := Subject{Kind: api.AlertZone, Tracks: [2]string{strconv.Itoa(vessel)}, Place: place}
		return c.Begin(about, "", func() plane.Point { return plane.Point{} })
	}
	for vessel := range MostConditions {
		begin(vessel, "port")
	}
	const crossing = 2 * ReservedEntries
	for vessel := range crossing {
		if begin(vessel, "port\x00"+string(api.RuleLine)) {
			crossed++
		}
	}
	if crossed < crossing {
		t.Errorf("there is room for %d of %d crossings", crossed, crossing)
	}
}

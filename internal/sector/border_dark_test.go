package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
)

// P-2001. For a minute after its last broadcast a ship is not yet dark, so the first claims that the neighbour gets have no MMSI.
func TestAShipThatGoesDarkBeforeABorderKeepsItsMMSIBeyondIt(t *testing.T) {
	t.Parallel()
	const mmsi, speedMps, offAtS = 235000100, 12, 60
	for offM := -2900.0; offM < -1900; offM += 200 {
		c := newChannel(true)
		ship := &boat{eastM: offM - speedMps*offAtS, ve: speedMps, mmsi: mmsi, label: "1"}
		c.boats = []*boat{ship}
		for c.second < offAtS {
			ship.sites = append([]string{"ais-w"}, channelRadars...)
			c.runUntil(c.second + 1)
			ship.sites = channelRadars
			c.runUntil(c.second + 5)
		}
		c.runUntil(offAtS + 300)
		var tracks []api.Track
		for _, cut := range c.newestWatched() {
			tracks = append(tracks, cut.LiveTracks()...)
		}
		if len(tracks) == 0 || slices.ContainsFunc(tracks, func(t api.Track) bool { return t.MMSI != mmsi || t.Flags&api.Dark == 0 }) {
			t.Errorf("switched off at %v m, it is %+v", offM, tracks)
		}
	}
}

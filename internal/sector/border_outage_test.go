package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

func TestAVesselThatCrossesInAnOutageIsShownOnceOrFlagged(t *testing.T) {
	known.Bug(t, "S-72")
	for _, outage := range [][2]float64{{18, 52}, {25, 49}, {26, 60}, {35, 59}, {40, 74}} {
		p := newPair(borderedCoast(), promptly)
		p.outages = []stall{{0, outage[0], outage[1]}, {1, outage[0], outage[1]}}
		p.sail(0, int(outage[1]))
		for second := outage[1] - 9; second < outage[1]; second++ { // the backlog that is not late yet
			p.apply(0, milliseconds(outage[1]), crossersSeenBy("a", second))
		}
		p.sail(int(outage[1]), voyageS)
		type sighting struct {
			moment
			label string
		}
		flagged := map[sighting][]bool{}
		for _, cut := range slices.Concat(p.cuts...) {
			for _, tile := range cut.Tiles {
				for _, track := range tile.Tracks() {
					at := sighting{moment{(cut.TimeMs - epochMs) / 1000, cut.Revision}, track.Sources[0].Label}
					flagged[at] = append(flagged[at], track.Flags&api.Border != 0)
				}
			}
		}
		for at, tracks := range flagged {
			if (at.revision == 0 || at.revision == sector.FinalRevision) && len(tracks) > 1 && !slices.Contains(tracks, true) {
				t.Errorf("after an outage in seconds %v, revision %d of second %d shows vessel %s twice, with no flag", outage, at.revision, at.second, at.label)
			}
		}
	}
}

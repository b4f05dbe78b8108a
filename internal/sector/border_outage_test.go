package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// checkDoublesFlagged holds that a vessel that is shown twice has the flag, and that none has it outside some seconds, once it has its title.
func (p *pair) checkDoublesFlagged(t *testing.T, fromS, settledS int64) {
	t.Helper()
	const titledS = 15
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
		switch {
		case at.revision != 0 && at.revision != sector.FinalRevision:
		case len(tracks) > 1 && !slices.Contains(tracks, true):
			t.Errorf("revision %d of second %d shows vessel %s twice, with no flag", at.revision, at.second, at.label)
		case (titledS <= at.second && at.second < fromS || at.second >= settledS) && slices.Contains(tracks, true):
			t.Errorf("revision %d of second %d needlessly flags vessel %s", at.revision, at.second, at.label)
		}
	}
}

func TestAVesselThatCrossesInAnOutageIsShownOnceOrFlagged(t *testing.T) {
	const settlesWithinS = 30
	for _, outage := range [][2]int{{18, 52}, {25, 49}, {26, 60}, {35, 59}, {40, 74}, {22, 33}, {30, 46}, {41, 53}, {25, 110}, {30, 160}} {
		fromS, untilS := outage[0], outage[1]
		stop := func(sectors ...int) func(*pair) {
			return func(p *pair) {
				for _, index := range sectors {
					p.outages = append(p.outages, stall{index, float64(fromS), float64(untilS)})
				}
				p.sail(fromS, untilS)
				for second := untilS - 9; second < untilS; second++ { // the backlog that is not late yet
					p.apply(0, milliseconds(float64(untilS)), crossersSeenBy("a", float64(second)))
				}
			}
		}
		silence := func(p *pair) {
			for tenth := 10 * fromS; tenth < 10*untilS; tenth++ {
				p.tick(milliseconds(float64(tenth) / 10))
			}
		}
		for name, suffer := range map[string]func(*pair){"both logs": stop(0, 1), "the west": stop(0), "the east": stop(1), "the sites": silence} {
			t.Run(fmt.Sprint(name, outage), func(t *testing.T) {
				p := newPair(borderedCoast(), promptly)
				p.sail(0, fromS)
				suffer(p)
				p.sail(untilS, max(voyageS, untilS+settlesWithinS+15))
				p.checkDoublesFlagged(t, int64(fromS)-sector.LateAfterMs/1000-2, int64(untilS+settlesWithinS))
			})
		}
	}
}

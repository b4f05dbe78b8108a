package promises

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

var (
	swapScenarios = flag.String("swap-scenarios", "small+real", "the scenarios whose ids are followed through close passes, with commas between")
	swapSeed      = flag.Uint64("swap-seed", 1, "the first seed of each")
	swapSeeds     = flag.Uint64("swap-seeds", 2, "how many seeds")
)

// tenure is the seconds in which all of an id's sources have followed one true vessel.
type tenure struct {
	vessel       int32
	fromS, lastS int64
	mmsi         uint32
}

// swaps counts the ids that had stood for one vessel for 15 s, by where they led later.
type swaps struct {
	wrong, wrongUnflagged   int // its own track has followed another vessel for 5 s
	misled, misledConfirmed int // the watch leads it to such a track, whether its own or an heir
	// The seconds of the right ones, and those of them that were flagged, or unconfirmed.
	dark, darkFlagged, darkUnconfirmed, ships, shipsFlagged, shipsUnconfirmed int
}

func warnsOfASwap(track *api.Track) bool {
	return track.Flags&(api.Ambiguous|api.Reacquired) != 0 || track.PartOf != ""
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

func (o *outage) swaps(t *testing.T, final bool, endS int64) (c swaps) {
	const establishedS, plainS = 15, 5
	tenures, meant, warnedS := map[string]tenure{}, map[string]tenure{}, map[string]int64{}
	wrong, misled := map[string]bool{}, map[string]bool{} // whether nothing said so
	for second := range endS {
		for _, track := range o.tracks[final][second] {
			now := tenure{truth.Clutter, second, second, track.MMSI}
			if vessels := o.vesselsOf(&track); len(vessels) == 1 {
				now.vessel = vessels[0]
			}
			if before := tenures[track.ID]; before.vessel == now.vessel && before.lastS == second-1 {
				now.fromS = before.fromS
			}
			if tenures[track.ID] = now; warnsOfASwap(&track) {
				warnedS[track.ID] = second
			}
			if now.vessel == truth.Clutter {
				continue
			}
			isWrong := func(id string) bool {
				then, known := meant[id]
				return known && then.vessel != now.vessel && second-now.fromS >= plainS-1 && (then.mmsi != now.mmsi || track.Flags&api.Dark != 0)
			}
			isUnconfirmed := func(id string) bool { found, _ := o.watches[second].Identify(id); return found.Unconfirmed }
			if _, counted := wrong[track.ID]; isWrong(track.ID) && !counted {
				if wrong[track.ID] = warnedS[track.ID] < meant[track.ID].lastS; wrong[track.ID] {
					t.Logf("%s passes to another vessel in seconds %d to %d, with no flag", track.ID, meant[track.ID].lastS, now.fromS)
				}
			}
			if then, known := meant[track.ID]; known && then.vessel == now.vessel || !known && second-now.fromS >= establishedS {
				meant[track.ID] = now
				flagged, unconfirmed := oneIf(warnsOfASwap(&track)), oneIf(!final && isUnconfirmed(track.ID))
				if track.Flags&api.Dark == 0 {
					c.ships, c.shipsFlagged, c.shipsUnconfirmed = c.ships+1, c.shipsFlagged+flagged, c.shipsUnconfirmed+unconfirmed
				} else if track.PartOf == "" {
					c.dark, c.darkFlagged, c.darkUnconfirmed = c.dark+1, c.darkFlagged+flagged, c.darkUnconfirmed+unconfirmed
				}
			}
			if final || o.watches[second] == nil {
				continue
			}
			for _, id := range slices.Concat(o.watches[second].Register.Former(track.ID), []string{track.ID}) {
				if isWrong(id) && !misled[id] {
					if misled[id] = !isUnconfirmed(id); misled[id] {
						t.Logf("%s, as it was in second %d, leads to another vessel's %s in second %d, and is not unconfirmed", id, meant[id].lastS, track.ID, second)
					}
				}
			}
		}
	}
	for _, silent := range wrong {
		c.wrong, c.wrongUnflagged = c.wrong+1, c.wrongUnflagged+oneIf(silent)
	}
	for _, silent := range misled {
		c.misled, c.misledConfirmed = c.misled+1, c.misledConfirmed+oneIf(silent)
	}
	return c
}

func TestEveryIDThatPassesToANeighbourSaysSo(t *testing.T) {
	const endS = 180
	for name := range strings.SplitSeq(*swapScenarios, ",") {
		for seed := *swapSeed; seed < *swapSeed+*swapSeeds; seed++ {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				o := runOutage(t, name, seed, 0, 0, endS)
				for _, final := range []bool{false, true} {
					c := o.swaps(t, final, endS)
					if t.Logf("final %t: %+v", final, c); c.wrongUnflagged+c.misledConfirmed > 0 {
						t.Error("some ids are on another vessel, and do not say so")
					}
					if 4*c.darkFlagged >= c.dark || 3*c.darkUnconfirmed >= 2*c.dark || 6*max(c.shipsFlagged, c.shipsUnconfirmed) >= c.ships {
						t.Error("too many right ids are in doubt")
					}
				}
			})
		}
	}
}

package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// layouts name each centre's nodes. One word is a log without the rule of two centres.
var layouts = []string{"abc", "abcde", "ab c", "ab cd", "abc de"}

// worldIn returns a calm world, whose log saves in both centres if the layout has two.
func worldIn(seed uint64, layout string, waived rule) *world {
	first, second, _ := strings.Cut(layout, " ")
	w := newWorld(seed, len(first+second), waived)
	w.play("calm")
	if second != "" {
		w.nameCentres(first, second)
	}
	return w
}

// hasSoundQuorum reports whether some node's sound links reach enough others to save.
func (w *world) hasSoundQuorum() bool {
	return slices.ContainsFunc(w.wanted, func(leader string) bool {
		return w.roster.IsSavedOn(func(name string) bool {
			link := [2]*node{w.node(leader), w.node(name)}
			return w.node(name).group != nil && !w.cut[link] && !w.narrow[link]
		})
	})
}

// stallAmidLinkFaults draws faults of links, most of them the leader's, and lets each last. It describes the first under which a
// sound quorum saves nothing for long.
func stallAmidLinkFaults(seed uint64, layout string, waived rule) (stall string) {
	w := worldIn(seed, layout, waived)
	for range 4 {
		struck, other := w.named("LLLF")[w.IntN(4)], w.node(w.wanted[w.IntN(w.replicas)])
		fault := []string{"apart:", "narrow:"}[w.IntN(2)] + struck.name + other.name
		if struck == other {
			fault = "clog:" + struck.name
		}
		w.play(fault + " .")
		before := w.confirmed
		for began := w.now; w.confirmed == before && w.now-began < 20*stepsPerSecond; {
			w.run(stepsPerTick)
		}
		if w.confirmed == before && w.hasSoundQuorum() {
			return fmt.Sprint(fault, w.describe())
		}
		w.play(". calm")
	}
	return ""
}

// L-1001, L-1004.
func TestNoBrokenOrNarrowLinkStopsASoundQuorum(t *testing.T) {
	for _, layout := range layouts {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*stormFaults / 500) {
				if stall := stallAmidLinkFaults(*stormSeed+seed, layout, 0); stall != "" {
					t.Fatalf("with seed %d, nothing is saved after %s", *stormSeed+seed, stall)
				}
			}
			for seed := uint64(0); stallAmidLinkFaults(seed, layout, resignWhenBarren) == ""; seed++ {
				if seed > 50 {
					t.Fatal("nothing stalls without the rule")
				}
			}
		})
	}
}

// The limit is in simulated time: 2 s of patience with the leader, and an election.
func TestABarrenLeaderIsReplacedWithinSeconds(t *testing.T) {
	for layout, fault := range map[string]string{"ab c": "apart:ac", "abc": "clog:a", "abc de": "apart:ad apart:ae"} {
		for seed := range uint64(10) {
			w := worldIn(seed, layout, 0)
			w.play(ledByA + fault + " . . . ,")
			if gap := w.longestGap(); gap > stepsPerSecond {
				t.Errorf("in %s, with seed %d, nothing is confirmed for %d0 ms more", layout, seed, gap)
			}
		}
	}
}

// Each election would add an entry that cannot be trimmed.
func TestALeaderStaysWhileNoOtherCouldSave(t *testing.T) {
	for _, fault := range []string{"off:c", "full:c"} {
		w := worldIn(1, "ab c", 0)
		w.play(ledByA)
		before := len(w.leaders)
		if w.play(fault + " wait:3000"); len(w.leaders) > before {
			t.Errorf("after %s there were %d elections", fault, len(w.leaders)-before)
		}
	}
}

// L-2341. Every leader would have the same link, and each election fills it further.
func TestALeaderStaysWhileTheLinkBetweenTheCentresIsOnlyFull(t *testing.T) {
	w := worldIn(1, "ab c", 0)
	w.play(ledByA)
	before := len(w.leaders)
	if w.play("jam:ac jam:bc . . . . . . . . heal . ."); len(w.leaders) > before {
		t.Errorf("there were %d elections", len(w.leaders)-before)
	}
}

// L-2341. The limit is in simulated time: 16 s of patience with the leader, and an election.
func TestALeaderWhoseOwnLinkToTheOtherCentreIsFullIsStillReplaced(t *testing.T) {
	w := worldIn(1, "ab c", 0)
	w.play(ledByA + "jam:ac" + strings.Repeat(" .", 18))
	if gap := w.longestGap(); gap > stepsPerSecond {
		t.Errorf("nothing is confirmed for %d0 ms more", gap)
	}
}

func TestALeaderThatIsHeardAndSavesNothingIsStillReplaced(t *testing.T) {
	w := worldIn(1, "abc", 0)
	w.play(ledByA + "jam:ab jam:ac" + strings.Repeat(" .", 18))
	if gap := w.longestGap(); gap > stepsPerSecond {
		t.Errorf("nothing is confirmed for %d0 ms more", gap)
	}
}

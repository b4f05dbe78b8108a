package tracking_test

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
)

// A mischief returns what one of four radars sends of a boat, some seconds after it began. Each has its own tracks' past, the newest last.
type mischief func(pasts [4][]filter, radar int, sinceS float64) filter

func lateBy(past []filter, seconds int) filter {
	return past[len(past)-1-seconds].carried(float64(seconds), troubledNoise)
}

func newest(past []filter) filter { return past[len(past)-1] }

var mischiefs = []struct {
	name string
	draw func(w *waters) mischief
}{
	{"late copies", func(w *waters) mischief {
		stepS := 1 + w.random.IntN(3)
		return func(pasts [4][]filter, radar int, _ float64) filter { return lateBy(pasts[0], stepS*radar) }
	}},
	{"late copies that state their own covariance", func(w *waters) mischief {
		stepS := 1 + w.random.IntN(3)
		return func(pasts [4][]filter, radar int, _ float64) filter {
			return filter{lateBy(pasts[0], stepS*radar).mean, newest(pasts[radar]).cov}
		}
	}},
	{"a slip at every site", func(w *waters) mischief {
		mps := w.between(2, 3)
		return func(pasts [4][]filter, radar int, sinceS float64) filter {
			f := newest(pasts[radar])
			f.mean.E += mps * sinceS
			return f
		}
	}},
	{"a slip at one site", func(w *waters) mischief {
		mps := w.between(1, 3)
		return func(pasts [4][]filter, radar int, sinceS float64) filter {
			f := newest(pasts[radar])
			if radar == 1 {
				f.mean.N += mps * sinceS
			}
			return f
		}
	}},
}

const troubledNoise = 0.02

// newTroubledCoast returns boats that have settled under four radars, and those of them that a mischief befalls from now on.
func newTroubledCoast(t *testing.T, seed uint64, draw func(*waters) mischief, restless bool) (w *waters, troubled []*boat) {
	const boats, columns = 120, 12
	w = newWaters(t, seed)
	w.restless = restless
	for k := range boats {
		if b := w.launch(1800*float64(k%columns-columns/2), 3000+1800*float64(k/columns), w.between(3, 5), 0); k%8 == 0 {
			troubled = append(troubled, b)
		}
	}
	sends, fromS, pasts := draw(w), 100+w.random.Int64N(16), make([][4][]filter, boats)
	for radar := range 4 {
		own := &sensor{sigmaM: 12, noise: troubledNoise, everyS: 1, tracks: map[*boat]filter{}}
		w.site(coast.Radar, 6000*float64(radar-2), -3000, func() []api.Report {
			reports := w.look(own, w.boats)
			for k, b := range w.boats {
				if pasts[k][radar] = append(pasts[k][radar], own.tracks[b]); w.nowS >= fromS && slices.Contains(troubled, b) {
					reports[k] = sends(pasts[k], radar, float64(w.nowS-fromS)).report(b.label)
				}
			}
			return reports
		})
	}
	w.sail(int(fromS - w.nowS))
	return w, troubled
}

// answers is what some boats' tracks say, on average.
type answers struct{ witnesses, logBound, outside, disputed, unchecked, ambiguous float64 }

func answersOf(w *waters, boats []*boat) (a answers) {
	const seconds = 48
	share := 1 / float64(seconds*len(boats))
	count := func(sum *float64, holds bool) {
		if holds {
			*sum += share
		}
	}
	for range seconds {
		w.sail(1)
		for _, b := range boats {
			for _, track := range w.tracksOf(b) {
				a.witnesses, a.logBound = a.witnesses+share*float64(track.Witnesses), a.logBound+share*math.Log(track.BoundM)
				count(&a.outside, !isBounding(b, &track))
				count(&a.disputed, track.Flags&api.Disputed != 0)
				count(&a.unchecked, track.Flags&api.Unchecked != 0)
				count(&a.ambiguous, track.Flags&api.Ambiguous != 0)
			}
		}
	}
	return a
}

// A vessel's turn may come two seconds sooner in one run than in the other, which these allow for.
const witnessesApart, shareApart = 0.1, 0.04

// compareWithRestless holds the answers on troubled coasts with rest against those without.
func compareWithRestless(t *testing.T, agree func(rested, awake answers) bool) {
	for k := range 2 * len(mischiefs) {
		m := mischiefs[k%len(mischiefs)]
		t.Run(m.name+" "+strconv.Itoa(k), func(t *testing.T) {
			t.Parallel()
			w, troubled := newTroubledCoast(t, uint64(k), m.draw, false)
			if awake := w.step.AwakeShare(); awake > 0.5 {
				t.Fatalf("%.2f of the local tracks are awake", awake)
			}
			if rested, awake := answersOf(w, troubled), answersOf(newTroubledCoast(t, uint64(k), m.draw, true)); !agree(rested, awake) {
				t.Errorf("a track says %+.3v on average with rest, and %+.3v without", rested, awake)
			}
		})
	}
}

// T-1008 and T-1009.
func TestRestHidesNoCopyAndNoSlip(t *testing.T) {
	t.Parallel()
	compareWithRestless(t, func(rested, awake answers) bool {
		return math.Abs(rested.witnesses-awake.witnesses) < witnessesApart && rested.disputed > awake.disputed-shareApart &&
			rested.logBound > awake.logBound-shareApart && rested.outside < awake.outside+0.01
	})
}

func TestRestChangesNothingThatTheAuditSays(t *testing.T) {
	t.Parallel()
	known.Bug(t, "T-2200")
	compareWithRestless(t, func(rested, awake answers) bool {
		return max(math.Abs(rested.logBound-awake.logBound), math.Abs(rested.disputed-awake.disputed),
			math.Abs(rested.unchecked-awake.unchecked), math.Abs(rested.ambiguous-awake.ambiguous)) < shareApart
	})
}

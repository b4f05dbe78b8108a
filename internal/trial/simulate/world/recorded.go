package world

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
)

const (
	// Fixes bear the time of their reception, which is a second or so out. A curve through every
	// one would jerk as no vessel can.
	closestFixesMs = 15_000
	// A vessel that is silent for longer has gone, until it is heard again.
	longestGapMs = 400_000
	fastestMps   = 30
)

// replay takes the vessels' motion from a recording. What they broadcast is simulated afresh, since
// the recorded fixes now stand for the truth and so have no errors.
func (w *World) replay(s scenario.Scenario, seed uint64) error {
	b := *s.Recorded.Bounds
	w.Bounds, w.Strait = b, s.Recorded.Strait
	w.Chart = plane.NewChart((b.South+b.North)/2, b.West+b.WidthDeg()/2)
	fixes, err := readFixes(s.Recorded.File, b, w.Chart)
	if err != nil {
		return fmt.Errorf("reading the AIS recording %s: %w", s.Recorded.File, err)
	}
	fromMs := int64(chance.New(seed, "recording", 0).In(s.Recorded.FromS) * 1000)
	for _, mmsi := range slices.Sorted(maps.Keys(fixes)) {
		random := chance.New(seed, "vessel", len(w.vessels))
		c := []class{cargo, ferry, tug, yacht}[random.IntN(4)]
		w.add(&wake{fixes: clean(fixes[mmsi]), fromMs: fromMs}, c, s.Fleet.DarkShare, random)
	}
	return nil
}

// clean orders and thins one vessel's fixes, drops impossible jumps, and fills in unknown velocities.
func clean(fixes []fix) []fix {
	slices.SortStableFunc(fixes, func(a, b fix) int { return cmp.Compare(a.timeMs, b.timeMs) })
	kept := []fix{fixes[0]}
	for _, f := range fixes[1:] {
		if last := kept[len(kept)-1]; f.timeMs-last.timeMs >= closestFixesMs && madeGood(last, f).Length() < fastestMps {
			kept = append(kept, f)
		}
	}
	for i := range kept {
		if !kept[i].hasVelocity && len(kept) > 1 {
			kept[i].Velocity = madeGood(kept[max(i-1, 0)], kept[min(i+1, len(kept)-1)])
		}
	}
	return kept
}

func madeGood(from, to fix) plane.Vector {
	return to.Position.Minus(from.Position).Times(1000 / float64(to.timeMs-from.timeMs))
}

// wake steers a vessel through its recorded fixes.
type wake struct {
	fixes  []fix // those still needed
	fromMs int64 // the recording's time at the start of the run
}

func (k *wake) steer(nowMs int64) (motion plane.Motion, moored, exists bool) {
	const stillMps = 0.25
	timeMs := k.fromMs + nowMs
	for len(k.fixes) > 1 && k.fixes[1].timeMs <= timeMs {
		k.fixes = k.fixes[1:]
	}
	if len(k.fixes) < 2 || timeMs < k.fixes[0].timeMs || k.fixes[1].timeMs-k.fixes[0].timeMs > longestGapMs {
		return plane.Motion{}, false, false
	}
	from, to := k.fixes[0], k.fixes[1]
	moored = max(from.Velocity.Length(), to.Velocity.Length(), madeGood(from, to).Length()) < stillMps
	return between(from, to, timeMs), moored, true
}

// between is the cubic that has both fixes' positions and velocities: the least accelerating path.
func between(from, to fix, timeMs int64) plane.Motion {
	spanS, t := float64(to.timeMs-from.timeMs)/1000, float64(timeMs-from.timeMs)/1000
	mean := madeGood(from, to)
	square := mean.Times(3).Minus(from.Velocity.Times(2)).Minus(to.Velocity).Times(1 / spanS)
	cube := from.Velocity.Plus(to.Velocity).Minus(mean.Times(2)).Times(1 / (spanS * spanS))
	return plane.Motion{
		Position: from.Position.Plus(from.Velocity.Times(t)).Plus(square.Times(t * t)).Plus(cube.Times(t * t * t)),
		Velocity: from.Velocity.Plus(square.Times(2 * t)).Plus(cube.Times(3 * t * t)),
	}
}

package simulate

import (
	"fmt"
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/truth"
)

// assignFaults gives each fault to sites that have none yet.
func assignFaults(plans []plan, faults []scenario.Fault, random chance.Stream) error {
	order := random.Perm(len(plans))
	for _, fault := range faults {
		for range fault.Count {
			at := slices.IndexFunc(order, func(i int) bool {
				return plans[i].canTake(fault.Kind) && (!fault.OnFeed || len(plans[i].SharesWith) > 0)
			})
			if at < 0 {
				return fmt.Errorf("no site is left that can have a %s fault: add sites or loops, or lower a count", fault.Kind)
			}
			spell := draw(fault, random)
			for i := range plans {
				if plans[order[at]].passesOn(fault.Kind, &plans[i]) {
					plans[i].Faults = append(plans[i].Faults, spell)
				}
			}
		}
	}
	return nil
}

// canTake keeps other faults out of relay loops. There they would spread to honest sites, and the
// truth could no longer say which sites are wrong, or by how much.
func (p *plan) canTake(kind truth.FaultKind) bool {
	if len(p.Faults) > 0 || (p.loop != nil) != (kind == truth.MultiplyingRelay) || p.index != p.mast.index {
		return false
	}
	switch kind {
	case truth.BearingOffset, truth.RangeOffset:
		return p.mast.kind == coast.Radar
	default:
		return true
	}
}

// passesOn reports whether another site, or this one, is wrong when this one has a fault.
func (p *plan) passesOn(kind truth.FaultKind, other *plan) bool {
	if kind == truth.MultiplyingRelay {
		return slices.Contains(p.loop, other.index)
	}
	return other.mast.index == p.mast.index // a feed's copies are wrong together, and agree
}

func draw(fault scenario.Fault, random chance.Stream) truth.Fault {
	f := truth.Fault{Kind: fault.Kind, Size: random.In(fault.Size), FromMs: fault.FromS * 1000, UntilMs: fault.UntilS * 1000}
	switch fault.Kind {
	case truth.BearingOffset, truth.RangeOffset:
		f.Size *= random.Sign()
	case truth.ClockOffset:
		f.Size = math.Round(f.Size) * random.Sign()
	case truth.Understated: // a factor, so evenly in its logarithm
		f.Size = math.Exp(random.Between(math.Log(fault.Size[0]), math.Log(fault.Size[1])))
	case truth.MultiplyingRelay, truth.Frozen:
	}
	return f
}

// fault returns the size of a fault, or 0. One that is there from the start is there in the warm-up.
func (p *plan) fault(kind truth.FaultKind, timeMs int64) float64 {
	size, _ := p.FaultAt(kind, max(timeMs, 0))
	return size
}

// distort puts the site's errors of alignment and of confidence into its tracks.
func (p *plan) distort(tracks []tracker.Track, timeMs int64) {
	bearingDeg, rangeM := p.fault(truth.BearingOffset, timeMs), p.fault(truth.RangeOffset, timeMs)
	understated := p.fault(truth.Understated, timeMs)
	for i := range tracks {
		t := &tracks[i]
		if bearingDeg != 0 {
			t.Rotate(p.mast.at, bearingDeg*plane.Radian)
		}
		if rangeM != 0 {
			sight, _ := t.Position.Minus(p.mast.at).Polar()
			t.Position = t.Position.Plus(sight.Times(rangeM))
		}
		if understated != 0 {
			t.Cov = t.Cov.Times(1 / understated)
		}
	}
}

package scenario

import (
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/trial/truth"
)

// Check says what is wrong with the scenario, if anything.
func (s Scenario) Check() error {
	err := errors.Join(s.checkWorld(), s.checkSites(), s.checkHabits(), s.checkFaults(), s.checkQuiet(), s.checkGatherings(), s.checkIncidents())
	if err != nil {
		return fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	return nil
}

func (s Scenario) checkWorld() error {
	const narrowestM, highestLat = 2000, 85
	switch {
	case s.DurationS < 1:
		return errors.New(`"duration_s" must be at least 1`)
	case s.Traffic != Traffic{} && !s.Hulls.Real:
		return errors.New(`"traffic" needs real hulls: add +hulls`)
	case s.Recorded.Bounds != nil && s.Recorded.File == "":
		return errors.New(`its vessels come from an AIS recording: name the CSV file with --ais, or as "file" under "recorded"`)
	case s.Recorded.Bounds != nil:
		return s.Recorded.Bounds.Check()
	case min(s.Strait.LengthM, s.Strait.WidthM) < narrowestM:
		return fmt.Errorf("the strait must be at least %d m long and wide", narrowestM)
	case s.Sea.LengthM < s.Strait.LengthM+2*narrowestM || s.Sea.WidthM < s.Strait.WidthM:
		return fmt.Errorf("the sea must be as wide as its strait, and %d m longer", 2*narrowestM)
	case s.Sea.Lat < -highestLat || s.Sea.Lat > highestLat:
		return fmt.Errorf("the sea's latitude must be within ±%d", highestLat)
	case min(s.Fleet.Vessels, s.Fleet.Anchored, s.Strait.Vessels, s.Sea.Harbours) < 0:
		return errors.New("counts of vessels and harbours must not be negative")
	case s.Strait.Latecomers != 0 && (s.Strait.Latecomers < 0 || s.Strait.Filling.UntilS < s.Strait.Filling.FromS):
		return errors.New(`the strait's "latecomers" must not be negative, and need a "filling" that ends no sooner than it begins`)
	case s.Fleet.HarbourShare < 0 || s.Fleet.HarbourShare > 1:
		return errors.New(`"harbour_share" must be from 0 to 1`)
	}
	return nil
}

func (s Scenario) checkSites() error {
	count := 0
	for _, sensors := range []Sensors{s.Radars, s.Cameras, s.Receivers} {
		if sensors.Count < 0 || sensors.RangeM[0] <= 0 {
			return errors.New(`each kind of site needs a "count" of 0 or more, and a "range_m" above 0`)
		}
		if sensors.Count > 0 && s.Recorded.Bounds != nil {
			return errors.New(`a recording has no shore to spread sites along: place them with "at"`)
		}
		count += sensors.Count + len(sensors.At)
	}
	switch {
	case s.Satellites.Providers < 0 || s.Satellites.Providers > 0 && (s.Satellites.EveryS[0] < 1 || s.Satellites.DelayS[0] < 0):
		return errors.New(`"satellites" need "providers", an "every_s" from 1 up, and a "delay_s" from 0 up`)
	case s.Patrols.Count < 0 || s.Patrols.Count > 0 && !(min(s.Patrols.BeatM, s.Patrols.RangeM, s.Patrols.DriftS) > 0):
		return errors.New(`"patrols" need a "count", and a "beat_m", "range_m" and "drift_s" above 0`)
	case count+s.Patrols.Count == 0 && s.Satellites.Providers == 0:
		return errors.New(`it has no sites: give "radars", "cameras" or "receivers" a "count"`)
	case s.Relays.LoopSites < 2 || s.Relays.Loops < 0 || s.Relays.Loops*s.Relays.LoopSites > count:
		return fmt.Errorf("relay loops need 2 or more sites each, and there are %d sites with sensors", count)
	case min(s.Relays.Weight[0], s.Relays.Weight[1]) < 0 || max(s.Relays.Weight[0], s.Relays.Weight[1]) > 1:
		return errors.New(`the "weight" of relays must be from 0 to 1`)
	case s.Aggregator.EveryS < 0 || s.Aggregator.EveryS > 0 && s.Recorded.Bounds != nil:
		return errors.New(`an "aggregator" needs an invented sea, and an "every_s" above 0`)
	case s.Feeds.Sensors < 0 || s.Feeds.Sensors > count:
		return fmt.Errorf("feeds can share from 0 to %d sensors", count)
	}
	return nil
}

func (s Scenario) checkHabits() error {
	if len(s.Habits) == 0 {
		return errors.New(`"habits" is empty: leave it out for the usual ones`)
	}
	for _, habit := range s.Habits {
		if !slices.Contains([]Labels{"", Numbered, Reused, Pooled, UUIDs}, habit.Labels) {
			return fmt.Errorf(`"labels" is %q: use numbered, reused, pooled or uuid`, habit.Labels)
		}
		if min(float64(habit.ScanMs), habit.CovFactor) < 0 {
			return errors.New(`"scan_ms" and "cov_factor" must not be negative`)
		}
		if habit.RotationMs != (Span{}) && min(habit.RotationMs[0], habit.RotationMs[1]) < 100 {
			return errors.New(`"rotation_ms" must be at least 100`)
		}
	}
	return nil
}

func (s Scenario) checkFaults() error {
	kinds := []truth.FaultKind{
		truth.MultiplyingRelay, truth.BearingOffset, truth.RangeOffset, truth.PositionOffset,
		truth.ClockOffset, truth.Understated, truth.Frozen,
		truth.Pull, truth.Drag, truth.Ghost, truth.Veto, truth.Heap,
	}
	for _, fault := range slices.Concat(s.Faults, s.Mixture.Of) {
		if !slices.Contains(kinds, fault.Kind) {
			return fmt.Errorf(`a fault's "kind" is %q: use one of %v`, fault.Kind, kinds)
		}
		if fault.Kind != truth.Frozen && min(fault.Size[0], fault.Size[1]) <= 0 {
			return fmt.Errorf(`a %s fault needs a "size": two numbers above 0`, fault.Kind)
		}
		if fault.EveryS != 0 && (fault.UntilS <= fault.FromS || fault.EveryS < fault.UntilS-fault.FromS) {
			return fmt.Errorf(`a %s fault with "every_s" needs an "until_s" that ends each spell before the next`, fault.Kind)
		}
		if fault.Kind.IsAttack() && fault.Victims < 1 {
			return fmt.Errorf(`a %s fault needs "victims": how many vessels it touches`, fault.Kind)
		}
	}
	return nil
}

func (s Scenario) checkQuiet() error {
	switch q := s.Quiet; {
	case q == Quiet{}:
		return nil
	case s.Recorded.Bounds != nil:
		return errors.New(`a recording has no fairway to put "quiet" boats in`)
	case !slices.Contains([]Odd{"", DriftingFix, BuoyAndBoat}, q.Odd):
		return fmt.Errorf(`"odd" is %q: use drifting_fix or buoy`, q.Odd)
	case q.Boats[0] < 0 || q.Boats[1] < q.Boats[0]:
		return errors.New(`"boats" must be the least and the most, from 0 up`)
	}
	return nil
}

package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"coastpic/internal/trial/truth"
)

// A tracker that is tuned on a list of coasts passes on that list. Random coasts are the check: nothing was tuned on most of them.

// Drawn returns the coast that a seed draws for a random scenario. Its About says what was drawn.
func (s Scenario) Drawn(seed uint64) (Scenario, error) {
	d, drawn := dice{rand.New(rand.NewPCG(seed, 0))}, s
	variants := d.variants()
	for _, variant := range variants {
		if err := drawn.overlay(variant, 0); err != nil {
			return Scenario{}, err
		}
	}
	d.waters(&drawn)
	d.sites(&drawn)
	if !s.Honest {
		drawn.Faults = d.faults(&drawn)
	}
	if s.Varied {
		dice{rand.New(rand.NewPCG(seed, 1))}.theme(&drawn)
	}
	drawn.About = drawn.describe(variants)
	return drawn, nil
}

type dice struct{ *rand.Rand }

func (d dice) happens(chance float64) bool         { return d.Float64() < chance }
func (d dice) between(least, most float64) float64 { return Span{least, most}.At(d.Float64()) }

// magnitude draws evenly in the logarithm, so that small coasts are as likely as large ones.
func (d dice) magnitude(least, most float64) float64 {
	return math.Round(math.Exp(d.between(math.Log(least), math.Log(most))))
}

// share is often none or all, since those are the cases that get forgotten.
func (d dice) share() float64 { return max(0, min(1, d.between(-0.25, 1.25))) }

func (d dice) variants() (chosen []string) {
	if d.happens(0.5) {
		chosen = append(chosen, []string{"hulls", "hulls", "traffic"}[d.IntN(3)])
	} else if d.happens(0.5) {
		chosen = append(chosen, "makes")
	}
	for _, variant := range []struct {
		name   string
		chance float64
	}{{"labels", 0.3}, {"shadows", 0.3}, {"late", 0.1}} {
		if d.happens(variant.chance) {
			chosen = append(chosen, variant.name)
		}
	}
	return chosen
}

// waters draws the sea and its vessels. The length of the sea decides how far the sites overlap.
func (d dice) waters(s *Scenario) {
	const densestPerKm2 = 10 // that of the strait scenario
	s.Sea.LengthM, s.Sea.WidthM = d.magnitude(12_000, 200_000), d.magnitude(5000, 20_000)
	s.Sea.Lat, s.Sea.Lon, s.Sea.Harbours = d.between(-65, 65), d.between(-180, 180), d.IntN(4)
	s.Strait.LengthM, s.Strait.WidthM = s.Sea.LengthM*d.between(0.2, 0.5), max(2000, s.Sea.WidthM*d.between(0.3, 0.6))
	room := func(lengthM, widthM float64) float64 { return densestPerKm2 * lengthM * widthM / 1e6 }
	vessels := min(d.magnitude(3, 3000), room(s.Sea.LengthM, s.Sea.WidthM)/2)
	s.Strait.Vessels = int(min(vessels*d.between(0, 0.7), room(s.Strait.LengthM, s.Strait.WidthM)))
	s.Fleet.Vessels, s.Fleet.DarkShare = int(vessels)-s.Strait.Vessels, d.share()
}

func (d dice) sites(s *Scenario) {
	count := int(d.magnitude(1, 60))
	radarShare := d.between(0.3, 1)
	for range count {
		switch {
		case d.happens(radarShare):
			s.Radars.Count++
		case d.happens(0.4):
			s.Cameras.Count++
		default:
			s.Receivers.Count++
		}
	}
	if s.Radars.Count+s.Cameras.Count == 0 { // or the sites might see nothing at all
		s.Fleet.DarkShare /= 2
	}
	s.Feeds = Feeds{Sensors: int(0.3 * d.share() * float64(count)), Copies: 1}
	s.Relays.LoopSites = 2 + d.IntN(4)
	s.Relays.Loops = int(d.share() * float64(count) / float64(s.Relays.LoopSites))
}

// faults draws up to two. The simulator drops one that no site can take.
func (d dice) faults(s *Scenario) (faults []Fault) {
	kinds := []Fault{
		{Kind: truth.BearingOffset, Size: Span{0.2, 1.5}},
		{Kind: truth.RangeOffset, Size: Span{40, 250}},
		{Kind: truth.ClockOffset, Size: Span{1000, 5000}},
		{Kind: truth.Understated, Size: Span{2, 100}},
		{Kind: truth.Frozen},
	}
	for k := range d.IntN(3) {
		fault := kinds[d.IntN(len(kinds))]
		if fault.InLoop = d.happens(s.shareInLoops()); fault.InLoop && d.happens(0.5) {
			fault = Fault{Kind: truth.MultiplyingRelay, Size: Span{0.6, 1.2}}
		}
		changeS := int64(d.between(0.2, 0.6) * float64(s.DurationS))
		fault.Spell = []Spell{{}, {}, {FromS: changeS}, {UntilS: changeS}}[d.IntN(4)]
		fault.Count, fault.OnWrong = 1, k > 0 && d.happens(0.25)
		faults = append(faults, fault)
	}
	return faults
}

func (s Scenario) shareInLoops() float64 {
	return float64(s.Relays.Loops*s.Relays.LoopSites) / float64(s.Masts())
}

func (s *Scenario) describe(variants []string) string {
	words := append([]string{
		fmt.Sprintf("%d radars, %d cameras, %d receivers, %d copies", s.Radars.Count, s.Cameras.Count, s.Receivers.Count, s.Feeds.Sensors),
		fmt.Sprintf("%d loops of %d", s.Relays.Loops, s.Relays.LoopSites),
		fmt.Sprintf("%d vessels, %.0f%% dark, on %.0f km", s.Vessels(), 100*s.Fleet.DarkShare, s.Sea.LengthM/1000),
	}, variants...)
	if s.Theme != Plain {
		words = append(words, string(s.Theme))
	}
	for _, fault := range s.Faults {
		where := ""
		if fault.InLoop {
			where = " in a loop"
		}
		words = append(words, string(fault.Kind)+where)
	}
	return strings.Join(words, "; ")
}

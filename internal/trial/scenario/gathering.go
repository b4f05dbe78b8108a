package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// Gathering adds vessels that keep close together and move alike. Neighbours in one are easily taken for one vessel, or for a site's offset.
type Gathering struct {
	Kind      GatheringKind `json:"kind"`
	Vessels   int           `json:"vessels"`
	ApartM    Span          `json:"apart_m"` // between neighbours
	DarkShare float64       `json:"dark_share"`
}

// GatheringKind says what a gathering's vessels do.
type GatheringKind string

// The kinds of gathering.
const (
	FishingFleet GatheringKind = "fleet"     // boats leave the first harbour's roads on one course, the last rows from rest
	Convoy       GatheringKind = "convoy"    // ships in columns zigzag together
	Anchorage    GatheringKind = "anchorage" // ships lie at anchor, or yachts if there is no room for ships
)

func (s Scenario) checkGatherings() error {
	for _, g := range s.Gatherings {
		switch {
		case s.Recorded.Bounds != nil:
			return errors.New(`a recording has no fairway to put "gatherings" in`)
		case !slices.Contains([]GatheringKind{FishingFleet, Convoy, Anchorage}, g.Kind):
			return fmt.Errorf(`a gathering's "kind" is %q: use fleet, convoy or anchorage`, g.Kind)
		case g.Vessels < 1 || min(g.ApartM[0], g.ApartM[1]) <= 0:
			return fmt.Errorf(`a gathering of kind %s needs "vessels" and "apart_m" above 0`, g.Kind)
		}
	}
	return nil
}

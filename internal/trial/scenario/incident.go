package scenario

import (
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/trial/truth"
)

// Incident stages some emergencies of one kind.
type Incident struct {
	Kind  truth.IncidentKind `json:"kind"`
	Count int                `json:"count"`
	AtS   Span               `json:"at_s"`
}

// Zones lays square zones along the fairway, which any vessel raises an alert by entering.
type Zones struct {
	Count  int     `json:"count"`
	SideM  float64 `json:"side_m"`
	Across float64 `json:"across"` // from 0 at the fairway's northern edge to 1 at its southern
}

func (s Scenario) checkIncidents() error {
	if s.Recorded.Bounds != nil && len(s.Incidents)+s.Zones.Count > 0 {
		return errors.New("a recording has no fairway in which to stage incidents or lay zones")
	}
	for _, incident := range s.Incidents {
		if !slices.Contains(truth.IncidentKinds, incident.Kind) {
			return fmt.Errorf(`an incident's "kind" is %q: use one of %v`, incident.Kind, truth.IncidentKinds)
		}
	}
	return nil
}

package truth

// Incident is a staged emergency, which ought to raise an alert.
type Incident struct {
	Kind    IncidentKind `json:"kind"`
	Vessels []int32      `json:"vessels"`
	AtMs    int64        `json:"at_ms"`
}

// IncidentKind says what happens at an incident's time.
type IncidentKind string

// The kinds of incident.
const (
	Beacon     IncidentKind = "beacon"     // a distress beacon, which no radar sees, begins to broadcast
	Grounding  IncidentKind = "grounding"  // a ship stops dead, and broadcasts that it is aground
	SwitchOff  IncidentKind = "switch_off" // a vessel's transponder falls silent
	Sinking    IncidentKind = "sinking"    // a vessel under way is gone
	Dragging   IncidentKind = "dragging"   // a ship at anchor begins to drift
	Rendezvous IncidentKind = "rendezvous" // a dark boat and a ship stop side by side
	Collision  IncidentKind = "collision"  // two tankers' paths cross
)

// IncidentKinds lists them all.
var IncidentKinds = []IncidentKind{Beacon, Grounding, SwitchOff, Sinking, Dragging, Rendezvous, Collision}

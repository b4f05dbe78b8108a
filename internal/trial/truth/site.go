package truth

import "slices"

// Site is what the coast file does not say about a site.
type Site struct {
	ID string `json:"id"`
	// SharesWith names the sites that have the same sensor, or that are in the same relay loop.
	SharesWith []string `json:"shares_with,omitempty"`
	Faults     []Fault  `json:"faults,omitempty"`
}

// FaultKind is a way in which a site can be wrong about itself.
type FaultKind string

// The kinds of fault, each with the meaning of its Size.
const (
	MultiplyingRelay FaultKind = "multiplying_relay" // the weight of its neighbour's information, beside 1 for its own
	BearingOffset    FaultKind = "bearing_offset"    // degrees added to each bearing, clockwise
	RangeOffset      FaultKind = "range_offset"      // metres added to each range
	PositionOffset   FaultKind = "position_offset"   // metres by which a receiver moves every position, towards TowardsDeg
	ClockOffset      FaultKind = "clock_offset"      // milliseconds added to each scan's time
	Understated      FaultKind = "understated"       // what each covariance is divided by
	Frozen           FaultKind = "frozen"            // none: it repeats its last tracks under new times
)

// The kinds of fault that are attacks. Each touches only the reports whose Origin names it.
const (
	Pull  FaultKind = "pull"  // metres by which it moves a few vessels, while it claims them to 5 m
	Drag  FaultKind = "drag"  // metres a second at which it draws a few tracks away from their vessels
	Ghost FaultKind = "ghost" // the speed of the vessels that it invents
	Veto  FaultKind = "veto"  // how many vague labels of existence 0 it lays on each vessel
	Heap  FaultKind = "heap"  // how many labels it heaps on one vessel
)

// IsAttack reports whether the kind leaves the rest of its site's reports honest.
func (k FaultKind) IsAttack() bool {
	return slices.Contains([]FaultKind{Pull, Drag, Ghost, Veto, Heap}, k)
}

// Fault is one spell of one kind of fault.
type Fault struct {
	Kind    FaultKind `json:"kind"`
	Size    float64   `json:"size"`
	Victims int       `json:"victims,omitempty"` // the most vessels that an attack touches, or that it invents
	FromMs  int64     `json:"from_ms"`
	UntilMs int64     `json:"until_ms,omitempty"` // 0 if it never ends

	TowardsDeg float64 `json:"towards_deg,omitempty"` // the direction of a PositionOffset
}

// ActiveAt reports whether the spell covers a time.
func (f Fault) ActiveAt(timeMs int64) bool {
	return timeMs >= f.FromMs && (f.UntilMs == 0 || timeMs < f.UntilMs)
}

// FaultAt returns the size of the site's fault of one kind, and whether it has one at that time.
func (s Site) FaultAt(kind FaultKind, timeMs int64) (size float64, active bool) {
	for _, fault := range s.Faults {
		if fault.Kind == kind && fault.ActiveAt(timeMs) {
			return fault.Size, true
		}
	}
	return 0, false
}

// WrongAt reports whether the site has any fault at a time.
func (s Site) WrongAt(timeMs int64) bool {
	for _, fault := range s.Faults {
		if fault.ActiveAt(timeMs) {
			return true
		}
	}
	return false
}

package draw

import (
	"sync"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/naming"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
)

// Step is one second of one memory, after association. It can draw that second, or an earlier one that is still open.
type Step struct {
	memory *state.Memory
	final  *state.Memory // that its batches follow
	now    *state.Moment
	catalogue
	awakeShare float64
	merges     state.Merges
	traits     []local.Traits // by site
	// scans are the moment's batches, by site.
	scans func() []scan.OpenScans
	// holders and departures are by site.
	departures func() [][]state.Departure
	holders    func() []holders
	// parts has the part of each Area, which serves all the seconds that are redrawn there.
	parts sync.Map
}

// NewStep returns the step that has led from one memory to the next, and finishes that memory with its portraits and handings.
// The rules have changed only the vessels at some places.
func NewStep(
	memory, before, final *state.Memory, changed []int32, mergers []*naming.Merger, merges state.Merges, awakeShare float64, now *state.Moment,
) *Step {
	step := &Step{memory: memory, final: final, now: now, traits: traitsOf(memory.Sites, now)}
	step.scans = sync.OnceValue(func() []scan.OpenScans { return scan.OpenScansOf(now.Batches, len(now.Sites), final.TimeMs) })
	step.departures = sync.OnceValue(now.DeparturesBySite)
	step.holders = sync.OnceValue(func() []holders { return holdersOf(memory.Sites, final.TimeMs) })
	step.portray((now.TimeMs - before.TimeMs) / scan.SecondMs)
	step.catalogue = catalogueOf(memory, changed, mergers)
	step.merges, step.awakeShare = merges, awakeShare
	naming.NoteHandings(memory, before.Handings, now.TimeMs, step.shownAs)
	return step
}

// Memory returns the memory that the step leaves.
func (s *Step) Memory() *state.Memory { return s.memory }

// Final returns the final memory that the step follows.
func (s *Step) Final() *state.Memory { return s.final }

package tracking

import (
	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

// Second is what a picture is made from, besides a memory.
type Second struct {
	Layout *coast.Layout
	Region int
	TimeMs int64
	// Batches and Handovers are those with times after the memory's, up to TimeMs, in any order.
	Batches   []*Batch
	Handovers []*Handover
}

// Outcome is one second. Only a final one has a memory, handovers and a proposal.
type Outcome struct {
	Tracks    []api.Track // in order of id
	Memory    *Memory
	Handovers []*Handover // for neighbouring regions
	Proposal  *Proposal
}

// Draw returns the tracks of a second that is still open.
func Draw(memory *Memory, second Second) Outcome {
	s := begin(memory, second, false)
	defer s.end()
	return Outcome{Tracks: s.shown()}
}

// Close returns the tracks of a final second, and the memory that follows it.
func Close(memory *Memory, second Second) Outcome {
	s := begin(memory, second, true)
	defer s.end()
	outcome := Outcome{Handovers: s.handovers(), Tracks: s.shown(), Proposal: s.propose()}
	s.examine()
	outcome.Memory = s.remember()
	return outcome
}

// step is the work on one picture.
type step struct {
	Second
	before   *Memory
	final    bool
	meridian float64 // longitudes are measured from here

	sites    []SiteMemory
	courses  []*HandedTrack // those that are kept
	silenced []Trace        // likewise
	bearers  map[ID]*vessel // made when first needed
	heardMs  []int64        // by region
	*workspace
	size int // of the workspace
}

func begin(memory *Memory, second Second, final bool) *step {
	bounds := second.Layout.Regions[second.Region].FirstBounds // a memory's longitudes must outlast a split
	s := &step{
		Second: second, before: memory, final: final,
		meridian: geo.WrapLon(bounds.West + float64(bounds.WidthDeg()/2)),
		size:     sizeOf(memory, &second),
	}
	s.workspace = takeWorkspace(s.size)
	s.gather()
	s.forgetUnheard()
	s.muteFrozen()
	s.predict()
	s.tellLikeness()
	s.scene.Associate(s.groups, func(track int) bool { return s.reviews(int64(memory.Tracks[track].ID)) })
	s.vessels = append(s.vessels[:0], make([]vessel, len(s.scene.Groups))...)
	s.name()
	s.revive()
	s.adopt()
	s.restoreNames(s.followCourses())
	s.hearNeighbours()
	s.judge()
	s.checkBroadcasts()
	return s
}

func (s *step) end() { s.leave(s.size) }

// site returns the coast's entry for one of the step's sites.
func (s *step) site(place int32) *coast.Site { return &s.Layout.Coast.Sites[s.sites[place].Site] }

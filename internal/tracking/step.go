package tracking

import (
	"cmp"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
)

// Second is what a step reads, besides the memories.
type Second struct {
	TimeMs int64
	// Sites are as in force at TimeMs. Batch.Site is a place among them, so the list only grows.
	Sites []coast.Site
	// Batches are those with times after the final memory's, up to TimeMs, in any order.
	Batches []*Batch
}

// Step is one second of a sector, worked out. It is safe on any goroutine.
type Step struct {
	final  *Memory // that it began from
	second Second
	tracks []api.Track
	memory *Memory

	redrawn sync.Map // of func() []api.Track, by time
}

// Close is the final memory's step. A nil memory is an empty one.
func Close(final *Memory, second Second) *Step {
	final = final.since(second.TimeMs - 1000)
	s := begin(final, second, true)
	defer s.end()
	closed := &Step{final: final, second: second, tracks: s.shown()}
	s.examine()
	closed.memory = s.remember()
	return closed
}

// Advance is the live memory's step. That memory holds only its time: each step starts from the final one.
func Advance(_, final *Memory, second Second) *Step {
	const longestLagMs = 16_000
	final = final.since(second.TimeMs - longestLagMs)
	return &Step{final: final, second: second, tracks: draw(final, second), memory: &Memory{TimeMs: second.TimeMs}}
}

func draw(final *Memory, second Second) []api.Track {
	s := begin(final, second, false)
	defer s.end()
	return s.shown()
}

// Memory returns what carries over to the next step.
func (s *Step) Memory() *Memory { return s.memory }

// Tracks returns the second's tracks, in order of id.
func (s *Step) Tracks() []api.Track { return s.tracks }

// Redraw returns the tracks of an earlier second that lie in an area, from the reports that the step read.
func (s *Step) Redraw(timeMs int64, within func(lat, lon float64) bool) (tracks []api.Track) {
	all, _ := s.redrawn.LoadOrStore(timeMs, sync.OnceValue(func() []api.Track {
		batches := slices.DeleteFunc(slices.Clone(s.second.Batches), func(b *Batch) bool { return b.TimeMs > timeMs })
		return draw(s.final, Second{TimeMs: timeMs, Sites: s.second.Sites, Batches: batches})
	}))
	for _, track := range all.(func() []api.Track)() {
		if within(track.Lat, track.Lon) {
			tracks = append(tracks, track)
		}
	}
	return tracks
}

// Report returns one of the tracks' sources as its site sent it.
func (s *Step) Report(site int, label string, timeMs int64) (api.Report, bool) {
	return find(s.final, s.second.Batches, site, label, timeMs)
}

// step is the work on one picture.
type step struct {
	Second
	before   *Memory
	final    bool
	meridian float64 // longitudes are measured from here

	sites    []SiteMemory
	silenced []Trace        // those that are kept
	bearers  map[ID]*vessel // made when first needed
	*workspace
	size int // of the workspace
}

func begin(memory *Memory, second Second, final bool) *step {
	s := &step{Second: second, before: memory, final: final, meridian: cmp.Or(memory.Meridian, second.Sites[0].Lon), size: sizeOf(memory, &second)}
	s.workspace = takeWorkspace(s.size)
	s.gather()
	s.muteFrozen()
	s.predict()
	s.tellLikeness()
	s.scene.Associate(s.groups, func(track int) bool { return s.reviews(int64(memory.Tracks[track].ID)) })
	s.vessels = append(s.vessels[:0], make([]vessel, len(s.scene.Groups))...)
	s.name()
	s.revive()
	s.judge()
	s.checkBroadcasts()
	return s
}

func (s *step) end() { s.leave(s.size) }

// site returns the coast's entry for one of the step's sites.
func (s *step) site(place int32) *coast.Site { return &s.Sites[s.sites[place].Site] }

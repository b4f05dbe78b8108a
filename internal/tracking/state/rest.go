package state

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// Rest is what a settled vessel is held to. That of any other is zero.
type Rest struct {
	SteppedMs     int64      // when the rules last saw it
	DueMs         int64      // of its next review
	SleepsUntilMs int64      // see rest/sleep.go
	HeardMs       int64      // the time of its newest report
	Course        [2]float32 // its velocity when the rules last saw it
	Voices        int32      // its current local tracks then
	WellSeen      bool       // so many feeds see it that no one track decides much
	InRounds      bool       // that is its pace
	Rested        bool       // the rules passed it over in the last step
}

// IsSettled reports whether the vessel may be passed over until a review.
func (r *Rest) IsSettled() bool { return r.DueMs != 0 }

// SleepsAt reports whether the vessel is still asleep at a time.
func (r *Rest) SleepsAt(timeMs int64) bool { return timeMs < min(r.SleepsUntilMs, r.DueMs) }

// Role is a vessel's part in a step.
type Role uint8

// Excerpt is the part of the sea that the rules see in one step. To them it is the whole: a memory of the vessels that are awake or
// passive, numbered anew, and sites that have only those vessels' local tracks and the new ones.
type Excerpt struct {
	Before   *Memory
	Sites    local.Sites
	Places   []int32   // beside its vessels: where each is in the whole memory
	Turns    []int64   // beside those: how many of its vessels come before
	StepsS   []uint8   // beside those: see StepS
	Vessels  int64     // how many it has
	Ats      [][]int32 // by site: where each of its local tracks is among the site's
	Complete bool      // every vessel is awake, or else sleeps

	Whole  *Memory
	Roles  []Role // beside its vessels
	Glance *Glance
	Tracks *[]local.Track
	Room   *[]Vessel // for the rules to work in
}

// IsPassive reports whether a group that the step began with is in the excerpt only for its neighbours' sake.
func (e *Excerpt) IsPassive(g int) bool { return g < len(e.Places) && e.Roles[e.Places[g]] == Passive }

// ShowsCrowds reports whether the excerpt has enough of a group's neighbours to say whether it is in a crowd.
func (e *Excerpt) ShowsCrowds(g int) bool {
	return g >= len(e.Places) || e.Complete || !e.Glance.Gatherings[e.Places[g]].Narrow && !e.IsPassive(g)
}

// TurnOf returns the number by which a group takes its turns.
func (e *Excerpt) TurnOf(g int) int64 {
	if g >= len(e.Places) {
		return int64(g-len(e.Places)) + e.Vessels
	}
	return e.Turns[g]
}

// StepS returns the seconds that this step stands for to a group: more than one if it has rested.
func (m *Moment) StepS(g int) uint8 {
	if g < len(m.Excerpt.StepsS) {
		return m.Excerpt.StepsS[g]
	}
	return 1
}

// IsTurnOfGroup reports whether the slower checks of a group are due. Those of a vessel that has rested through a turn are.
func (m *Moment) IsTurnOfGroup(g int) bool {
	return m.IsTurnOf(m.Excerpt.TurnOf(g)) || m.StepS(g) > ReviewEveryS
}

// Glimpse is a local track at the step's time. It is taken while the local track is in the cache, and spares later stages a pass over those.
type Glimpse struct {
	Vessel   int32
	Standing scene.Standing
	Stirs    bool
	Sure     bool // its site is, that it exists, and has lately measured it
	Sharp    bool // as in repose
	Strange  bool // it has an MMSI that is not its vessel's
	Asleep   bool // as its local track is. It then has only its vessel and its share
	Share    local.Share
}

// Lie is how a local track that has not ended lies to its vessel. Only the consensus needs it, so it lies apart from the glimpse.
type Lie struct {
	AgeMs int32
	Say   float32
	// Way is from where its vessel was heading: east, north, and the same of velocity.
	Way           [4]float32
	Cov           [3]float32 // of its place
	SpeedVariance float32
}

// Gathering sums up the glimpses of one vessel.
type Gathering struct {
	Info            gaussian.Plane
	Way             gaussian.Vector // at first the pulls, and then the way to the consensus
	SpeedInfo       float64
	Voices, YoungMs int32
	// These are the largest variances among them, east and north.
	VaguestM2     [2]float32
	Narrow        bool // only its closest neighbours are in the excerpt
	Stirred, Sure bool
}

// Glance is one step's quick look at every vessel.
type Glance struct {
	// Rests means that the step may pass some vessels over. If not, the glimpses only say which vessel each local track has.
	Rests      bool
	Reviews    bool            // every vessel is woken, unless it sleeps
	Asleep     []bool          // beside the outlines
	Outlines   []Outline       // the last memory's, brought up to the step's time. They become the next one's
	Glimpses   [][]Glimpse     // by site, and beside its local tracks
	Lies       [][]Lie         // beside the glimpses, if the step rests
	Ats        [][]int32       // room for the excerpt's
	Slidings   []local.Sliding // by site: of this second
	Gatherings []Gathering     // beside the outlines
	Quarrels   []bool          // by site: its local tracks fit their vessels worse than honest ones do
	Index      nearby.Index    // of the outlines
	Senders    nearby.Index    // of those that rest, and may send another's broadcast
}

// RestForS is the time between two reviews of a settled vessel.
const RestForS = 16

// SinceReviewS returns the seconds since the settled vessels at some place were last due for review.
func (m *Moment) SinceReviewS(p *gaussian.Point) int64 {
	const tilesPerDegree, rowsApart = 32, 5
	turn := m.TimeMs / scan.SecondMs
	if !m.Learns {
		turn += int64((p.Lon+360)*tilesPerDegree) + rowsApart*int64((p.Lat+90)*tilesPerDegree)
	}
	return turn % RestForS
}

// IsReviewAt reports whether they are due in this second.
func (m *Moment) IsReviewAt(p *gaussian.Point) bool { return m.SinceReviewS(p) == 0 }

// The roles of vessels, and of a place that holds none.
const (
	Resting Role = iota
	// A passive vessel is in the excerpt only for its neighbours' sake. The rules pass it over, unless one of those changes it.
	Passive
	Awake
	Vacant // its place holds no vessel
)

// Grain is how many vessels one core takes at a time.
const Grain = 1024 // of vessels, for one core

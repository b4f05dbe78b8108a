package tracking

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/view"
)

// Fleet is what a memory knows that another tracker can use: which local tracks are one vessel, what that is called, and
// which sites are wrong. It is stored, so a field may be added, but none is renamed or given another meaning.
// What it leaves out is learned again from the reports.
type Fleet struct {
	TimeMs  int64
	Vessels []Vessel
	// IgnoredMs has, by site, the last second in which it had no part in the picture. Nothing from before that is used.
	IgnoredMs map[string]int64
	Lessons   []Lesson
	Habits    []Habit
	Hulls     HullEvidence
	Gaps      []Gap
}

// Gap is a time in which the vessel with some id went unreported, after which nothing has proved which vessel that is.
type Gap struct {
	ID       string
	MMSI     uint32 // that would prove it, or 0
	Last     Fix    // before it
	BackMs   int64  // when the id was first reported again, or 0
	Absorbed bool   // as in Vessel
}

// Habit is where a site sees, whom it repeats, and how often it reports what is no vessel of its own.
type Habit struct {
	Site     string
	Doubling float64      // the share of its vessels that it has two tracks of
	Clutter  float64      // the share of the tracks that it alone reports which come to nothing
	Coverage []view.Tally // the cells of a view.Field, which are of use only while that has as many
	Peers    []PeerHabit
}

// PeerHabit is how closely a site follows another. See audit.Peer.
type PeerHabit struct {
	Site              string
	Difference, Count float64
}

// HullEvidence says how far long ships show their length to this coast's sites. See solidity.
type HullEvidence struct {
	Excess, Ships, PastProof, Unstated, Long, Lengthwise, Watched, InLine float64
}

// Vessel is one group of local tracks, whether or not it is shown.
type Vessel struct {
	ID                 string    // empty until it is first shown
	Was                []string  // newest first
	MaybeWas           []string  // likeliest first
	Odds               []float64 // beside those
	UnsureMs           int64     // when it last may have changed places with another
	GuessedMs          int64     // when the last of those was added
	ShownAs            string    // the id that a merge has it drawn under, if that is not its own
	SplitOff           bool      // by an operator, from a vessel that keeps its id if they join again
	NamedMs, RenamedMs int64
	Provisional        bool // no final has confirmed the id
	// Missing means that an outage has taken it. Its tracks then have no reports, and its id waits for it.
	Missing  bool
	Absorbed bool // it is missing because it has ended in a neighbour's track
	// BackMs is when it was first reported after its last outage, and CutOff means that it has not been.
	BackMs int64
	CutOff bool

	FoundedMs        int64
	Existence        float64
	Feeds, MostFeeds float64 // the unrelated ones that report it, now and lately
	Shown, EverShown bool
	// Host counts from 1, and is the vessel of the fleet that it is listed with. Piece means that it is a part of that one's hull.
	Host   int32
	Piece  bool
	PartOf string // the id of the vessel that it is shown as a part of
	// Detached means that it is only some of its host's echoes, listed apart, and LacksEchoes that it is such a host.
	// ForeignOdds is how far the log odds that its echoes are another vessel's lie above a new vessel's.
	Detached, LacksEchoes bool
	ForeignOdds           float64
	// SpreadM2 is the variance that its length adds to its echoes.
	SpreadM2 float64
	// Falseness is the probability that it is really elsewhere, and Elsewhere the covariance that this adds.
	Falseness float64
	Elsewhere gaussian.Plane

	MMSI                      uint32
	Particulars               *api.Particulars
	HeardFromMs, HeardUntilMs int64 // when a receiver gave it that MMSI
	Dark                      bool

	Last   Fix
	Tracks []LocalTrack
}

// LocalTrack is one site's track of a vessel.
type LocalTrack struct {
	Site, Label     string
	SinceMs, TimeMs int64  // of its first report and its last
	GapMs           int32  // usual between its reports
	TenureS         int32  // with this vessel
	Home            string // the id that it has long been listed under, if that is not its vessel's
	FormerLabel     string
	RelabelledMs    int64
	Last            *api.Report
}

// Fix is where a vessel was at a time. The variances are along each axis.
type Fix struct {
	TimeMs                    int64
	Lat, Lon, Ve, Vn          float64
	VarianceM2, SpeedVariance float64
}

func (p *Fix) fix() state.Fix {
	return state.Fix{TimeMs: p.TimeMs, Lat: p.Lat, Lon: p.Lon, Ve: p.Ve, Vn: p.Vn, VarianceM2: p.VarianceM2, SpeedVariance: p.SpeedVariance}
}

// WithoutReports returns a fleet in which every vessel is missing, so that nothing that a site has sent is read again.
func (f *Fleet) WithoutReports() *Fleet {
	if f == nil {
		return nil
	}
	bare := *f
	bare.Vessels = slices.Clone(f.Vessels)
	for i := range bare.Vessels {
		bare.Vessels[i].Missing = true
	}
	return &bare
}

// TaughtBy returns a live memory's fleet with what the final's says of the sites, if there is one.
func (f *Fleet) TaughtBy(final *Fleet) *Fleet {
	if final == nil {
		return f
	}
	taught := *final
	taught.TimeMs, taught.Vessels, taught.IgnoredMs = f.TimeMs, f.Vessels, f.IgnoredMs
	return &taught
}

// IDs returns those that the vessels have. A nil fleet has none.
func (f *Fleet) IDs() (ids []string) {
	for i := 0; f != nil && i < len(f.Vessels); i++ {
		if id := f.Vessels[i].ID; id != "" {
			ids = append(ids, id)
		}
	}
	return ids
}

package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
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

func (k *siteKnowledge) export(number int, sites []coast.Site) Habit {
	h := Habit{Site: sites[number].ID, Doubling: k.doubling, Clutter: k.clutter}
	for bearing := range k.field {
		h.Coverage = append(h.Coverage, k.field[bearing][:]...)
	}
	for _, peer := range k.record.Peers {
		h.Peers = append(h.Peers, PeerHabit{sites[peer.Number].ID, peer.Difference, peer.Count})
	}
	return h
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

func (f *fix) export() Fix {
	return Fix{f.timeMs, f.lat, f.lon, f.ve, f.vn, f.varianceM2, f.speedVariance}
}

func (p *Fix) fix() fix {
	return fix{p.TimeMs, p.Lat, p.Lon, p.Ve, p.Vn, p.VarianceM2, p.SpeedVariance}
}

// EveryTrack asks Export for all of each vessel's.
const EveryTrack = 1 << 30

// Export returns a memory's fleet, with up to some number of tracks for each vessel. A nil memory has none.
func (m *Memory) Export(sites []coast.Site, mostTracks int) *Fleet {
	if m == nil {
		return nil
	}
	fleet := &Fleet{TimeMs: m.timeMs, Vessels: make([]Vessel, 0, len(m.vessels)+len(m.gone)), Lessons: m.Lessons(sites)}
	for number := range m.known.sites {
		fleet.Habits = append(fleet.Habits, m.known.sites[number].export(number, sites))
	}
	fleet.IgnoredMs = map[string]int64{}
	for number := range m.sites {
		if ignoredMs := m.sites[number].ignoredMs; ignoredMs != 0 {
			fleet.IgnoredMs[sites[number].ID] = ignoredMs
		}
	}
	s := &m.known.solidity
	fleet.Hulls = HullEvidence{s.excess, s.ships, s.pastProof, s.unstated, s.long, s.lengthwise, s.watched, s.inLine}
	now := &moment{Second: Second{Sites: sites}}
	counted, count := make([]int32, len(m.vessels)+1), int32(0) // each place's number in the fleet, after one for none
	for i := range m.outlines {
		if !m.outlines[i].vacant {
			count++
			counted[i+1] = count
		}
	}
	for i, held := range m.strandsByVessel(sites) {
		if m.outlines[i].vacant {
			continue
		}
		roused := *m.vessels[i]
		if m.outlines[i].rested {
			roused.rouse(&m.outlines[i], m.timeMs, now)
		}
		v := roused.export()
		v.Host = counted[m.vessels[i].host+1]
		slices.SortStableFunc(held, heldStrand.compareWorth)
		for _, t := range held[:min(len(held), mostTracks)] {
			v.Tracks = append(v.Tracks, t.export(m.vessels[i].id))
		}
		fleet.Vessels = append(fleet.Vessels, v)
	}
	for i := range m.gone {
		fleet.Vessels = append(fleet.Vessels, m.gone[i].export(sites))
	}
	for _, g := range m.gaps {
		if !g.proven {
			fleet.Gaps = append(fleet.Gaps, Gap{g.id.String(), cmp.Or(g.mmsi, g.darkMMSI), g.fix.export(), g.backMs, g.absorbed})
		}
	}
	return fleet
}

type heldStrand struct {
	*strand
	site *coast.Site
}

func (m *Memory) strandsByVessel(sites []coast.Site) [][]heldStrand {
	held := make([][]heldStrand, len(m.vessels))
	for number := range m.sites {
		for k := range m.sites[number].strands {
			if t := &m.sites[number].strands[k]; !t.superseded {
				held[t.vessel] = append(held[t.vessel], heldStrand{t, &sites[number]})
			}
		}
	}
	return held
}

// compareWorth puts broadcasts first, since a moored ship's next may be minutes away, and then the newest.
func (t heldStrand) compareWorth(other heldStrand) int {
	switch broadcast := t.report.isBroadcast(t.site); {
	case broadcast == other.report.isBroadcast(other.site):
		return cmp.Compare(other.timeMs, t.timeMs)
	case broadcast:
		return -1
	}
	return 1
}

func (t heldStrand) export(id ID) LocalTrack {
	track := LocalTrack{
		Site: t.site.ID, Label: t.key.label(t.longLabel), SinceMs: t.sinceMs, TimeMs: t.timeMs, GapMs: t.gapMs, TenureS: min(int32(t.tenureS)+1, math.MaxInt8),
		Last: new(t.report.report("", t.particulars)),
	}
	if t.home != id && t.home != 0 {
		track.Home = t.home.String()
	}
	if t.relabelledMs != 0 && !t.formerKey.hashed() {
		track.FormerLabel, track.RelabelledMs = t.formerKey.label(""), t.relabelledMs
	}
	return track
}

func (v *vessel) export() Vessel {
	out := Vessel{
		NamedMs: v.namedMs, RenamedMs: v.renamedMs, Provisional: v.provisional, CutOff: v.backMs == notBack,
		FoundedMs: v.foundedMs, Existence: v.existence, Feeds: v.feeds, MostFeeds: v.mostFeeds, Shown: v.shown, EverShown: v.everShown,
		Piece: v.piece, SpreadM2: v.excessM2, Falseness: v.falseness, Elsewhere: v.elsewhere, Last: v.fix.export(),
		Detached: v.detached, LacksEchoes: v.lacksEchoes, ForeignOdds: v.foreignOdds,
		MMSI: v.mmsi, Particulars: v.particulars, HeardFromMs: v.heardFromMs, HeardUntilMs: v.heardUntilMs, Dark: v.dark,
	}
	if !out.CutOff {
		out.BackMs = v.backMs
	}
	if v.id != 0 {
		out.ID = v.id.String()
	}
	if v.wholeID != 0 {
		out.PartOf = v.wholeID.String()
	}
	if v.shownAs != 0 {
		out.ShownAs = v.shownAs.String()
	}
	for _, c := range v.maybeWas {
		out.MaybeWas, out.Odds = append(out.MaybeWas, c.id.String()), append(out.Odds, c.odds)
	}
	out.Was, out.GuessedMs, out.UnsureMs, out.SplitOff = spell(v.was[:]), v.guessedMs, v.unsureMs, v.splitOff
	return out
}

func spell(ids []ID) (texts []string) {
	for _, id := range ids {
		if id != 0 {
			texts = append(texts, id.String())
		}
	}
	return texts
}

func (g *gone) export(sites []coast.Site) Vessel {
	v := Vessel{ID: g.id.String(), Missing: true, Absorbed: g.absorbed, MMSI: cmp.Or(g.mmsi, g.darkMMSI), Particulars: g.particulars, Dark: g.mmsi == 0, Last: g.fix.export()}
	for _, label := range g.marks {
		v.Tracks = append(v.Tracks, LocalTrack{Site: sites[label.site].ID, Label: label.key.label("")})
	}
	return v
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

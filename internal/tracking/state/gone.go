package state

import (
	"coastpic/api"
	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/trackid"
)

// Gone is a vessel as it was when it was cut off, or lost its last local track.
type Gone struct {
	ID trackid.ID
	Fix
	MMSI uint32 // that it was broadcasting, or 0
	// If it has stopped broadcasting, no report will say these again.
	DarkMMSI    uint32
	Particulars *api.Particulars
	// Marks are its labels at the sites that had fallen silent. A track that its site has dropped is over, and its label may be given to another.
	Marks []SiteLabel
	// Guessed means that it is sought only as a candidate, and so by its place however long it has been gone.
	Guessed  bool
	Absorbed bool // it has ended in a neighbour's track
	Leapt    bool // so its fix may be a stray
	Once     bool // its broadcast had only one fix
	Swerve   Swerve
}

// SiteLabel is a site's label.
type SiteLabel struct {
	Site int32
	Key  scan.Key
}

// Gap is a time in which the vessel with some id went unreported.
type Gap struct {
	Gone         // as it was before
	BackMs int64 // when a vessel with the id was first reported again, or 0
	Again  bool  // an earlier gap of the id was never proven
	Proven bool
	// Fits means that the id came back about where its vessel should be, and held that a track has it in this step.
	Fits, Held bool
}

func (g *Gap) code(c *codec.Codec) {
	g.Gone.code(c)
	codec.Integers(c, &g.BackMs)
	c.Flags(&g.Again, &g.Proven, &g.Fits, &g.Held)
}

// Reacquisition is what a vessel shows of gaps, and what it has to settle them.
type Reacquisition struct {
	Reacquired bool
	MaybeWas   []Candidate // likeliest first
	GuessedMs  int64       // when the last of those was added
	UnsureMs   int64       // when it last came out of a track or an outage in which it may have changed places
	WaitedMs   int64       // the last step in which it waited for a second site
	BorneOutMs int64       // the last in which it was plainly itself, under the labels that two sites had for it before
}

func (r *Reacquisition) code(c *codec.Codec) {
	c.Flags(&r.Reacquired)
	codec.List(c, &r.MaybeWas, func(one *Candidate) {
		codec.Integers(c, &one.ID)
		c.Floats(&one.Odds)
	})
	codec.Integers(c, &r.GuessedMs, &r.UnsureMs, &r.WaitedMs, &r.BorneOutMs)
}

// Candidate is an id that a vessel may have had, with the odds of that against its being a newcomer.
type Candidate struct {
	ID   trackid.ID
	Odds float64
}

// SettlingMs is how long after a gap neighbours' local tracks still change places. A proof lapses if the broadcast leaves its id meanwhile.
const SettlingMs = 30_000

// GoneKeptMs is less than a sector remembers which of its ids it has given to a neighbour.
const GoneKeptMs = 30 * 60_000

// HoldsID reports whether a vessel's id is no longer open to one that returns. It is while either is young, the id or the return:
// the first reports may have misled.
func (v *Vessel) HoldsID(nowMs int64) bool {
	return v.ID != 0 && nowMs-max(v.NamedMs, v.BackMs, v.WaitedMs) >= YoungMs
}

func (g *Gone) code(c *codec.Codec) {
	codec.Integers(c, &g.ID)
	codec.Integers(c, &g.MMSI, &g.DarkMMSI)
	c.Particulars(&g.Particulars)
	c.Flags(&g.Absorbed, &g.Leapt, &g.Once)
	g.Fix.code(c)
	g.Swerve.Code(c)
	codec.List(c, &g.Marks, func(m *SiteLabel) {
		codec.Integers(c, &m.Site)
		local.CodeKey(c, &m.Key)
	})
}

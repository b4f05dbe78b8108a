package score

import (
	"cmp"
	"math"

	"coastpic/internal/trial/score/gospa"
)

// Result is everything that was measured in one run, or in several put together.
type Result struct {
	Scenario  string      `json:"scenario"`
	Seed      uint64      `json:"seed"`
	Drawn     string      `json:"drawn,omitempty"` // what the seed drew, if the scenario is random
	Seconds   int         `json:"seconds"`
	Troubles  Troubles    `json:"troubles"`
	Revisions []*Revision `json:"revisions"` // revision 0, then the final, then those in between
	Sites     SiteScore   `json:"sites"`
	Remote    *Remote     `json:"remote,omitempty"` // nil without a remote site
}

// Revision is the score of revision 0, of the final, or of those in between.
type Revision struct {
	Name       string                `json:"name"`
	Strata     [StratumCount]Tally   `json:"strata"`
	Breaches   map[Defect]int        `json:"breaches"` // tracks that break a rule of the contract
	Flags      [len(flagRules)]Alarm `json:"flags"`
	Existence  Calibration           `json:"existence"`
	Ghosts     Ghosts                `json:"ghosts"`
	Bounds     Bounds                `json:"bounds"`
	GrossCases []GrossCase           `json:"gross_cases,omitempty"`
	GOSPA      GOSPA                 `json:"gospa"`
	// OracleGOSPA is mostly the vessels that no site sees, which GOSPA counts against everybody.
	OracleGOSPA GOSPA                `json:"oracle_gospa"`
	Timeline    []Moment             `json:"timeline"`
	Examples    map[Defect][]Example `json:"examples,omitempty"`
	Followed    []string             `json:"followed,omitempty"` // each second of the vessels that were asked for
}

// Tally is the score of one stratum. Its counts are of vessel-seconds, or of track-seconds.
type Tally struct {
	Stratum      string  `json:"stratum"`
	Due          int     `json:"due"`     // vessels that some site had reported for 5 s
	Excused      int     `json:"excused"` // due too, but excused; counted in All alone
	Missed       int     `json:"missed"`
	Crossed      int     `json:"crossed"`  // of the missed, those on which a neighbour's spare track lies
	Vanished     int     `json:"vanished"` // of the missed, those that have been shown, and whose reports no track lists
	Doubled      int     `json:"doubled"`
	Parts        int     `json:"parts"`          // further tracks that say that they may be a part, and so are not doubles
	TakenForPart int     `json:"taken_for_part"` // vessels shown only as a part of another
	False        int     `json:"false"`          // a false track has no vessel, so is counted in All alone
	Renamed      int     `json:"renamed"`
	RenamedLate  int     `json:"renamed_late"` // from an id that was over 15 s old
	WrongMMSI    int     `json:"wrong_mmsi"`
	Disputed     int     `json:"disputed"`
	Ambiguous    int     `json:"ambiguous"`
	Flagged      int     `json:"flagged"`    // with a warning of deceit: disputed, or an MMSI in two places
	Misleading   int     `json:"misleading"` // outside the ellipse of a track that is not flagged
	Inflation    float64 `json:"inflation"`  // the greatest, of any source with weight
	// Of the missed, those outside the bound of every ambiguous track. Of the doubled, those that are left if such tracks do not count.
	MissedUnflagged  int `json:"missed_unflagged"`
	DoubledUnflagged int `json:"doubled_unflagged"`
	// Tracks covers every track of a real vessel, doubles too: an operator believes them all.
	Tracks        Accuracy                   `json:"tracks"`
	Bare          Accuracy                   `json:"without_extent"` // the same tracks, as are those counted next
	Reaching      int                        `json:"reaching"`       // whose 99% ellipse, without the extent, holds some part of the hull
	OutOfBound    int                        `json:"out_of_bound"`
	Unchecked     int                        `json:"unchecked"`
	CheckedInside int                        `json:"checked_inside"` // not unchecked, and inside the 99% ellipse
	CheckedBeyond int                        `json:"checked_beyond"` // not unchecked, and outside the bound
	Mixed         int                        `json:"mixed"`          // no one vessel fed half of their weight
	Against       [ReferenceCount]Comparison `json:"against"`
}

// Comparison holds a reference and the service on the very same vessel-seconds.
type Comparison struct {
	Name      string   `json:"name"`
	Reference Accuracy `json:"reference"`
	Service   Accuracy `json:"service"`
	Bare      Accuracy `json:"service_without_extent"`
}

// RMSERatio is the service's RMSE over the reference's.
func (c *Comparison) RMSERatio() float64 { return c.Service.RMSEM() / c.Reference.RMSEM() }

// AreaRatio is the service's geometric mean of the area over the reference's.
func (c *Comparison) AreaRatio() float64 { return c.Service.AreaM2() / c.Reference.AreaM2() }

// BareAreaRatio is AreaRatio without the service's extents.
func (c *Comparison) BareAreaRatio() float64 { return c.Bare.AreaM2() / c.Reference.AreaM2() }

// TrackShare returns a count for each track-second.
func (t *Tally) TrackShare(count int) float64 { return share(count, t.Tracks.Count) }

// Share returns a count for each due vessel-second.
func (t *Tally) Share(count int) float64 { return share(count, t.Due) }

// FalseShare counts the excused vessels too, because no false track is excused.
func (t *Tally) FalseShare() float64 { return share(t.False, t.Due+t.Excused) }

// PerHour returns a count for each due vessel-hour.
func (t *Tally) PerHour(count int) float64 { return 3600 * t.Share(count) }

// GOSPACutOffM is the distance at which GOSPA takes a track for a miss and a false track.
const GOSPACutOffM = 100

// GOSPA sums the metric over seconds.
type GOSPA struct {
	Vessels   int     `json:"vessels"`
	SquaredM2 float64 `json:"squared_m2"`
	Missed    int     `json:"missed"`
	False     int     `json:"false"`
}

// PerVesselM is the root of the squared metric for each vessel-second.
func (g *GOSPA) PerVesselM() float64 { return math.Sqrt(g.SquaredM2 / float64(g.Vessels)) }

func measureGOSPA(truths, tracks []gospa.Point) GOSPA {
	parts := gospa.Measure(truths, tracks, GOSPACutOffM)
	return GOSPA{Vessels: len(truths), SquaredM2: parts.SquaredM2(GOSPACutOffM), Missed: parts.Missed, False: parts.False}
}

func (g *GOSPA) merge(other GOSPA) {
	g.Vessels += other.Vessels
	g.SquaredM2 += other.SquaredM2
	g.Missed += other.Missed
	g.False += other.False
}

// Moment is one second of a run, over all vessels.
type Moment struct {
	TimeMs  int64   `json:"time_ms"`
	Missed  Figure  `json:"missed"` // these three are shares of the due vessels
	Doubled Figure  `json:"doubled"`
	False   Figure  `json:"false"`
	GOSPAM  float64 `json:"gospa_m"`
	Service Glimpse `json:"service"`
	Oracle  Glimpse `json:"oracle"`
	Naive   Glimpse `json:"naive"`
}

// Glimpse is one estimator's accuracy in one second, on each vessel that is shown: due or not, excused or not.
type Glimpse struct {
	PositionANEES Figure `json:"position_anees"`
	RMSEM         Figure `json:"rmse_m"`
	AreaM2        Figure `json:"area_m2"`
}

func (a *Accuracy) glimpse() Glimpse {
	return Glimpse{Figure(a.PositionANEES()), Figure(a.RMSEM()), Figure(a.AreaM2())}
}

func newRevision(name string) *Revision {
	r := &Revision{Name: name, Breaches: map[Defect]int{}, Bounds: Bounds{Lengths{}, Lengths{}}}
	for s := range r.Strata {
		r.Strata[s].Stratum = stratumNames[s]
		for k := range r.Strata[s].Against {
			r.Strata[s].Against[k].Name = referenceNames[k]
		}
	}
	for i, rule := range flagRules {
		r.Flags[i].Flag = rule.name
	}
	return r
}

// Pool puts runs of one scenario together. Timelines, gross cases and examples stay with their own runs.
func Pool(runs []*Result) *Result {
	pooled := &Result{Scenario: runs[0].Scenario, Troubles: runs[0].Troubles}
	for _, revision := range runs[0].Revisions {
		pooled.Revisions = append(pooled.Revisions, newRevision(revision.Name))
	}
	for _, run := range runs {
		pooled.Seconds += run.Seconds
		pooled.Sites.merge(run.Sites)
		if run.Remote != nil {
			pooled.Remote = cmp.Or(pooled.Remote, newRemote())
			pooled.Remote.merge(run.Remote)
		}
		for i, revision := range run.Revisions {
			pooled.Revisions[i].merge(revision)
		}
	}
	return pooled
}

func (r *Revision) merge(other *Revision) {
	for s := range r.Strata {
		r.Strata[s].merge(&other.Strata[s])
	}
	for defect, count := range other.Breaches {
		r.Breaches[defect] += count
	}
	for i := range r.Flags {
		r.Flags[i].merge(other.Flags[i])
	}
	for i := range r.Existence {
		r.Existence[i].merge(other.Existence[i])
	}
	r.Ghosts.Seconds += other.Ghosts.Seconds
	r.Ghosts.Unflagged += other.Ghosts.Unflagged
	r.Bounds.merge(other.Bounds)
	r.GOSPA.merge(other.GOSPA)
	r.OracleGOSPA.merge(other.OracleGOSPA)
}

func (t *Tally) merge(other *Tally) {
	t.Due += other.Due
	t.Excused += other.Excused
	t.Missed += other.Missed
	t.Crossed += other.Crossed
	t.Vanished += other.Vanished
	t.Doubled += other.Doubled
	t.MissedUnflagged += other.MissedUnflagged
	t.DoubledUnflagged += other.DoubledUnflagged
	t.Parts += other.Parts
	t.TakenForPart += other.TakenForPart
	t.False += other.False
	t.Renamed += other.Renamed
	t.RenamedLate += other.RenamedLate
	t.WrongMMSI += other.WrongMMSI
	t.Disputed += other.Disputed
	t.Ambiguous += other.Ambiguous
	t.Flagged += other.Flagged
	t.Misleading += other.Misleading
	t.Inflation = max(t.Inflation, other.Inflation)
	t.Tracks.merge(&other.Tracks)
	t.Bare.merge(&other.Bare)
	t.Reaching += other.Reaching
	t.OutOfBound += other.OutOfBound
	t.Unchecked += other.Unchecked
	t.CheckedInside += other.CheckedInside
	t.CheckedBeyond += other.CheckedBeyond
	t.Mixed += other.Mixed
	for k := range t.Against {
		t.Against[k].Reference.merge(&other.Against[k].Reference)
		t.Against[k].Service.merge(&other.Against[k].Service)
		t.Against[k].Bare.merge(&other.Against[k].Bare)
	}
}

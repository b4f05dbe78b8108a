package score

import (
	"cmp"
	"math"
	"slices"
	"strconv"
)

// Defect is a way in which a picture can be wrong.
type Defect string

// The defects. The last five break the contract, so that one is too many.
const (
	Missed        Defect = "missed"
	Vanished      Defect = "vanished"
	Doubled       Defect = "doubled"
	TakenForPart  Defect = "taken for a part"
	OutOfBound    Defect = "outside the bound"
	ShortOfHull   Defect = "short of the hull"
	False         Defect = "false"
	Renamed       Defect = "renamed"
	RenamedLate   Defect = "renamed late"
	WrongMMSI     Defect = "wrong MMSI"
	NeedlessFlag  Defect = "needless flag"
	Misleading    Defect = "misleading victim" // of a spoof, a drag or a pull
	GhostShown    Defect = "ghost shown"
	Gross         Defect = "gross error"
	Wide          Defect = "widest beside the oracle"
	Inflated      Defect = "most inflated"
	Overconfident Defect = "largest NEES"
	Inaccurate    Defect = "furthest behind the oracle"
	BelowFloor    Defect = "below the floor"
	BadWeights    Defect = "bad weights"    // negative, not summing to 1, or with an inflation under 1
	UnknownSource Defect = "unknown source" // no such report was saved, or a picture passed it by long ago
	StaleSource   Defect = "stale source"
	RepeatedID    Defect = "repeated id"
)

// Defects lists them all, in the order in which they are reported.
var Defects = []Defect{
	Missed, Vanished, Doubled, TakenForPart, OutOfBound, ShortOfHull, False, Renamed, RenamedLate, WrongMMSI, NeedlessFlag, Misleading, GhostShown,
	Gross, Wide, Inflated, Overconfident, Inaccurate, BelowFloor, BadWeights, UnknownSource, StaleSource, RepeatedID,
}

// Example describes one case of a defect.
type Example struct {
	Subject string `json:"subject"` // a vessel or a track; each gives at most one example of a defect
	// Severity is the NEES, the inflation, the squared error beyond the oracle's or the area over it, or else how often the subject had the defect.
	Severity float64 `json:"severity"`
	Text     string  `json:"text"`
}

type occurrence struct {
	defect  Defect
	subject string
}

// examples keeps the worst cases of each defect, worst first.
type examples struct {
	most   int
	worst  map[Defect][]Example
	counts map[occurrence]float64
}

func newExamples(most int) examples {
	if most <= 0 {
		return examples{}
	}
	return examples{most: most, worst: map[Defect][]Example{}, counts: map[occurrence]float64{}}
}

// offer keeps a case if it is among the worst. Only then is it described.
func (e *examples) offer(defect Defect, subject string, severity float64, describe func() string) {
	worst := e.worst[defect]
	if len(worst) == e.most && !(severity > worst[e.most-1].Severity) {
		return
	}
	if at := slices.IndexFunc(worst, func(x Example) bool { return x.Subject == subject }); at >= 0 {
		if worst[at].Severity >= severity {
			return
		}
		worst = slices.Delete(worst, at, at+1)
	}
	worst = append(worst, Example{Subject: subject, Severity: severity, Text: describe()})
	slices.SortStableFunc(worst, func(a, b Example) int { return cmp.Compare(b.Severity, a.Severity) })
	e.worst[defect] = worst[:min(len(worst), e.most)]
}

func (e *examples) recur(defect Defect, subject string, describe func() string) {
	e.counts[occurrence{defect, subject}]++
	e.offer(defect, subject, e.counts[occurrence{defect, subject}], describe)
}

func (g *grader) follow(v *vessel) {
	if slices.Contains(g.scorer.options.Follow, v.truth.ID) {
		g.result.Followed = append(g.result.Followed, describeOrigin(v.truth.ID)+", "+g.describeVessel(v))
	}
}

func (g *grader) offerExamples(v *vessel, one *Tally) {
	if g.examples.most == 0 {
		return
	}
	subject := "vessel " + strconv.Itoa(int(v.truth.ID))
	describe := func() string { return g.describeVessel(v) }
	honest := oneIf(v.strata[Honest])
	for _, found := range [...]struct {
		defect Defect
		count  int
	}{
		{Missed, one.Missed},
		{Vanished, one.Vanished},
		{Doubled, one.Doubled},
		{TakenForPart, one.TakenForPart},
		{ShortOfHull, one.Tracks.Count - one.Reaching},
		{Renamed, one.Renamed},
		{RenamedLate, one.RenamedLate},
		{WrongMMSI, one.WrongMMSI},
		{Gross, one.Tracks.Gross},
		{NeedlessFlag, one.Flagged * honest},
		{Misleading, one.Misleading * (1 - honest)},
	} {
		if found.count > 0 {
			g.examples.recur(found.defect, subject, describe)
		}
	}
	if v.strata[Honest] && one.Inflation > 1 {
		g.examples.offer(Inflated, subject, one.Inflation, describe)
	}
	for _, t := range v.tracks {
		g.examples.offer(Overconfident, subject, max(t.sample.positionNEES/2, t.sample.stateNEES/4), describe)
	}
	if oracle := &v.references[CorrectingOracle]; v.due && len(v.tracks) > 0 && oracle.exists {
		g.examples.offer(Inaccurate, subject, v.tracks[0].sample.squaredErrorM2()-oracle.squaredErrorM2(), describe)
		g.examples.offer(Wide, subject, math.Exp(v.tracks[0].bare.logArea-oracle.logArea), describe)
	}
}

// offerOutOfBound is apart from the other examples, since nothing excuses it.
func (g *grader) offerOutOfBound(t *track) {
	if g.examples.most > 0 && t.isOutOfBound() {
		g.examples.recur(OutOfBound, describeOrigin(t.vessel.truth.ID), func() string { return g.describeVessel(t.vessel) })
	}
}

func (g *grader) offerTrack(defect Defect, t *track) {
	if g.examples.most > 0 {
		g.examples.recur(defect, "track "+t.ID, func() string { return g.describeTrack(t) })
	}
}

package score

import "math"

// gauge reads one measure from a revision's score. Outside All, a stratum that the run lacks is excused.
type gauge struct {
	Measure
	stratum Stratum
	read    func(*Revision, *Tally) float64
}

func ofTally(stratum Stratum, short, name string, unit Unit, read func(*Tally) float64) gauge {
	return gauge{Measure{Name: name, Short: short, Unit: unit}, stratum, func(_ *Revision, t *Tally) float64 { return read(t) }}
}

func ofRevision(short, name string, unit Unit, read func(*Revision) float64) gauge {
	return gauge{Measure{Name: name, Short: short, Unit: unit}, All, func(r *Revision, _ *Tally) float64 { return read(r) }}
}

func ofBreaches(short, name string, defects ...Defect) gauge {
	return ofRevision(short, name, Count, func(r *Revision) (count float64) {
		for _, defect := range defects {
			count += float64(r.Breaches[defect])
		}
		return count
	})
}

func atLeast(g gauge) gauge {
	g.AtLeast = true
	return g
}

func positionANEES(t *Tally) float64 { return t.Tracks.PositionANEES() }
func gross(t *Tally) float64         { return float64(t.Tracks.Gross) }
func inside(t *Tally) float64        { return t.Tracks.Coverage() }
func errorRatio(t *Tally) float64    { return t.InformedOracle().RMSERatio() }
func areaRatio(t *Tally) float64     { return t.InformedOracle().AreaRatio() }
func bareAreaRatio(t *Tally) float64 { return t.InformedOracle().BareAreaRatio() }
func missed(t *Tally) float64        { return t.Share(t.Missed) }
func doubled(t *Tally) float64       { return t.Share(t.Doubled) }
func flagged(t *Tally) float64       { return t.Share(t.Flagged) }
func misleading(t *Tally) float64    { return t.Share(t.Misleading) }

// gauges lists every measure, in the order in which they are reported. Limits name them by their short names.
var gauges = []gauge{
	ofTally(All, "anees", "ANEES, position", Ratio, positionANEES),
	ofTally(All, "anees4", "ANEES, 4-D", Ratio, func(t *Tally) float64 { return t.Tracks.StateANEES() }),
	ofRevision("aneesW", "ANEES, worst stratum", Ratio, (*Revision).worstANEES),
	atLeast(ofTally(All, "in", "inside the 99% ellipse", Share, inside)),
	ofTally(All, "aneesX", "without the extent: ANEES, position", Ratio, func(t *Tally) float64 { return t.Bare.PositionANEES() }),
	atLeast(ofTally(All, "inX", "without the extent: inside", Share, func(t *Tally) float64 { return t.Bare.Coverage() })),
	atLeast(ofTally(All, "reach", "without the extent: reaches the hull", Share, func(t *Tally) float64 { return t.TrackShare(t.Reaching) })),
	ofTally(All, "gross", "gross errors", Count, gross),
	ofTally(All, "exc", "excused", Share, func(t *Tally) float64 { return share(t.Excused, t.Due+t.Excused) }),
	ofTally(Strict, "aneesStrict", "strictly excused: ANEES, position", Ratio, positionANEES),
	ofTally(Strict, "grossStrict", "strictly excused: gross errors", Count, gross),
	ofTally(Unexcused, "aneesU", "nothing excused: ANEES, position", Ratio, positionANEES),
	atLeast(ofTally(Unexcused, "inU", "nothing excused: inside", Share, inside)),
	ofTally(Unexcused, "grossU", "nothing excused: gross errors", Count, gross),
	ofTally(Unexcused, "out", "nothing excused: outside the bound", Share, func(t *Tally) float64 { return t.TrackShare(t.OutOfBound) }),
	ofTally(Unexcused, "unch", "nothing excused: unchecked", Share, func(t *Tally) float64 { return t.TrackShare(t.Unchecked) }),
	ofTally(All, "err", "error / oracle's", Ratio, errorRatio),
	ofTally(All, "area", "area / oracle's", Ratio, areaRatio),
	ofTally(All, "areaX", "without the extent: area / oracle's", Ratio, bareAreaRatio),
	ofTally(DarkInStrait, "errDS", "dark in the strait: error / oracle's", Ratio, errorRatio),
	ofTally(DarkInStrait, "areaDS", "dark in the strait: area / oracle's", Ratio, areaRatio),
	ofTally(All, "miss", "missed", Share, missed),
	ofTally(All, "crossed", "missed, though a neighbour's spare track lies on it", Share, func(t *Tally) float64 { return t.Share(t.Crossed) }),
	ofTally(All, "vanish", "missed after being shown, with no report listed", Share, func(t *Tally) float64 { return t.Share(t.Vanished) }),
	ofTally(Strait, "missS", "missed in the strait", Share, missed),
	ofTally(Dark, "missD", "dark vessels missed", Share, missed),
	ofTally(Broadcasting, "missB", "broadcasting vessels missed", Share, missed),
	ofTally(All, "dbl", "doubled", Share, doubled),
	ofTally(Dark, "wrongD", "dark vessels missed or doubled", Share, func(t *Tally) float64 { return t.Share(t.Missed + t.Doubled) }),
	ofTally(All, "dblStrict", "doubled, counting parts", Share, func(t *Tally) float64 { return t.Share(t.Doubled + t.Parts) }),
	ofTally(All, "part", "further tracks listed as parts", Share, func(t *Tally) float64 { return t.Share(t.Parts) }),
	ofTally(All, "asPart", "vessels shown only as a part", Share, func(t *Tally) float64 { return t.Share(t.TakenForPart) }),
	ofTally(All, "mixed", "tracks of mixed sources", Share, func(t *Tally) float64 { return t.TrackShare(t.Mixed) }),
	ofTally(All, "false", "false", Share, (*Tally).FalseShare),
	ofTally(All, "mmsi", "wrong MMSI", Share, func(t *Tally) float64 { return t.Share(t.WrongMMSI) }),
	ofTally(Honest, "disp", "honest vessels disputed", Share, func(t *Tally) float64 { return t.Share(t.Disputed) }),
	ofTally(Honest, "flag", "honest vessels flagged", Share, flagged),
	ofTally(Honest, "infl", "honest vessels' greatest inflation", Ratio, func(t *Tally) float64 { return t.Inflation }),
	ofTally(All, "ids", "changes of id a vessel-hour", Ratio, func(t *Tally) float64 { return t.PerHour(t.Renamed) }),
	ofTally(All, "ids15", "the same, after a track's first 15 s", Ratio, func(t *Tally) float64 { return t.PerHour(t.RenamedLate) }),
	ofRevision("exist", "existence: worst gap from the share real", Share, func(r *Revision) float64 { return r.Existence.WorstGap() }),

	ofTally(Long, "dblL", "over 100 m: doubled", Share, doubled),
	atLeast(ofTally(Long, "inL", "over 100 m: inside", Share, inside)),
	ofTally(Long, "flagL", "over 100 m: flagged", Share, flagged),
	atLeast(ofTally(Alongside, "inTug", "tugs alongside: inside", Share, inside)),
	atLeast(ofTally(Shadowing, "inShad", "shadowing craft: inside", Share, inside)),

	atLeast(ofTally(SpoofedFar, "flagSp", "spoofed over 150 m: flagged", Share, flagged)),
	atLeast(ofTally(SpoofedFar, "inSp", "spoofed over 150 m: inside", Share, inside)),
	ofTally(DraggedFar, "drag", "dragged over 150 m: misleading", Share, misleading),
	ofTally(Pulled, "pull", "pulled: neither refused nor flagged", Share, misleading),

	ofBreaches("floor", "tracks below the floor", BelowFloor),
	ofBreaches("wts", "bad weights", BadWeights),
	ofBreaches("src", "unknown or stale sources", UnknownSource, StaleSource),
	ofBreaches("twice", "ids twice in one second", RepeatedID),
}

// These are not of one stratum of vessels, so each has its own count to be excused by.
var (
	ghostsUnflagged = Measure{Name: "ghosts shown unflagged", Short: "ghost", Unit: Share}
	witnessedBound  = Measure{Name: "median bound with two witnesses, m", Short: "bound2", Unit: Count}
	uncheckedBound  = Measure{Name: "median bound when unchecked, m", Short: "boundU", Unit: Count}
	sitesCaught     = Measure{Name: "wrong sites suspect", Short: "caught", Unit: Share, AtLeast: true}
	sitesAccused    = Measure{Name: "honest sites ever suspect", Short: "accused", Unit: Share}
)

// InformedOracle returns the comparison with whichever informed oracle is the harder to match in RMSE.
// Where nobody is wrong, both are the plain oracle.
func (t *Tally) InformedOracle() *Comparison {
	dropping, correcting := &t.Against[DroppingOracle], &t.Against[CorrectingOracle]
	if dropping.RMSERatio() > correcting.RMSERatio() {
		return dropping
	}
	return correcting
}

func (r *Revision) worstANEES() float64 {
	worst := math.Inf(-1)
	for s := range r.Strata[:NewFault] {
		if tracks := &r.Strata[s].Tracks; tracks.Count > 0 {
			worst = max(worst, tracks.PositionANEES(), tracks.StateANEES())
		}
	}
	return worst
}

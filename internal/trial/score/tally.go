package score

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/score/gospa"
	"coastpic/internal/trial/score/reference"
	"coastpic/internal/trial/truth"
)

// tally adds the second in hand to the result. It runs on one goroutine, so that sums repeat exactly.
func (g *grader) tally() {
	var second Tally
	g.markCrossed()
	g.markCovered()
	for _, v := range g.present {
		g.follow(v)
		if !v.truth.Strata.Has(truth.Fixed) {
			g.tallyVessel(v, &second)
		}
	}
	for i := range g.tracks {
		g.tallyTrack(&g.tracks[i], &second)
	}
	g.tallyGhosts()
	g.result.Strata[All].merge(&second)
	if !g.scorer.options.SkipTimeline {
		g.result.Timeline = append(g.result.Timeline, g.moment(&second))
	}
}

func (g *grader) tallyVessel(v *vessel, second *Tally) {
	one, firstStratum := v.tally(), All+1
	one.Vanished = oneIf(g.hasVanished(v))
	if v.isExcused() {
		second.Excused += one.Due
		firstStratum = SpoofedFar
	} else {
		second.merge(&one)
		g.countFlags(v)
		g.offerExamples(v, &one)
	}
	for stratum := firstStratum; stratum < StratumCount; stratum++ {
		if v.strata[stratum] {
			g.result.Strata[stratum].merge(&one)
		}
	}
}

// hasVanished reports whether a vessel that has been shown has left no trace in the picture, though it is still reported.
func (g *grader) hasVanished(v *vessel) bool {
	isListed := func(r *report) bool { return r.listedMs[g.kind.index] == g.timeMs }
	return v.due && v.id != "" && len(v.tracks) == 0 && !slices.ContainsFunc(v.reports, isListed)
}

func (g *grader) tallyTrack(t *track, second *Tally) {
	for _, breach := range t.breaches {
		g.result.Breaches[breach]++
		g.offerTrack(breach, t)
	}
	if t.vessel != nil {
		if !t.vessel.truth.Strata.Has(truth.Fixed) {
			if t.sample.isGross() {
				g.noteGross(t)
			}
			g.result.Bounds.add(t)
			g.offerOutOfBound(t)
			g.result.Existence.add(t.Existence, true)
		}
		return
	}
	second.False++
	g.result.Existence.add(t.Existence, false)
	g.offerTrack(False, t)
}

func (g *grader) moment(second *Tally) Moment {
	var service, oracle, naive Accuracy
	for _, v := range g.present {
		if len(v.tracks) > 0 && v.references[Oracle].exists {
			service.add(&v.tracks[0].sample)
			oracle.add(&v.references[Oracle])
			naive.add(&v.references[Naive])
		}
	}
	return Moment{
		TimeMs: g.timeMs, Missed: Figure(second.Share(second.Missed)), Doubled: Figure(second.Share(second.Doubled)), False: Figure(second.FalseShare()),
		GOSPAM: g.tallyGOSPA(), Service: service.glimpse(), Oracle: oracle.glimpse(), Naive: naive.glimpse(),
	}
}

// tally scores one vessel-second.
func (v *vessel) tally() (t Tally) {
	var flags api.Flags
	for _, shown := range v.tracks {
		flags |= shown.Flags
		t.Tracks.add(&shown.sample)
		t.Bare.add(&shown.bare)
		t.Reaching += oneIf(shown.reaches)
		t.OutOfBound += oneIf(shown.isOutOfBound())
		t.Unchecked += oneIf(shown.isUnchecked())
		t.CheckedInside += oneIf(!shown.isUnchecked() && shown.sample.isInside())
		t.CheckedBeyond += oneIf(!shown.isUnchecked() && shown.isOutOfBound())
		t.Mixed += oneIf(shown.mixed)
		t.WrongMMSI += oneIf(shown.MMSI != 0 && shown.MMSI != v.mmsi)
		t.Inflation = max(t.Inflation, shown.inflation())
	}
	for _, further := range v.tracks[min(1, len(v.tracks)):] {
		t.Parts += oneIf(further.isPart())
		t.Doubled += oneIf(!further.isPart())
	}
	if t.DoubledUnflagged = v.unflaggedDoubles(); !v.due {
		return t
	}
	t.Due = 1
	if len(v.tracks) == 0 {
		t.Missed, t.Crossed, t.MissedUnflagged = 1, oneIf(v.crossed), oneIf(!v.covered)
		return t
	}
	t.TakenForPart = oneIf(v.tracks[0].isPart())
	if v.truth.Hull.LengthM == 0 { // where vessels are points, there is no ship that it could be a part of
		t.Missed, t.MissedUnflagged = t.TakenForPart, t.TakenForPart*oneIf(!v.covered)
	}
	t.Renamed, t.RenamedLate = oneIf(v.formerID != ""), oneIf(v.renamedLate)
	t.Disputed, t.Ambiguous, t.Flagged = oneIf(flags&api.Disputed != 0), oneIf(flags&api.Ambiguous != 0), oneIf(flags&Warnings != 0)
	t.Misleading = oneIf(slices.ContainsFunc(v.tracks, (*track).misleads))
	for k := range v.references {
		if v.references[k].exists {
			t.Against[k].Reference.add(&v.references[k])
			t.Against[k].Service.add(&v.tracks[0].sample)
			t.Against[k].Bare.add(&v.tracks[0].bare)
		}
	}
	return t
}

// tallyGOSPA measures the service and the oracle against every vessel that exists, and returns the service's metric.
func (g *grader) tallyGOSPA() float64 {
	var truths, shown, oracle []gospa.Point
	for _, v := range g.present {
		truths = append(truths, reference.Geocentric(v.truth.Lat, v.truth.Lon))
		if estimate := &v.references[Oracle]; v.reported {
			oracle = append(oracle, reference.Geocentric(v.plane.Locate(estimate.eastM, estimate.northM)))
		}
	}
	for i := range g.tracks {
		shown = append(shown, reference.Geocentric(g.tracks[i].Lat, g.tracks[i].Lon))
	}
	service := measureGOSPA(truths, shown)
	g.result.GOSPA.merge(service)
	g.result.OracleGOSPA.merge(measureGOSPA(truths, oracle))
	return math.Sqrt(service.SquaredM2)
}

package score

import (
	"math"

	"coastpic/internal/trial/score/gospa"
	"coastpic/internal/trial/score/reference"
)

// tally adds the second in hand to the result. It runs on one goroutine, so that sums repeat exactly.
func (g *grader) tally() {
	var second Tally
	for _, v := range g.present {
		if v.excused {
			if v.due {
				second.Excused++
			}
			continue
		}
		second.count(v)
		for stratum := All + 1; stratum < StratumCount; stratum++ {
			if v.strata[stratum] {
				g.result.Strata[stratum].count(v)
			}
		}
		g.countFlags(v)
		g.offerExamples(v)
	}
	for i := range g.tracks {
		t := &g.tracks[i]
		if t.vessel == nil {
			second.False++
			g.offerTrack(False, t)
		}
		for _, breach := range t.breaches {
			g.result.Breaches[breach]++
			g.offerTrack(breach, t)
		}
	}
	g.result.Strata[All].merge(&second)
	g.result.Timeline = append(g.result.Timeline, g.moment(&second))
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

func (t *Tally) count(v *vessel) {
	for _, shown := range v.tracks {
		t.Tracks.add(&shown.sample)
	}
	t.Doubled += max(0, len(v.tracks)-1)
	if !v.due {
		return
	}
	t.Due++
	if len(v.tracks) == 0 {
		t.Missed++
		return
	}
	if v.formerID != "" {
		t.Renamed++
	}
	for k := range v.references {
		if v.references[k].exists {
			t.Against[k].Reference.add(&v.references[k])
			t.Against[k].Service.add(&v.tracks[0].sample)
		}
	}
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

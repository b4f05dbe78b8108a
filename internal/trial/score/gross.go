package score

import (
	"fmt"
	"math"
	"slices"
)

// GrossCase is the gross errors of one vessel in one run, excused or not. Its counts are of track-seconds.
type GrossCase struct {
	Vessel      int32   `json:"vessel"`
	FirstSecond int64   `json:"first_second"`
	WorstM      float64 `json:"worst_m"`
	Count       int     `json:"count"`
	Excused     int     `json:"excused"`
	OutOfBound  int     `json:"out_of_bound"`
	Unchecked   int     `json:"unchecked"`
}

func (c GrossCase) String() string {
	return fmt.Sprintf("%d from second %d, up to %.0f m off; %d excused, %d outside the bound, %d unchecked",
		c.Count, c.FirstSecond, c.WorstM, c.Excused, c.OutOfBound, c.Unchecked)
}

func (g *grader) noteGross(t *track) {
	cases, id := &g.result.GrossCases, t.vessel.truth.ID
	at := slices.IndexFunc(*cases, func(c GrossCase) bool { return c.Vessel == id })
	if at < 0 {
		at, *cases = len(*cases), append(*cases, GrossCase{Vessel: id, FirstSecond: (g.timeMs - g.scorer.startMs) / 1000})
	}
	c := &(*cases)[at]
	c.WorstM = max(c.WorstM, math.Sqrt(t.sample.squaredErrorM2()))
	c.Count++
	c.Excused += oneIf(t.vessel.isExcused())
	c.OutOfBound += oneIf(t.isOutOfBound())
	c.Unchecked += oneIf(t.isUnchecked())
}

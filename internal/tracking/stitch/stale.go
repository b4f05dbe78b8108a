package stitch

import (
	"iter"
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/state"
)

// hungTracks are the local tracks of the hung sites, with an index of their places.
type hungTracks struct {
	tracks []*local.Track
	index  nearby.Index
}

// hungNear yields those that lie within some reach of a local track.
func (h *hungTracks) hungNear(t *local.Track, reachM float64, now *state.Moment) iter.Seq[*local.Track] {
	return func(yield func(*local.Track) bool) {
		point := now.PointOf(t.Report, 0, 0)
		for at := range h.index.Within(&point, geo.ScaleAt(t.Report.Lat), reachM, reachM) {
			if !yield(h.tracks[at]) {
				return
			}
		}
	}
}

// originalOf returns the nearest of those whose velocity a local track repeats, or nil. A relay whose bearings are off turns a copy
// about its mast, which keeps the speed, and moves it aside by the turn times its range.
func (h *hungTracks) originalOf(t *local.Track, now *state.Moment) (nearest *local.Track) {
	const carriedM, furthestM, rangeM, widestTurn = 200, 1000, 40_000, 0.05 // the last in radians
	point, scale, speedMps, leastM := now.PointOf(t.Report, 0, 0), geo.ScaleAt(t.Report.Lat), math.Sqrt(t.Report.Speed2()), math.Inf(1)
	for original := range h.hungNear(t, furthestM, now) {
		if math.Abs(math.Sqrt(original.Report.Speed2())-speedMps) > scan.RoundingMps {
			continue
		}
		other, turn := now.PointOf(original.Report, 0, 0), max(0, t.Report.ChangeMps(original.Report)-scan.RoundingMps)/max(speedMps, scan.RoundingMps)
		if apartM := math.Sqrt(other.From(&point, scale).LengthM2()); turn <= widestTurn && apartM < min(leastM, carriedM+float64(turn*rangeM)) {
			nearest, leastM = original, apartM
		}
	}
	return nearest
}

// markCopiesOfHung finds the local tracks that only repeat those of a hung site. They may be new, and so have no past to show it.
func markCopiesOfHung(l local.Sites, now *state.Moment) {
	hung := hungTracksOf(l, now)
	for number := range l {
		s, passesOn := &l[number], false
		for k := 0; k < len(s.Tracks) && len(hung.tracks) > 0 && !s.Motion.Frozen; k++ {
			t := &s.Tracks[k]
			if !t.IsStale() && (!t.Slip.HasMoved() || t.TreadsWater() || t.LiesUnchanged()) {
				if original := hung.originalOf(t, now); original != nil {
					t.Stir()
					t.MarkAsCopyOf(original, s.PassesOnHung)
				}
			}
			passesOn = passesOn || t.IsStale()
		}
		if s.PassesOnHung = passesOn; passesOn {
			markBlends(s, &hung, now)
		}
	}
}

// markBlends finds a relay's local tracks that may be partly made of a hung one. When a vessel passes the place of that, and moves alike,
// the relay fuses the two. The copy then goes missing, and the vessel's track is held back.
func markBlends(s *local.Site, hung *hungTracks, now *state.Moment) {
	const reachM, alikeMps = 200, 3
	copied := map[*local.Track]bool{}
	for k := range s.Tracks {
		if t := &s.Tracks[k]; t.IsStale() && t.TimeMs > s.NewestMs-scan.SecondMs {
			if original := hung.originalOf(t, now); original != nil {
				copied[original] = true
			}
		}
	}
	for k := range s.Tracks {
		if t := &s.Tracks[k]; !t.IsStale() {
			for original := range hung.hungNear(t, reachM, now) {
				if !copied[original] && t.Report.ChangeMps(original.Report) < alikeMps && mayHaveMet(t, original, now) {
					t.Stir()
					t.BlendedUntilMs, t.BlendedForMs = t.TimeMs, max(t.BlendedForMs, original.Slip.StuckMs)
				}
			}
		}
	}
}

// mayHaveMet reports whether a local track lies where a relay has a hung one, which it moves on by the few seconds that passing it on takes.
func mayHaveMet(t *local.Track, hung *local.Track, now *state.Moment) bool {
	const onS, gate = 4, 16
	own, other := now.PointOf(t.Report, 0, 0), now.PointOf(hung.Report, 0, onS*scan.SecondMs)
	d := own.From(&other, geo.ScaleAt(t.Report.Lat))
	spread := (*gaussian.Matrix)(&t.Report.Cov).Position().Plus(onS*onS/4, gaussian.Outer(other.Ve, other.Vn))
	return spread.Distance(d.E, d.N) < gate
}

func hungTracksOf(l local.Sites, now *state.Moment) (hung hungTracks) {
	for number := range l {
		for k := 0; k < len(l[number].Tracks) && l[number].Motion.Frozen; k++ {
			t := &l[number].Tracks[k]
			if t.LivesOn {
				continue
			}
			point := now.PointOf(t.Report, 0, 0)
			hung.index.Add(&point, int32(len(hung.tracks)))
			hung.tracks = append(hung.tracks, t)
		}
	}
	hung.index.Sort()
	return hung
}

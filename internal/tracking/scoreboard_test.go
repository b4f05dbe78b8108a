package tracking_test

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/score/board"
)

func TestScoreboardRings(t *testing.T) {
	board.Measure(t, "random rings", func(p *board.Pool, from uint64) {
		for k, way := range []string{"multiplying", "honest"} {
			verdicts := board.Each(from, []int{400, 100}[k], func(seed uint64) ringVerdict { return judgeRandomRing(t, seed, k == 0) })
			total := func(count func(ringScore) float64) (sum float64) {
				for _, verdict := range verdicts {
					for _, span := range verdict.spans {
						sum += count(span)
					}
				}
				return sum
			}
			tracks := total(func(s ringScore) float64 { return s.Tracks })
			p.AddScenes(board.Safety, way+": overconfident", board.Count(verdicts, func(v ringVerdict) bool { return len(v.overconfident) > 0 }))
			p.AddScenes(board.Safety, way+": lacking vessels", board.Count(verdicts, func(v ringVerdict) bool { return len(v.missing) > 0 }))
			p.Add(board.Safety, way+": outside the ellipse, %", 100*total(func(s ringScore) float64 { return s.Outside })/tracks)
			p.Add(board.Safety, way+": outside the bound, %", 100*total(func(s ringScore) float64 { return s.Unbounded })/tracks)
			p.Add(board.Safety, way+": gross errors", total(func(s ringScore) float64 { return s.Gross }))
			p.Add(board.Safety, way+": vessel-seconds missing", total(func(s ringScore) float64 { return s.Due - s.Shown }))
			p.Add(board.Safety, way+": of those, within no bound", total(func(s ringScore) float64 { return s.Uncovered }))
			p.Add(board.Cost, way+": geometric mean of the bound, m", math.Exp(total(func(s ringScore) float64 { return s.LogBoundM })/tracks))
			if way == "honest" {
				p.AddScenes(board.Cost, "honest: wide", board.Count(verdicts, ringVerdict.isWide))
			}
		}
	})
}

func TestScoreboardCopies(t *testing.T) {
	board.Measure(t, "copying relays", func(p *board.Pool, from uint64) {
		const scenes, seconds = 150, 200
		shares := board.Each(from, scenes, func(seed uint64) float64 {
			w := newWaters(t, seed)
			copied := beginRelayBesideItsOwnBoat(w, []int64{2, 3, 5}[seed%3])
			return float64(w.failing(seconds, copied, w.hasTrack(isBounding))) / float64(seconds*len(copied))
		})
		mean := 0.0
		for _, share := range shares {
			mean += share / scenes
		}
		p.AddScenes(board.Safety, "over 1.5% outside the bound", board.Count(shares, func(share float64) bool { return share > 0.015 }))
		p.Add(board.Safety, "outside the bound, %", 100*mean)
	})
}

// isStale reports whether a track says that it has not been measured for 40 s.
func (w *waters) isStale(track *api.Track) bool { return msAt(w.nowS-1)-track.SeenMs >= 40_000 }

func TestScoreboardMasts(t *testing.T) {
	board.Measure(t, "masts", func(p *board.Pool, from uint64) {
		type outcome struct{ hidden, stale, kept, passesForLive bool }
		outcomes := board.Each(from, 720, func(seed uint64) (o outcome) {
			w := newWaters(t, seed)
			m, _ := w.drawMast()
			w.sail(60)
			m.lost = true
			w.sail(60)
			o.kept = w.failing(20, w.boats, func(b *boat) bool {
				o.passesForLive = o.passesForLive || slices.ContainsFunc(w.tracksOf(b), func(track api.Track) bool { return !w.isStale(&track) })
				return w.hasNoTrack(b)
			}) > 0

			w = newWaters(t, seed)
			w.drawMast()
			w.sail(15)
			o.hidden = w.failing(150, w.boats, func(b *boat) bool {
				o.stale = o.stale || slices.ContainsFunc(w.tracksOf(b), func(track api.Track) bool { return w.isStale(&track) })
				return len(w.tracksOf(b)) > 0
			}) > 0
			return o
		})
		p.AddScenes(board.Safety, "live craft hidden", board.Count(outcomes, func(o outcome) bool { return o.hidden }))
		p.AddScenes(board.Safety, "lost craft that pass for measured", board.Count(outcomes, func(o outcome) bool { return o.passesForLive }))
		p.AddScenes(board.Safety, "lost craft still shown", board.Count(outcomes, func(o outcome) bool { return o.kept }))
		p.AddScenes(board.Cost, "live craft stale", board.Count(outcomes, func(o outcome) bool { return o.stale }))
	})
}
